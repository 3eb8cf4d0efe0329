# A restore reported success when it had restored nothing, or only part

## How it showed

In `restore_accepts_a_used_cluster` it said "Restored" to a cluster that had gone on since the backup. In `restore_leaves_imports_out` it put imports into a store that
the nodes did not use, and running it again added nothing. In `reads_spoil_a_restore` reads alone made an interrupted restore impossible to finish. Since 7669cd4 the
first script exits 0. The other two cannot set their scene, and versions that were adapted to the new command exit 0.

## Cause

It appended the old log to a running cluster, which logs records of its own. It compared only as far as the backup went, and asked no node about the store.

## Fix

[A restore](../backups.md#where-the-log-since-goes) comes before any node runs, and writes only objects and records that can be repeated. It refuses logs that have been
used, and succeeds only once the workers have saved a checkpoint of their own.

## Test

`restore::a_cluster_that_has_been_used_is_not_restored_into` tries both the old cluster and a restored one that has had an update. It was seen to fail without
`ensure_unused`, though only on the wording, since the control log then refused the restore too.

`restore::a_restore_for_separate_machines_succeeds_only_once_the_workers_have_found_it` restores into the wrong store, and then the right one. It was seen to fail with a
command that does not wait for the workers.

`restore::an_interrupted_restore_starts_nothing_and_can_be_repeated_whatever_has_been_read_since` repeats a restore after 150 inquiries on two replicas. It was seen to
fail with the cluster's own records counted as updates.

## Cost

Backups changed format. With `--no-wait` nothing checks the store until the nodes start, and they halt if it is another.
