# A coordinator that returns fills its disk with its backlog

**Found by** an independent tester (a model), reading the fix of full disks.

**How it showed.** One coordinator was away for more than its disk's worth of updates, and another was lost before it had caught up. Writes stayed refused.

**Cause.** An old disk copies everything after its own end, and may not trim until a majority that needs it has voted.

**Fix.** None yet.

**Test.** [Its script](../../testing/open-bugs/returning_witness_fills_its_disk.py), which is expected to fail.
