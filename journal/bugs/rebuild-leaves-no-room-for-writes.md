# A rebuild on nearly full disks gives a cluster that refuses writes

**Found by** an independent tester (a model), trying the fix of full disks.

**How it showed.** Writes got 503, which blamed checkpoints, until `records.old-N` was deleted.

**Cause.** Records that are set aside are never trimmed.

**Fix.** A witness that is low on room, and whose logs are sound, deletes the copies that it has set aside. A new cluster that was not restored may have begun by mistake, so it leaves another's, and warns. Setting a copy aside no longer needs room. See [Making room](../making-room.md).

**Test.** `the_records_from_before_a_rebuild_give_way_on_disks_that_are_quite_full` in `faults/witness_disks/rebuilds.rs`.

**Cost.** After a restore from a backup, the old records can go too, with any updates that came after that backup.
