# A gateway with a copy of the logs gave a backup that ended at the copy

## How it showed

An independent tester (a model) found it, trying the operator's tools. The gateway said `cut_off` and refused writes, but a backup through it exited 0 with 5 of 10 calls.

## Cause

The routes for backups never asked whether the witnesses had confirmed the gateway's logs.

## Fix

[Most witnesses say where the log ends](../who-says-where-the-log-ends.md). A gateway whose logs are known to be a copy grants no hold and exports no log, whatever the options.

## Test

`witnesses::stale_logs::a_gateway_with_a_copy_of_the_logs_gives_neither_a_backup_nor_their_end`

## Cost

A backup needs most coordinators, unless it is given `--accept-loss` or `--up-to`.
