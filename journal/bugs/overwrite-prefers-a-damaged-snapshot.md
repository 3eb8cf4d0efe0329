# An overwritten backup preferred a snapshot with a damaged `min_score`

**Found by** an independent tester (a model), reading the rule for two copies of a file.

**How it shows.** One bit turns a snapshot's `min_score` from 30 into 20. `backup --overwrite` drops the sound copy without a word. The rows are the same, but the snapshot now claims to have every score from 20.

**Cause.** A snapshot has no checksum, and a lower `min_score` passes for one that was taken again, even with no further row.

**Fix.** Snapshots have [a checksum](../checksums-of-saved-files.md). Without one, a lower `min_score` no longer counts for anything.

**Test.** `the_sound_copy_of_a_case_or_a_snapshot_wins_whichever_side_has_it`, and for a file of an earlier release, `of_two_copies_that_no_checksum_can_judge_neither_is_lost`.
