# A rebuild that was refused had already stopped the cluster

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** `rebuild --into` logs that had updates said that a restore never replaces data. The old cluster then acknowledged nothing more.

**Cause.** Before the seal, the command asked only whether a coordinator had run on the new logs. The restore's own check, and the last reading of the backup, came after it.

**Fix.** Both come before the seal.

**Test.** `a_rebuild_that_is_refused_the_old_logs_or_the_new_ones_leaves_the_cluster_running`.
