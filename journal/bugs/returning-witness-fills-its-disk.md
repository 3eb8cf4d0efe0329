# A coordinator that returns fills its disk with its backlog

**Found by** an independent tester (a model), reading the fix of full disks.

**How it showed.** One coordinator was away for more than its disk's worth of updates, and another was lost before it had caught up. Writes stayed refused.

**Cause.** An old disk copies everything after its own end, and may not trim until a majority that needs it has voted.

**Fix.** It writes the control log's backlog first. Its own disk then tells a rebuild of the newest checkpoints, so it needs no vote to leave out or trim the updates that those hold. The rest goes in slices, which shrink while the disk refuses them. See [Making room](../making-room.md).

**Test.** `a_witness_that_was_away_for_more_than_its_disk_holds_takes_the_place_of_one_that_is_lost` in `faults/witness_disks/rebuilds.rs`.

**Cost.** A disk that is low on room catches up at 16 MiB a second.
