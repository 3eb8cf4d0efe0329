# A rebuild that was refused had already stopped the cluster

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** `rebuild --into` logs that had updates said that a restore never replaces data. The old cluster then acknowledged nothing more.

**Cause.** Before the seal, the command asked only whether a coordinator had run on the new logs. The restore's own check, and the last reading of the backup, came after it.

**Fix.** Both come before the seal.

**Test.** `a_rebuild_that_cannot_use_the_new_logs_leaves_the_cluster_running`.
