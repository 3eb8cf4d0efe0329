# A checkpoint's object that was put again vouched for a store that had been replaced

## How it showed

The simulator's `replaced-store` failed on seed 9 with `[saved] .../26.delta-1 was not there`, once an unrelated change had shifted its timing.
A checkpoint was logged whose object was only in the empty store that had taken the place of the cluster's.

## Cause

A worker's verifiers confirm an object if they find both it and the last one that was confirmed. One worker's base had been confirmed in the real store, which was replaced
before the base was read back. The worker put it again, now in the empty store. It was its own last confirmed object, so the verifiers found both, and from there on each object vouched for the next.

## Fix

Putting the last confirmed object again forgets it, and an object with nothing to vouch for the store is put to a full vote.

## Test

`nothing_is_saved_to_or_deleted_from_a_store_that_took_the_place_of_the_clusters` in `testing/sim/tests/seeds.rs` failed without the fix. Which seed meets the moment depends on the engine's timing.

## Cost

One more vote for a worker's first object, and for one that it has to put again.
