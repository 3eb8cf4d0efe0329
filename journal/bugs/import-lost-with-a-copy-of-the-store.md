# A bulk import that was acknowledged into a copy of the store was missing when the original was back

## How it showed

`import_is_lost_with_a_copy_of_the_store`: the cluster was started on a copy, acknowledged 2,000 rows, and was started on the original with one worker's disk lost. It halted, and named the missing object.
With `--old` the copy had no checkpoint at all, and the same happened. An empty store before the first checkpoint is the same case, by reading, and so is any store that keeps only one copy and loses it.

## Cause

The store held the only copy of a bulk import, and the cluster knows its store only by what is in it.

## Fix

The gateway puts each chunk into the update log too, before it acknowledges it (`chunk_copy.rs`). The last MiB goes in the chunk's own record, and each earlier one in a record that changes nothing, logged while the store
takes the chunk's marker. A worker, a backup or `verify` that finds the object missing or damaged reads that copy, and checks it against the chunk's digest. Nothing is put back, since the copy lasts as long as the log does.

The script exits 0, with `--old` too. On Kafka, a cluster of 3M imported rows recovered from the log with its store and its workers' disks emptied, and `verify` found it exact.

## What was tried

- **Refusing in the copy.** Up to the acknowledgement, a node reads the same bytes as in a cluster whose store has been moved for good, or never changed. Whatever refuses here refuses there too.
- **Knowing the store by what a copy does not keep,** such as the mark's inode. A snapshot of a disk keeps that, and on some shares inodes differ between mounts.
- **Copies on the workers' disks** were weighed. They would have to follow every change of workers, and imports are taken while workers are away. The log has three replicas already.

What is trimmed from the log while the copy is in use is still only in the copy, as `trimmed_calls_are_lost_with_a_copy_of_the_store` shows, whether it came in bulk or not. The cluster halts and says so.
By the first argument no fix is possible: a cluster that did not trim on the word of a perfect copy would never trim, and `trim_after = "never"` is just that.

## Test

`halts::an_import_that_the_store_has_lost_is_read_from_the_log_by_workers_and_by_a_backup`, in `api`, which failed without the fix, and a unit test of copies of several sizes.
`commands::an_interrupted_import_may_be_finished_the_other_way` looked for an import's first rows in three records, and now looks in the whole log.

`halted_cluster_ignores_new_workers` and `skip_refused_for_a_checkpoint_that_is_gone` halt a cluster by taking a chunk from the store, which no longer halts it, so they cannot set their scenes. Their bugs have tests of their own:
`a_halted_cluster_tries_again_when_its_workers_have_been_replaced` and `a_skip_gives_up_the_unreadable_checkpoints_that_would_bring_its_position_back`.
Those are unit tests, which need no chunk. With a build whose gateway left the copy out of the chunk's record, both scripts reached their halts and exited 0.

## Cost

The log grows by the size of the chunks, and each leader reads through them: 26.7 MB for 3M rows, where it took 37 KB. So does a backup that is made before a checkpoint has the import.
On the local log, three runs of that import were acknowledged in 1.95 to 2.22 s, against 1.95 to 2.45 s before. It was not measured at the full size, where it is 12 bytes an edge on each of Kafka's replicas, and
the published times of bulk imports are from before it. A chunk of under a MiB takes no further append.

A record may now have bytes after its token's name. No version changed, since older records are read as they were.
