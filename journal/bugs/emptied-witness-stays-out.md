# A running coordinator whose folder of records vanishes stays no witness

**Found by** an independent tester (a model), harming a cluster at random.

**How it showed.** It does not vote again until it is restarted, so two in turn stop writes.

**Cause.** A missing folder counts as a passing failure, and not as damage.

**Fix.** A missing folder is damage, so the witness begins again, with its anchors in memory. It takes its lock anew if that has gone too.

**Test.** `running_witnesses_whose_records_are_removed_in_turn_copy_them_again` in `faults/witness_disks/rebuilds.rs`.

**Cost.** None.
