# A worker whose folder was the store's deleted checkpoints as its own stale cache

## How it showed

It was found by reading, and shown by the test below.

## Cause

A worker clears its cache of everything older than the newest base. In the store, that is the older checkpoints and all of the other replicas'.

## Fix

A cache that holds the store's mark, or cannot say, is not cleared. That holds under any path by which the folder is reached.

## Test

`a_cache_that_is_the_clusters_store_is_not_cleared`, which failed without the fix.

## Cost

One look-up on the worker's own disk for each base.
