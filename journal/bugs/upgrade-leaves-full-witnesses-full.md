# Witnesses that the last release has filled stay full

**Found by** an independent tester (a model), harming a cluster at random.

**How it showed.** A cluster that a lost replica had stopped stayed so after the upgrade.

**Cause.** Trimming needed a sync or a vote, a logged count of a checkpoint's parts, and room for a segment's draft. Each of those needs room.

**Fix.** A witness folds its own copy of the control log, reads the counts from the bases, and compacts in place if no draft fits. That first attempt did not pass the script. So a witness that cannot sync at all also moves records to the store, where a rebuild finds them. See [Making room](../making-room.md).

**Test.** The two tests named `disks_that_are_quite_full_…` in `faults/witness_disks/rebuilds.rs`. The tester's script, which needs that release's binary, passes.

**Cost.** Up to 128 MiB in the store at a time from each witness, until two later checkpoints are whole.
