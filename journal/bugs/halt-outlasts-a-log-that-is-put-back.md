# A halt on a changed update log lasted after the log was put back

## How it showed

`halt_outlasts_a_log_that_is_put_back` flips a bit in the local log, waits for the halt, and flips it back. The halt lasted until a worker was restarted.

## Cause

A halted worker looked again for objects of the store, but not at the log.

## Fix

A leader that has halted on the log reads it again every 2 to 16 s, from its last applied record to the declared cutoff, or to a damaged record beyond that (`worker/log_watch.rs`). If it gets further than at first, or finds
other records, it says so in its heartbeats, and the coordinator begins an epoch, which judges the log as any does. So nothing is tried by the clock alone.

It sees no change that was made before its first look, which takes a few seconds, or that lies before the newest checkpoint. A restart of a worker still lifts those halts.

## Test

`roles::a_halt_on_a_damaged_update_log_ends_when_the_log_is_put_back`, which fails with the fix undone. The script exits 0.

## Cost

A halted leader reads the log since its checkpoint every 16 s. If the log did not answer its first look, or is changed to another wrong one, there is one needless attempt, during which writes are accepted.
