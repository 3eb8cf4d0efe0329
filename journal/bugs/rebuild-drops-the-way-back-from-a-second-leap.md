# A rebuild drops the way back from a second leap

**Found by** an independent tester (a model), reading how leaps are held.

**How it shows.** With two leaps held, the status names the second. A rebuild backs up the graph from before the first alone, and `backup --up-to` the named position then gets 410. Take that backup before a rebuild, if the logs allow it.

**Cause.** `position_before_leap` and `records_before_leap`, by which the rebuild and the witnesses go, know only the first hold.

**Fix.** [Nothing leaps any more](../until.md). For an earlier release's cluster, a rebuild backs up the graph from before each leap that is held.

**Test.** `leaps::a_rebuild_keeps_its_waiting_calls_and_both_graphs_and_says_where`.
