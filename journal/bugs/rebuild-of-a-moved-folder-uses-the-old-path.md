# The rebuild of a folder that had been moved used an empty store at the old path

## How it showed

An independent tester (a model) found it, trying the operator's tools. A young cluster was rebuilt with exit code 0 and without its imports' indexes. An older one could not be rebuilt at all.

## Cause

The store came from the settings that `up` had last written, whose paths are absolute. Nothing checked that it was the cluster's.

## Fix

A store that lay in the folder is taken from where the folder is now, and the old logs and keys are not opened. The pending backup's path is relative to the folder, which may so be moved again before `up`. Every rebuild refuses a store that has neither the cluster's mark nor a checkpoint, unless the loss is accepted.

## Test

`ways_back::a_folder_may_be_moved_before_a_rebuild_and_after_it` and `ways_back::a_rebuild_does_not_take_an_empty_store_for_the_clusters`.

## Cost

None.
