# A coordinator that woke behind a trimmed control log ended the cluster

## How it showed

`frozen_coordinator_ends_the_cluster`: it exited with the code that says a restart will not help, and `up` ended with it.

## Cause

Every error of the control log counted as one for an operator.

## Fix

The coordinator starts again from the newest snapshot, in the same process, so it needs no supervisor. A log that is trimmed at the same place twice, and so has no snapshot to start from, still ends it.

## Test

The simulator's `sleeping-coordinator`, which failed before the fix. The script exits 0.

## Cost

None.
