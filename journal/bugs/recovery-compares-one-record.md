# A recovery took another log for its own if the last applied record was the same

## How it showed

It was found by reading, and reproduced in a unit test: a log with another batch and then a meeting passed for the checkpointed one, and its later records were applied.

## Cause

Only the last applied record was read again, and with several replicas that is often a meeting. All meetings have the same bytes.

## Fix

Each declaration has the position and the checksum of the last record that had updates, and a recovery compares that too if it lies behind the checkpoint. One that is trimmed or unreadable stops nothing. Earlier records are still compared only by a replay that reads them.

## Test

`another_log_is_noticed_though_it_has_a_meeting_where_the_checkpoint_ends`.

## Cost

One more record is read in such a recovery. A first attempt kept this in the checkpoint, whose new version made earlier backups unreadable; a test caught that.
