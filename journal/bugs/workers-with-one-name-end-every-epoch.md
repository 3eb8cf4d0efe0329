# Three workers with one name ended every epoch

## How it showed

`workers_with_one_name_end_every_epoch`: 10 epochs in 45 s in which no process started or ended.

## Cause

The failure detector remembered only the one run that a worker had replaced. With three, each heartbeat came from a run that it had forgotten, and looked like a restart.

## Fix

It remembers every run that has been displaced and is still heard, and listens to none of them while the kept one lives. The status lists them as `duplicate_name`.

Each coordinator chooses for itself, so a takeover may cost one epoch.

## Test

The simulator's `namesakes`, which failed before the fix. The script exits 0.

## Cost

The statuses in the control log have one more kind, which an older build cannot read.
