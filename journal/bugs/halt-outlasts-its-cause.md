# A halt outlasted its cause, new workers, and with two replicas even a restart

## How it showed

`halted_cluster_ignores_new_workers` and `halt_of_replicas_outlasts_a_restart`. It was also once seen, with no logs kept, that after flapping 404s a restart did not lift the halt.

## Cause

Only the restart of a member of the halted epoch, under its old name, lifted a halt, and only its own replica's. That would also explain the flapping, where a worker can be left out
for a foreign store before the halt, but nothing is left of that run to prove it.

## Fix

Workers remember the objects that they could not read, look for them every 2 to 16 s, and say in their heartbeats when one is back. `coordinator/halts.rs` tries again on that, on a member's
silence, on the return of the workers that have the checkpoint on their disks, and when another replica has recovered since. A new epoch of a serving replica is no longer held by another's
earlier word that the log had changed: it looks for itself. There is no attempt by the clock, since each would accept writes and refuse a skip while it lasted.
A halt on a changed update log was [mended later](halt-outlasts-a-log-that-is-put-back.md).

## Test

`a_halt_ends_by_itself_when_the_store_has_what_was_missing` in the simulator, whose `denying-store` denies half, most or all of the reads at random and checks every update afterwards;
`a_halted_cluster_tries_again_when_its_workers_have_been_replaced`; and `a_halt_for_all_does_not_hold_a_replica_that_has_looked_at_the_log_since`. All failed without the fix.

## Cost

Heartbeats have one more field, and requests a new version. A halted worker reads each lost object every 16 s.
