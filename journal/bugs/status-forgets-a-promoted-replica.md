# The cost of a zone's loss left a promoted replica out

Found by an independent tester (a model), reading the code of zones.

## How it showed

After a promotion, `status` said that results would stand still without one zone, though two replicas served.

## Cause

It read whether the epoch had been claimed as a shadow, which a promotion does not change.

## Fix

It asks whether the replica is a shadow now.

## Test

Only the tester's script. The project has no test of its own for this yet.

## Cost

None.
