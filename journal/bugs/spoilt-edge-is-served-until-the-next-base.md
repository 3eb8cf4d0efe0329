# An edge that changed in memory was served without end by a quiet cluster

## How it showed

In `spoilt_edge_is_served_until_the_next_base`, one bit of an edge's weight is changed in the only worker's memory, and exports gave 28 calls for 29. An idle cluster saves no base, so nothing would ever have ended that.

## Cause

The graph had a checksum only as a whole, which was [compared only when a checkpoint was saved or loaded](spoilt-memory-beyond-the-seals.md).

## Fix

What the partition's counts sum is now also summed for each block of 16 slots (`crates/engine/graph/src/seals.rs`). A write adds the difference that it was meant to make, so it never makes a spoilt block look sound, and nor does a vertex's leaving.
Compaction makes the seals anew, and if their total is not the running one, all of them count as broken.

- A page of an export of edges, a vertex's contacts and the times of its calls are checked after they have been read. An export of flagged or cleared numbers is checked with its last page. A failure ends the process.
  The last few vertices of a page of edges are checked with the next page, so an export that breaks off may have had a wrong row, and one that ends normally has not.
- Between supersteps, each worker checks 50,000 slots and ends of edges every two seconds, round and round (`crates/engine/src/worker/scrubber.rs`). A failure ends the epoch, and the next computes everything from a sound graph.

That left results to be [computed from a changed edge or value](spoilt-memory-is-computed-with.md), whose file also says what still remains.

## Test

The script exits 0. `a_spoilt_edge_is_neither_exported_nor_shown_as_a_contact` and `an_idle_worker_finds_a_spoilt_edge_that_nobody_reads` change an edge in a real worker, and both failed on a binary without the fix.
Two tests in `crates/engine/graph/src/partition/tests.rs` try six harms, followed by writes, compactions and a departure. A false alarm would end an epoch, so the tests of compaction and of expiry now scrub too, as every worker in the simulator does.

The scrub could now satisfy `a_spoilt_edge_is_not_saved_and_comes_back_as_it_was`, so `a_base_that_lacks_its_seal_is_never_finished_and_ends_the_epoch` holds the check of a base by itself.

## Cost

Two bits for each slot, and one more write to memory for each end of an edge that changes. Compaction hashes every edge once, an export of edges hashes them all, and a question about contacts hashes those of 16 vertices.
An idle worker wakes every two seconds, and a superstep may wait for one turn of the scrub. None of these times was measured. No format has changed.
