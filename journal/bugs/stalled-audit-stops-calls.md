# An audit file that stalled took the whole gateway down

## How it showed

In `stalled_audit_stops_calls` the file was a pipe that nobody read. After 600 requests for the rings, calls and single scores got 503, and the metric said that the audit log was well.

## Cause

Each request that needed a line kept one of the 512 blocking threads, without a time limit. The file of tokens is read on the same threads.

## Fix

One thread of its own writes the file (`audit/file.rs`). A request waits ten seconds for its line. Once a write is that old, the log counts as failing, and what needs a line
is refused at once. Counts and outcomes wait without a limit, so none is written twice.

## Test

`security::an_audit_log_that_stalls_stops_only_what_must_be_audited`, in `api`, failed before the fix: its first request was never answered.

## Cost

One thread for each gateway. A request that was refused in a stall may still get its line afterwards.
