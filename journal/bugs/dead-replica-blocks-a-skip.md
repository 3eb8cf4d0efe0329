# While one replica is down, the other cannot skip what it cannot read

## How it showed

The documents admitted it. In `dead_replica_blocks_a_skip`, one of two replicas is down, and the other halts on a stray record. `skip` was refused. With a new worker for the dead replica, both halted,
the skip was taken, and results went on.

## Cause

A position is skipped only once every replica has halted. One that is merely out of reach might read a sound record there, apply it, and answer.

## What was tried

Nothing was built. With that rule relaxed, two replicas could serve different graphs at one cutoff. The manual's advice was to drop the dead replica, but only the highest-numbered can be dropped.
It now says to give it new workers.

## Test

The script exits 1, and its control 0.

## Cost

None.
