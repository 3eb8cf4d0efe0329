# A cluster that was given another's store deleted that one's checkpoints

## How it showed

In `another_cluster_deletes_checkpoints` a staging cluster is restarted with production's store, and collects production's checkpoints as garbage. With a trimmed log they
were the only copy. The script exits 0 since 7669cd4.

## Cause

Nothing said whose an object was. The collector and its guard compared only epoch numbers.

## Fix

A cluster has an [identity](../identity.md), which is in every key. `Origin::is_garbage` passes over any other cluster's, and a blank control log needs a store with no
checkpoints at all.

## Test

`provenance::tests::a_blank_log_needs_an_empty_store_and_a_used_one_goes_by_its_own_checkpoints_alone` asks whether an old checkpoint of each of two clusters is garbage.
It was seen to fail with the comparison of identities taken out.

## Cost

Keys and control records changed format. A new cluster waits for its store to answer.
