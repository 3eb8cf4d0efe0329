# Accepting deleted records before a partition's first voided their letters

## Who found it

The project's own records admitted it.

## How it showed

After the restore of a backup from before the partition's first record, the operator accepted that Kafka had deleted some. `--recover` then said that the cluster had their letters' calls, and it had none.

## Cause

One closing both skips history and accepts a loss. Before the first record it was always taken for a skip, which closes the ids.

## Fix

A feed moves its `:skip` mark over deleted records before it asks the operator, so that closing finds nothing newly skipped.

## Test

`feeds::losses`, in the scene `from_the_letters_of_records_that_were_deleted_before_the_first`.

## Cost

If the backup is from before the feed's first start, the letters are another cluster's, and apply only before the loss is accepted. The feed's message says to recover them first. An operator who closes the mark unasked has skipped history.
