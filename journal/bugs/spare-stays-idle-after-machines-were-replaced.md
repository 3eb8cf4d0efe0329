# A spare stayed idle after a machine had been replaced

Found by an independent tester (a model), reading how workers are chosen.

## How it showed

A new machine was started and the old one retired. When a worker later died, the spare did not take its place.

## Cause

Every retirement of a worker at work lowered the number wanted, also when the replica had more than `workers`.

## Fix

Such a retirement lowers nothing. Orders that were logged before keep their meaning, and one that is followed by a lower `workers` still counts twice.

## Test

Only the tester's script. The project has no test of its own for this yet.

## Cost

None.
