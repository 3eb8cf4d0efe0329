# Reserved ids were given twice after an accepted loss

Found by an independent tester (a model), reading the code of reservations.

## How it showed

Just after `skip --accept-loss`, a writer was given the source and id of a lost write. One of the two calls never applied.

## Cause

Reserved ids follow from the epoch and the position, and lost positions were used again before the next epoch was claimed.

## Fix

The source's name also depends on the count of accepted losses, and a reservation during which that count rose gets 503. The count after the append is that of the witnesses who anchored it, so it holds for a gateway that has yet to read the skip too. That case was found by reading, and was not reproduced.

## Test

Only the tester's script. The project has no test of its own for this yet.

## Cost

None.
