# A halt on a changed update log lasted after the log was put back

## How it showed

`halt_outlasts_a_log_that_is_put_back` flips a bit in the local log, waits for the halt, and flips it back. The halt lasted until a worker was restarted.

## Cause

A halted worker looked again for objects of the store, but not at the log.

## Fix

A leader that has halted on the log reads it again every 2 to 16 s, from its last applied record to the declared cutoff, or to a damaged record beyond that (`worker/log_watch.rs`). If it gets that far, and at first did not or found
other records, it says so in its heartbeats, and the coordinator begins an epoch, which judges the log as any does. So nothing is tried by the clock alone.

The first version took any look that got further for a change. A log that had only been slow to give its first records, or that grew while it was still short, then caused an attempt, and writes
that were acknowledged during it would have gone when the log was put back. The first look is now repeated until it reaches the log's end or is refused.

That saw no change that was made before its first look, which [has since been mended](halt-outlasts-a-log-that-is-put-back-unseen.md).

## Test

`roles::a_halt_on_a_damaged_update_log_ends_when_the_log_is_put_back`, which fails with the fix undone. The script exits 0.
`a_log_that_was_only_slow_to_answer_has_not_changed` and `a_log_that_grows_but_is_still_short_has_not_been_put_back` failed with the first version.

## Cost

A halted leader reads the log since its checkpoint every 16 s. If the log is changed to another wrong one that is long enough, there is one needless attempt, during which writes are accepted.
