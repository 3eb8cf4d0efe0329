# Witnesses that the last release has filled stay full

**Found by** an independent tester (a model), harming a cluster at random.

**How it showed.** A cluster that a lost replica had stopped stayed so after the upgrade.

**Cause.** By reading: that release logged no count of a checkpoint's parts, so none counts as whole, and a new one needs room.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/upgrade_leaves_full_witnesses_full.py), which is expected to fail.
