# A long recovery was thrown away when a worker returned

Found by the project's own drill, and reproduced by an independent tester (a model).

## How it showed

A load of 330 s was given up after 300 s, because "4 workers are ready".

## Cause

A recovery counted as stuck by its age alone. A retirement ended one at any age.

## Fix

The 300 s count only while something is known to hold the recovery up: a member has not taken up the epoch, or fails a check outright. Otherwise it has an hour. Workers then join or retire by terms.

That was not enough: on a starved machine the script still lost its recovery, after 48 s and after 189 s. A coordinator that takes over dated the epoch from then, and so took the recovery for young enough to begin again. Then only the one that made the claim could do that, and [now none does](../ordering-refills.md#small-causes).

Counting loaded objects was not built: one large download shows no progress at the store's interface.

## Test

The simulator's `change-during-recovery`, and `a_long_recovery_is_begun_again_for_a_returning_worker_only_if_something_holds_it_up`. The scenes of resizing no longer wait for recoveries to end.

## Cost

A slow worker can draw a recovery out for an hour before it is replaced.
