# A rebuild drops the way back from a second leap

**Found by** an independent tester (a model), reading how leaps are held. **It is open,** and no fix was tried.

**How it shows.** With two leaps held, the status names the second. A rebuild backs up the graph from before the first alone, and `backup --up-to` the named position then gets 410. Take that backup before a rebuild, if the logs allow it.

**Cause.** `position_before_leap` and `records_before_leap`, by which the rebuild and the witnesses go, know only the first hold.

**Test.** `rebuild_drops_the_way_back_from_a_second_leap`, which is expected to fail.
