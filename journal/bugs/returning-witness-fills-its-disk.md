# A coordinator that returns fills its disk with its backlog

**Found by** an independent tester (a model), reading the fix of full disks. The fix's own test then failed now and then.

**How it showed.** One coordinator was away for more than its disk's worth of updates, and another was lost before it had caught up. Writes stayed refused.

**Cause.** An old disk copies everything after its own end, and may not trim until a majority that needs it has voted.

**The first fix was not enough.** It writes the control log's backlog first. Its own disk then tells a rebuild of the newest checkpoints, so it needs no vote to leave out or trim the updates that those hold. That was called mended, but with four copies of the test at once, all six runs whose verdicts were seen failed.

A trace showed the rest. Slices had 16 MiB, and a slice is never split between segments, so two of them took 32 MiB of a disk of 40 before the first trim. Neither could be freed. The first shared its segment with the old anchors' records. The second was followed by a gap, and a segment counts as reaching to the next one's first batch. The test had passed only when what was still needed fitted into the last 8 MiB.

**Fix.** A slice is no larger than a segment, which is at most a 32nd of the disk. Whatever has been read in one go and would take four segments is a backlog too. If even the needed part does not fit, the witness moves it to the store as it goes; it used to move only records from before its anchors. See [Making room](../making-room.md).

Reading each segment's true end was weighed. It would have freed the second slice, but not the first.

**Tests.** `a_witness_that_was_away_for_more_than_its_disk_holds_takes_the_place_of_one_that_is_lost` and `a_returning_witness_moves_to_the_store_the_backlog_that_its_disk_cannot_hold`, in `faults/witness_disks/rebuilds.rs`.

**Cost.** While a disk is low on room and the store's checkpoints are in doubt, it catches up at one slice a second. Only disks under 512 MiB get smaller slices.
