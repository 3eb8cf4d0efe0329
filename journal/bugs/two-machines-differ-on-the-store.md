# Of two machines, one with a copy of the store is not left out

## How it showed

The documents admitted it. In `two_machines_differ_on_the_store`, one of two machines is restarted with a copy of the store. Supersteps went on, but for 45 s no checkpoint was saved and nobody was left out.
With a third machine, the one on the copy was left out within seconds.

## Cause

[Each machine has one vote](one-machine-outvotes-the-store.md), and a fresh copy has the same mark and checkpoints as the original.

## What was tried

Nothing was built. Neither store has anything that the other lacks, so a rule could only choose by chance. If it chose the copy, bulk imports would be acknowledged into that, and the log trimmed behind it.
To stop saving loses nothing, and `checkpoints_failing` reports it.

## Test

The script exits 1, and its control 0.

## Cost

None.
