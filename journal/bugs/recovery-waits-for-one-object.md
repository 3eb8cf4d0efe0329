# With the log trimmed, a recovery waited for ever for one object

## How it showed

`one_unreadable_object_stops_a_recovery`, once it was adapted to keys that begin with the cluster's id. `dead_replica_hangs_a_fallback` hung in one of two runs when so adapted, and the same scene in 10 seeds of 10
of the simulator's `lone-survivor`. `dead_replica_stops_checkpoints_and_imports` had been mended already: only replicas that are in step vote.

## Cause

Once the log was trimmed, the loader never gave up on an object that gave errors, or whose loss could not be confirmed for want of a dead replica's votes.

## Fix

After 10 s it always goes on to the next checkpoint. If none can be read, the store has failed for one, and the log is not whole, the workers begin again with the newest. The rules of the vote are unchanged.

## Test

`a_recovery_does_not_wait_for_ever_for_one_object`, in the simulator. Every seed failed without the fix.

## Cost

During a long outage each worker logs a warning for each checkpoint every 10 s. If the store returns while an older checkpoint is being tried, that one may be loaded.
