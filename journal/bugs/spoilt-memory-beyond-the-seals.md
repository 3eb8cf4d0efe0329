# A bit that changed in memory was served by a lone replica, could hide a subscriber in any, and could be saved as the truth

## How it showed

In `lone_replica_serves_a_spoilt_score`, one bit of a score is changed in the only worker's memory, and reads gave 488 for 1000. In `spoilt_index_hides_a_subscriber`, one bit of an id is changed in
the workers of two replicas, and a lookup of that flagged subscriber got a 404. Both broke P13 of [the audit](../../docs/audit.md), by which lookups are exact.

Reading the code showed more of the kind: a changed owner, rank or key of a group, bit for a free slot, or history of alerts. A changed edge or flag went into the next base, and so outlived every recovery.

## Cause

[Seals](spoilt-result-is-served-without-end.md) were kept only with several replicas, and only beside rows. A lookup that missed in the index read no row, so it checked no seal. The graph's running checksums were never compared with the graph.

## Fix

- Every replica keeps seals. There is now one for a vertex's whole record, which covers its id, its owner and all programs' rows. A free slot's record is all zeros, and scans check the slots that they pass over too.
- The table's index sums its ids by the block of 32 buckets that they hash to (`crates/engine/graph/src/index/checked.rs`). A miss is believed only if the ids that can be found for that block make its sum, and the wanted one is not among them.
  That finds a changed id and an emptied or redirected bucket, even after entries have moved. When the buckets are made anew, the total must stand.
- A group's seal covers its rank. A search by key checks each group that it passes, and an insertion its two neighbours. Each superstep in the history of alerts has a seal.
- The partition's running checksums now cover marks and the times of calls. The encoder of a base sums what it writes, and if that differs, the base is never finished and the epoch ends.
  Each delta ends with the running checksum, since an entry states a whole edge pair and can repeat a spoilt half. A checkpoint that does not lead to it is passed over.

A broken seal in the table ends the process. Either way the next epoch computes everything from a sound graph.

Between two bases, that left [a changed edge to be served](spoilt-edge-is-served-until-the-next-base.md), whose file also says what still remains.

## Test

Both scripts exit 0. The three tests in `crates/tidewater/tests/api/corrupt_memory.rs` change bytes in a lone worker, and failed with the checks switched off. So did the unit tests of `publish/table.rs`, `publish/history.rs`
and `index/checked.rs` that spoil something, and `a_delta_that_repeats_a_spoilt_edge_is_refused`.

Three tests of `verify` changed a lone replica's score or ring in memory, which now ends the worker. They plant a matching seal with it, as a bug would. `a_wrong_ring_list_is_found_by_a_full_run` stands in for
`full_run_misses_a_wrong_ring_list`, which plants none.

## Cost

Four bytes in each copy of a vertex's results, which for several replicas with several programs is less than before, and a fifth of a byte for the index. No limit of any test of memory was changed. A lone replica now hashes a record twice when it writes a row,
and a scan hashes every record. A lookup that misses reads about 30 ids. An edge that changes takes two more hashes, saving a base hashes every edge, and loading a checkpoint with deltas takes one more pass over the graph.
None of these times was measured. A delta has a new kind of entry, and those without it are still read.
