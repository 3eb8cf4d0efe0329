# Replicas never noticed a result that was spoilt in memory

## How it showed

The audit changed one score in the memory of a worker of one of three replicas, while updates kept coming. Reads gave 7 for 1000 as late as 32 s into the 35 s that it watched, and there was no dispute.
The documents said that a wrong result lasts until the next meeting.

## Cause

A meeting compares running digests, which are updated as rows are written and never read the table.

## Fix

With several replicas, each row and each ranked group has a 32-bit checksum beside it, its *seal* (`crates/engine/src/publish/seal.rs`). The table checks it whenever the row is read or replaced, in second copies too.
A broken seal ends the process before anything is answered, and the other replicas go on. Ending only the epoch would not do, since the old table answers reads through a recovery.

Reading a part of the table again at each meeting was considered. That would serve the wrong result until its turn came, and for ever on an idle cluster, which has no meetings.

At first the seals did not cover a lone replica, the index from ids to rows, or the `worker` column. [Now they do](spoilt-memory-beyond-the-seals.md).

## Test

`among_replicas_a_score_that_is_spoilt_in_memory_is_never_served` in `crates/tidewater/tests/api/verify.rs`, and `a_row_that_is_spoilt_in_memory_is_neither_read_nor_replaced` and
`a_group_that_is_spoilt_in_memory_is_neither_read_nor_replaced` in the engine. All three failed with the check switched off. The audit's own case then gave no wrong answer, and only the spoilt replica began a new epoch.

`verify_misses_a_wrong_replica` can no longer set its scene, since no read gives the score that it plants. `a_wrong_score_is_found_in_either_replica` holds `verify` to the same: it now plants
a matching seal with the score, as a bug would.

## Cost

Only with several replicas: four bytes for each program in each of a vertex's two copies, eight for each ranked group, two short hashes for each row that is written and one for each that is read. The time was not measured.
No format changes.
