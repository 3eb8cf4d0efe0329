# A restore forgets a write that was given up

**Found by** an independent tester (a model), reading the fix of `verify`.

**How it showed.** After `skip --accept-loss`, a backup and a restore, `verify` says "exact" and names no loss.

**Cause.** A backup carries skipped records, but not the writes that the log lost.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/restore_forgets_a_lost_write.py), which is expected to fail.
