# A rebuild on nearly full disks gives a cluster that refuses writes

**Found by** an independent tester (a model), trying the fix of full disks.

**How it showed.** Writes got 503, which blamed checkpoints, until `records.old-N` was deleted.

**Cause.** Records that are set aside are never trimmed.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/rebuild_leaves_no_room_for_writes.py), which is expected to fail.
