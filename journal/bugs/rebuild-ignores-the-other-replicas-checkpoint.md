# A rebuild does not try the other replica's checkpoint

**Found by** an independent tester (a model), reading the fix of full disks.

**How it showed.** With witnesses that are low on room, lost logs and one damaged delta, `rebuild` fails, though the other replica's checkpoint is sound. The last release passes.

**Cause.** Such witnesses trim up to the newest checkpoints, and a rebuild is offered only one replica's.

**Fix.** A rebuild tries the checkpoints of every replica that is neither disputed nor a shadow, newest first. [Witnesses now keep what a second checkpoint needs](room-is-made-behind-one-checkpoint.md) too.

**Test.** `a_rebuild_tries_every_replicas_checkpoints_newest_first`. The tester's script showed the failure.
