# Setting `trim_after` on a running cluster trimmed nothing

Found by an independent tester (a model), reading the code of the witnesses and of trimming.

## How it showed

Eighty seconds after a change from `never` to `1s`, the log still had its first file.

## Cause

The log is trimmed only behind checkpoints that were read back. An epoch without a `trim_after` reads none, and a lone replica keeps its settings until its next epoch.

## Fix

This one change begins an epoch. The log is trimmed once the older checkpoints have been displaced.

## Test

`a_lone_epoch_that_reads_no_checkpoint_back_ends_once_the_log_is_to_be_trimmed`.

## Cost

One recovery.
