# With a short `failure_timeout` no dead worker was ever replaced

## How it showed

`short_failure_timeout_never_recovers`: at 100ms, no update showed for 60 s after a worker was killed.

## Cause

A coordinator looks every 50 ms, and takes a gap of a quarter of the timeout for a pause of its own, after which it begins every wait again.

## Fix

A timeout under 500ms, which is ten of those ticks, is refused at the start with the reason.

## Test

`a_failure_timeout_with_which_no_worker_would_be_replaced_is_refused`. The script exited 1 before, and exits 0.

## Cost

Timeouts from 200 to 500ms, which could work on a quiet machine, are refused too.
