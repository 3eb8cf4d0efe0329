# While one replica was down, the other could not skip what it could not read

## How it showed

The documents admitted it. In `dead_replica_blocks_a_skip`, one of two replicas is down, and the other halts on a stray record. `skip` was refused. With a new worker for the dead replica, both halted,
the skip was taken, and results went on.

## Cause

A position was skipped only once every replica had halted. One that is merely out of reach might read a sound record there, apply it, and answer.

## Fix

A replica with a silent or retired worker is no longer waited for, and the record that skips the position also ends its epoch (`control/skips.rs`). Nothing is shown before the control log has accepted its declaration, and the log accepts
no declaration or checkpoint from an epoch that has ended. So it does not matter whether the replica is really dead: its next epoch starts from a state that has the skip. A shadow's halt alone overrules nobody.

A coordinator said nothing of workers that were lost before it began. While a replica is halted on a record, it now lists them as silent.

The skip is still refused if the absent replica has declared or saved that position, as it can have with an import that was lost afterwards from both the store and the log. It may then have the only copy of what readers were shown.
The refusal says to start its workers or give it new ones, after which it either gets past the record or halts on it too.

## Test

The simulator's `a_replica_that_is_down_blocks_no_skip_and_follows_it_when_it_returns` kills or freezes a replica, skips a stray or a lost import, and puts the import back before the replica returns. It passed 500 further seeds.
It failed when dead replicas were waited for, and when a new coordinator did not list their workers. When the skip left the epoch running, 12 of 200 seeds showed wrong answers or replicas that differed.
The scenes in `control/scenes/skips.rs` play the rules record by record. The script exits 0.

## What a review found

The first form of the fix had three faults. Each was found by reading, and has a scene in `control/scenes/skips.rs` that failed with that form. None was played on a real cluster.

- A replica that had halted because the update log had changed, and then died, counted as merely down. Another could then skip what it took for a stray, with no loss accepted, and an acknowledged update at that position would have been
  left out once the log was put back. The skip is now refused until a serving replica has looked at the log again.
- While a third replica was down, a shadow's word that the position may hold updates was dropped with the rest of its evidence. It counts again.
- If the dead replica had saved the position in a checkpoint that could not be read, the refusal advised accepting the loss, and said the same when that was done. It now says to start that replica's workers, or give it new ones.

## Cost

A replica that only seemed to be down has one more recovery. An operator who accepts a loss no longer has the absent replica's word that it cannot read the record either.
The control log's rules changed, and it has one more reason for ending an epoch, within version 13 of its format, which has not been released.
