# A repeated restore brought back rules that had been dropped or replaced

**Found by** a tester, with `repeated_restore_brings_back_dropped_rules`. A service that restarts `up --restore` repeats the restore, which is allowed until the first call.

**Cause.** Every step of a restore was written to be repeated after an interruption, and none asked whether the restore had finished. So each start stored the backup's rules again, and copied its snapshots and cases again.

**Fix.** Nothing of the backup goes into the control log once the restore is complete, and nothing into the store or the place for snapshots once the workers have loaded it.

**Test.** `rules::a_restore_that_is_repeated_leaves_the_rules_as_they_have_become`, which fails on the last release.

**Cost.** None.
