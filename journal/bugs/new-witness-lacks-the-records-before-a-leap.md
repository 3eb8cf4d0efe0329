# A witness on a new disk lacked the records from before a leap

Found by an independent tester (a model), reading the code of backups.

## How it showed

Once every witness had had a new disk, a rebuild kept the graph only as of the last checkpoint before the leap.

## Cause

A new witness begins at the newest checkpoint, which is after the leap.

## Fix

Before its first sync it copies the records from that earlier checkpoint to the leap. Beginning there for good would have it read up to a window of log before it votes.

## Test

`a_new_disk_gets_the_records_that_lead_up_to_a_leap_and_not_those_that_checkpoints_hold_since`.

## Cost

That stretch is read once more, usually a few seconds of updates.
