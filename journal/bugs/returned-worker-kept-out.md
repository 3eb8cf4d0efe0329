# While the store was down, the worker whose disk had what a recovery lacked was kept out

## How it showed

`returned_worker_is_kept_out_of_a_recovery`, once it was adapted to the store's present folders. The fault test `the_store_freezes_and_dies` had also failed once on a busy machine, "waiting for 3 workers".

## Cause

No worker was let in while the store was down, so as to spare an epoch that was completing supersteps, even if the epoch had completed none, or the next one would not need the store.

## Fix

If a returning worker brings together all that saved the newest checkpoint, it ends a recovery that lacks the store. If none of them has restarted, it ends a working epoch too.
Unless [the present epoch has done without the store](silent-worker-kept-out-for-a-whole-outage.md), a new or restarted worker still waits for it while the others complete supersteps. To let it in would trade results for a replay of the whole log, or with a trimmed log for a stop.

## Test

`a_worker_with_its_part_of_the_checkpoint_is_taken_back_while_the_store_is_down` in the simulator, and `a_worker_that_was_only_silent_is_taken_back_while_the_store_is_down`. Both failed without the fix.

## Cost

A worker that returns with an empty disk makes a replay begin again, once. If a worker's disk was too full to cache the checkpoint, taking one back pauses results as a recovery without the store does.
