# Logs that a rebuild had replaced could acknowledge writes again

**Found by** an independent tester (a model), trying the operator's tools.

**How it showed.** The rebuilt cluster had 1 of 101 acknowledged calls. Coordinators had run on the old logs again: after a rebuild from copies of their disks, with an emptied disk, or after running on the new logs.

**Cause.** The seal was only a file on each disk that the rebuild had read.

**Fix.** A rebuild also puts `anchors/CLUSTER.replaced` in the store. A witness looks for that as it starts and once a second, and syncs nothing while it is there. The rebuild then fails if the store's anchors show that the coordinators have gone beyond the disks that it was given.

**Test.** `coordinators_give_their_records_over_the_network_and_then_vote_for_the_old_logs_no_more` returns to the old logs a second time.

**Cost.** One more request to the store each second from each coordinator. It [left a gap](old-logs-acknowledge-just-after-a-rebuild.md).
