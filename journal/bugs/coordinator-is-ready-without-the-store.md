# A coordinator without its store said that it was ready

Found by an independent tester (a model), checking the promise of readiness.

## How it showed

Its `/readyz` stayed 200 for 90 s.

## Cause

Readiness asked only whether the store was foreign.

## Fix

It also goes by the last two looks at the store and the coordinator's disk. Its standing does not, so epochs are still claimed in an outage.

## Test

`a_coordinator_is_not_ready_while_its_store_fails`.

## Cost

In an outage of the store no coordinator is ready, so a rolling restart that waits for that pauses.
