# Once `trim_after` was taken out of the settings, a trimmed log counted as whole

## How it showed

It was found by reading. The simulator's `unmounted-store` restarts a trimmed cluster without `trim_after` on an empty store, and a checkpoint was committed that the real store never had (seed 1).

## Cause

The refusal of an empty store depended on the present setting, and not on what had been trimmed. Besides, a worker that had just started took its verifiers' word for its first object,
and so never compared its store with the kept checkpoints at all. The loader's half of the suspicion no longer held: it already asked the log.

## Fix

The refusal depends only on whether the log has ever been trimmed, and each node's first object is put to a full vote.

## Test

`an_empty_store_takes_the_place_of_the_clusters_only_on_an_operators_word`, which failed without the fix.

## Cost

One vote for each start of a worker. `trim_after = "never"` is no longer the way to move to a new store; adopting it is.
