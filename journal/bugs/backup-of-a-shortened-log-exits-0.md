# A backup of an update log that had lost its end exited 0

## How it showed

An independent tester (a model) found it, reading the code of the logs and witnesses. Writes that no superstep had taken were lost from the log, and the cluster halted. Its backup restored 10 of 30 calls, and said nothing.

## Cause

A hold reached to the log's end or the last declaration, and heeded neither the witnesses nor the logged loss.

## Fix

[Most witnesses say where the log ends](../who-says-where-the-log-ends.md). That also covers the seconds before the loss is logged, since the witnesses' end is then beyond the log's.

## Test

`witnesses::stale_logs::an_update_log_that_has_lost_its_end_is_backed_up_only_if_the_loss_is_accepted`

## Cost

A backup needs most coordinators, unless it is given `--accept-loss` or `--up-to`.
