# A rebuild does not try the other replica's checkpoint

**Found by** an independent tester (a model), reading the fix of full disks.

**How it showed.** With witnesses that are low on room, lost logs and one damaged delta, `rebuild` fails, though the other replica's checkpoint is sound. The last release passes.

**Cause.** Such witnesses trim up to the newest checkpoints, and a rebuild is offered only one replica's.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/rebuild_ignores_the_other_replicas_checkpoint.py), which is expected to fail.
