# A restored folder never started again if `up --restore` was repeated after a rebuild

## How it showed

An independent tester (a model) found it, trying the operator's tools. The rebuild said to run `up` as before. That restored the old backup into the new logs, and every later start and rebuild then failed on them.

## Cause

`--restore` came before the pending rebuild, and the new logs looked unused. A second rebuild chose the same logs.

## Fix

While a rebuild is pending, `up` passes over the backup that the folder first came from, and refuses any other before it opens the logs. A rebuild takes other logs unless no `up` has opened the pending ones, which also frees a folder that was spoilt earlier.

## Test

`ways_back::a_restored_cluster_is_started_as_before_after_a_rebuild_and_another_backup_changes_nothing`

## Cost

None.
