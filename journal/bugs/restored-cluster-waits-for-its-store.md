# A restored cluster took no write while its store was down

## How it showed

It was found by reading the fence on appends, and reproduced on real processes: after a restore, with the store away, every write got a 503 for the 20 s that it was tried.
By the same reading, a backup whose records take over five seconds to fetch would have stopped writes for good. That was not run.

## Cause

Until the restored cluster has served a write of its own, its landmark is one of the backup's records. Those are in the store, and the fence fetched them all, from the first, before a process's first append.

## Fix

The fence passes over a landmark that came from the backup, as a recovery already did. Such a record says nothing about the update log.

## Test

`a_restored_cluster_appends_without_reading_the_backups_records`.

## Cost

None.
