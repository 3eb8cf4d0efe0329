# While one replica is down, the other cannot skip what it cannot read

## How it showed

The documents admitted that a skip waits for every replica. In `dead_replica_blocks_a_skip`, one of two replicas is down, and the store has lost an import and the checkpoints. For 40 s the other replica did not even halt.
It stayed `recovering`, its worker logged "too few other nodes agree", and `skip` was refused. With a new worker for the dead replica, both halted, the skip was taken, and results went on.

## Cause

When no replica is in step, all their workers vote on what the store holds, and a silent one might have the store that is right. And a position is skipped only once every replica has halted,
since one that is merely out of reach might apply it, and answer.

## What was tried

Nothing was built. Either rule, if it were relaxed, would let an operator give up rows that are safe, or two replicas serve different graphs at one cutoff. The manual's advice was to drop the dead replica, which cannot be done for
replica 0. It now says to give it new workers.

## Test

The script exits 1, and its control 0.

## Cost

None.
