# A bulk import waited for the store, though the log had a copy

## How it showed

The documents admitted that a replay waits for the store at each bulk import. It still did once [chunks had a copy in the log](import-lost-with-a-copy-of-the-store.md). With one of two replicas down and the chunk gone
from the store, the other stayed `recovering`, and logged "too few other nodes agree on what it holds" for the 40 s that it was watched.

## Cause

The copy was read only once the object was known to be missing or damaged. An outage proves neither, and nor does a vote in which the dead replica is silent.

## Fix

A worker turns to the copy whenever the store has failed to give the object. The chunk's digest vouches for it either way. Only a chunk with no copy is still waited for.

## Test

`halts::an_import_that_the_store_cannot_give_just_now_is_read_from_the_log` failed without the fix. The scene above now recovers.

## Cost

While the store is down, each worker that has a chunk to read connects to the update log.
