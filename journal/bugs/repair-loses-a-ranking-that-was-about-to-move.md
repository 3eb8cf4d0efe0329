# A repair lost the ring list, if its bucket was about to leave the lost workers

Found by the simulator, at seed 136 of `storm-repairs`, once a change of the cadence had shifted every seed's timing.

## How it showed

Two workers joined, buckets moved to them over several terms, and the two older ones were then lost. The repair succeeded. A fifth of a second later both survivors gave up: "a group is not in the ranking where it was put". Until then, they had an empty ranking.

## Cause

A coordinator repairs only if every bucket has a surviving holder in the last term that it has logged. But the survivors go back to the stable superstep, which may be of the term before, so that the last handover is undone. Nobody then had the ranking to send. Lost rows are missed when they are counted, which ends the epoch. A ranking is not counted, and here the other buckets of that handover were empty.

## Fix

The survivors check the stable term's holders themselves, and fall back to a new epoch.

At first they checked before the adoption. When two neighbours were lost at once, the status then named the lost results and not the missing piece, and both tests of `faults/repairs.rs` failed. The check now follows the adoption, before any results change hands.

## Test

That seed, and the test in `worker/src/superstep/repair.rs`.

## Cost

None. With any row in those buckets, the epoch ended a moment later anyway.

## A race in a test, found at the same time

Seed 67 of `needless-repairs` ended its epoch rightly. The scene let readers ask for a full run as soon as its last repair was logged, and such a full run overtook that repair. It now waits for the repair to end first, and checks what it did before.
