# After a second rebuild, a coordinator that had been away undid newer settings

**Found by** an independent tester (a model), reading [the fix before](standbys-old-file-undoes-a-promotion.md#edits-that-were-still-ignored), which caused it.

**How it showed.** A coordinator was down from one rebuild to the next, and the programs were changed in between. It started first, and its old programs were served.

**Cause.** A rebuild marks the last starts that the cluster went by. A mark stayed until its coordinator started, and looked like any other checksum, so the second rebuild handed it on.

**Fix.** The mark is one bit of the checksum, and every mark is cleared once any start has had its way. Until then, a rebuild hands the marks on as they are.

**Test.** `a_coordinator_that_was_away_from_one_rebuild_to_the_next_undoes_nothing`.
