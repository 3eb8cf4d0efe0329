# An overwritten backup prefers a snapshot with a damaged `min_score`

**Found by** an independent tester (a model), reading the rule for two copies of a file. **It is open,** and no fix was tried.

**How it shows.** One bit turns a snapshot's `min_score` from 30 into 20. `backup --overwrite` drops the sound copy without a word. The rows are the same, but the snapshot now claims to have every score from 20.

**Cause.** A snapshot has no checksum, and a lower `min_score` passes for one that was taken again, even with no further row.

**Test.** `overwrite_prefers_a_snapshot_with_a_damaged_min_score`, which is expected to fail.
