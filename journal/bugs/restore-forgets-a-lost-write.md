# A restore forgets a write that was given up

**Found by** an independent tester (a model), reading the fix of `verify`.

**How it showed.** After `skip --accept-loss`, a backup and a restore, `verify` says "exact" and names no loss.

**Cause.** A backup carries skipped records, but not the writes that the log lost.

**Fix.** A backup and a rebuild list those positions in `lost-writes.json`, with any loss on which the cluster is halted at the time. A restore logs them. They cannot go among the skipped positions, since other records have taken their places.

**Test.** `the_status_and_verify_name_a_lost_write_that_was_given_up` goes on through a restore and a rebuild.

**Cost.** One more kind of control record. A backup with `--up-to` names later losses too, since nobody knows where a loss began.
