# `history` ended with the score of an undone file

**Found by** a tester's script on real processes.

**Cause.** Snapshots were ordered by stream time, which an undo takes back.

**Fix.** One cluster's snapshots are ordered by superstep. Ordering all of them so was the first try, but a new cluster begins to count anew. `threshold` passes over a snapshot that is ahead of a later one.

**Test.** `past::history_ends_with_the_last_snapshot_after_an_undo_and_in_a_new_cluster`.

**Cost.** Where the two orders disagree, the files are read to learn their clusters. A gateway does that once for each.

**Left.** A restored cluster is another one, so across a restore the order is still that of stream time.
