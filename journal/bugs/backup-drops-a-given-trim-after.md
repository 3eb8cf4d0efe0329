# A backup dropped `trim_after = "1h"`

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** The backup's settings lacked the line, so a cluster that was restored onto Kafka and a store of its own never trimmed its log.

**Cause.** The default depends on the store, so a backup leaves it out. It knew the default only by its value.

**Fix.** Coordinators log whether it was given.

**Test.** `a_backup_keeps_a_trim_after_of_an_hour_only_if_that_was_given`.
