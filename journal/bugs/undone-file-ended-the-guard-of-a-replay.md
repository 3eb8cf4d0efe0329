# An undone file left a replay without its guard

**Found by** a tester's script on real processes: a file of today was imported into a replay and undone. One live call then emptied the graph, and a forget was dated by the clock.

**Cause.** The file's calls had marked the replay as over in the control log, and the undo did not take that back.

**Fix.** After an undo that leaves only calls older than the window, the gateway marks the cluster as a replay again.

**Test.** `wrong_dates::a_replay_is_guarded_again_once_the_file_that_ended_it_is_undone`, which failed before the fix.

**Cost.** That also takes back an `advance now` after which no live call has come, so the order has to be given again. The mark is a second step, in another log: if the gateway dies before it, the undo must be sent again.
