# Rules were listed from a control log that had gone back

**Found by** an independent tester (a model), on real processes.

After every coordinator had returned on an old disk and the cluster had halted, `GET /v1/rules` answered 200 without a rule that had been stored, and with one that had been dropped. A feed would then have stopped, or followed the old condition.

**Cause.** The route caught up with the control log, but did not ask whether that was the cluster's own. Orders did, and so did every list that rests on the update log. `GET /v1/admin/shadow` had the same fault.

**Fix.** `Cluster::own_control` does both, and is what a route uses if it answers from the control log alone.

**Test.** `a_gateway_with_a_copy_of_the_logs_gives_neither_a_backup_nor_their_end` asks both routes too.
