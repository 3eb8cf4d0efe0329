# A cluster that had halted because its logs went back gave a backup without the lost updates

## How it showed

An independent tester (a model) found it, trying the operator's tools. The manual's first step after a halt exited 0 with 5 of 10 calls, though the witnesses had them all.

## Cause

The hold fell back on the end of the gateway's own logs when the witnesses refused its marker.

## Fix

[Most witnesses say where the log ends](../who-says-where-the-log-ends.md). A witness that has found a loss gives that as its answer. The command refuses and names `rebuild`, and `--accept-loss` saves what is left.

## Test

`witnesses::stale_logs::logs_that_have_gone_back_are_backed_up_only_if_the_loss_is_accepted`

## Cost

A backup needs most coordinators, unless it is given `--accept-loss` or `--up-to`.
