# A running coordinator whose folder of records vanishes stays no witness

**Found by** an independent tester (a model), harming a cluster at random.

**How it showed.** It does not vote again until it is restarted, so two in turn stop writes.

**Cause.** A missing folder counts as a passing failure, and not as damage.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/emptied_witness_stays_out.py), which is expected to fail.
