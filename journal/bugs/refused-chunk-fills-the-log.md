# A chunk that the store refused to keep was copied into the log at every attempt

## How it showed

It was found by reading. With the store unable to take a chunk's marker, four refused requests left four pieces of a MiB in the update log. An importer tries once a second for a quarter of an hour,
and a full chunk has about nine pieces. Under `up`, the log shares the disk that the store has just found full.

## Cause

The [log's copy of a chunk](import-lost-with-a-copy-of-the-store.md) was appended while the marker was being put, whatever became of that.

## Fix

Once the store has refused a marker, a gateway puts the next one first, and logs no piece unless that succeeds.

## Test

`halts::a_chunk_that_the_store_refuses_to_keep_is_not_copied_into_the_log_at_every_attempt`, in `api`, which failed without the fix.

## Cost

None while the store is well. The attempts that are under way at the first refusal still leave their pieces, which change nothing. A chunk that is sent again after a failure of the log, or after it was logged, is logged again in full.
