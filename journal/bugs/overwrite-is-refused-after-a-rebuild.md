# The nightly backup was refused for ever after a rebuild

**Found by** an independent tester (a model), as a lead from reading the code.

**How it showed.** After a rebuild, `backup --overwrite` called last night's backup another cluster's.

**Cause.** A rebuild draws a new identity, and the store's notes of which backups were begun stayed under the old one.

**Fix.** A rebuild's backup carries those notes and the earlier identities, and its restore puts them under the new one. With `--accept-loss` it carries only the identities, so the logs are compared. Passing every backup of an earlier identity was rejected: one from after a cold copy has that too.

**Test.** `a_backup_from_before_two_rebuilds_is_replaced`. `a_backup_outlasts_a_rebuild_that_has_lost_some_of_its_updates` and the test of a cold copy show what is still refused.
