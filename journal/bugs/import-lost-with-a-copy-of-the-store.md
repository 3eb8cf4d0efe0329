# A bulk import that is acknowledged into a copy of the store is missing when the original is back

## How it showed

`import_is_lost_with_a_copy_of_the_store`: the cluster is started on a copy, acknowledges 2,000 rows, and is started on the original with one worker's disk lost. It halts, and names the missing object.
With `--old` the copy has no checkpoint at all, and the same happens, since the log is whole and the copy has the cluster's mark. An empty store before the first checkpoint is the same case, by reading.

## Cause

The store holds the only copy of a bulk import, and the cluster knows its store only by what is in it.

## What was tried

The scene was reproduced, and three cures were worked through. None was built, for these reasons.

- **Refusing in the copy.** Up to the acknowledgement, a node reads the same bytes as in a cluster whose store has been moved for good, or never changed. No mark, vote or counter in the store or the logs differs, so whatever refuses here refuses there too.
- **Knowing the store by what a copy does not keep,** such as the mark's inode or its time of writing. A snapshot of a disk keeps both, and on some shares inodes differ between mounts, which would stop the imports of a sound cluster.
- **Saving a new base as soon as the store is seen to lack the newest checkpoint.** That would narrow the gap while workers run, but does nothing in this scene, where the disk is lost first.

A cure needs a second copy of each import outside the store, as in the update log, which is what bulk imports exist to avoid.

## Test

`import_is_lost_with_a_copy_of_the_store`, which is expected to fail. No wrong answer is given. When `log/` was copied from the copy into the original, the halt ended by itself with every row.

## Cost

None. Plain imports and batches are in the update log, and are not affected.
