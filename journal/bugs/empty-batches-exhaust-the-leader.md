# Batches with no updates took the leader to many times its memory limit

## How it showed

In `empty_batches_exhaust_the_leader` an analyst sends batches with 10,000 names and no update. The leader took seven times its limit in every recovery. The script exits
0 since 7669cd4.

## Cause

Backlogs and the leader's reading ahead counted updates, and not bytes.

## Fix

Both count bytes, names that no update uses are dropped before the log, and an analyst has an allowance of the log. See [admission](../admission.md).

## Test

`read_ahead::tests::records_without_updates_fill_the_queue_by_their_bytes` counts what is read ahead. It was seen to fail with only updates counted.

`admission::names_reach_the_log_only_with_updates_that_are_taken` measures what is logged. It was seen to fail with unused names kept.

## Cost

An analyst who passes the allowance gets 429.
