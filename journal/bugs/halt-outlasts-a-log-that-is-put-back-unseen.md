# A halt on a changed update log lasted if the log was put back unseen, or only beyond what its epoch began with

## How it showed

It was found by reading, and reproduced in the simulator. In `MendedUnseen` the log goes out of reach as the leader gives up, and is whole when it comes back. In `MendedBeyondCutoff` another record takes the place of a write
that was noted during the epoch, and is later put back. In both the cluster stayed halted.

## Cause

The [halted leader](halt-outlasts-a-log-that-is-put-back.md) waited for the log to differ from its own first look, which might already be of the mended log. And it looked only as far as the control log had known of when the epoch began.

## Fix

The error now carries the test that the log failed, its *flaw* (`crates/engine/src/flaw.rs`): records that it must give, known by their running checksum, or one that it must not. The leader also asks for another epoch if the log passes that very test,
reaches as far as is known, and refuses no later record. A log that has not changed cannot pass, so there is still no attempt by the clock alone. How far is known is read from the control log after the halt.

A leader's own append that the log refuses or loses [was mended afterwards](halt-on-the-leaders-own-append-lasts.md).

## Test

`a_halt_ends_though_the_log_was_put_back_while_it_was_out_of_reach` and `a_halt_ends_though_what_was_put_back_is_later_than_its_epochs_start` in the simulator, and `a_log_that_never_changes_is_reported_only_if_it_lacks_the_flaw_that_was_found`.
All three failed with the fix switched off. The scenarios also require that no epoch is tried while the log is still wrong.

## Cost

A leader that halts on the log appends one marker to the control log, and may read the flawed stretch again every 16 s.
