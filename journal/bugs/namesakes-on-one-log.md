# Two clusters with one name, one log and a store folder each mixed their writes

## How it showed

`namesake_clusters_share_a_log`: a flag that was written to one cluster was in the other's graph.

## Cause

The logs kept [a cluster's name and its place on S3](two-clusters-on-one-log.md), but nothing of a folder, since machines may mount one folder under different paths. The second cluster's gateway found the first one's coordinator in the control log, and that vouched for it.

## Fix

The control log also keeps the cluster's *site*: the `coordinators` and the `store` of its coordinators' settings (`site.rs`). A starting coordinator or gateway must have one of those coordinators in its own list, or else a store with the cluster's mark or one of its checkpoints.
Where a list is missing, a store that is written alike stands in for it. A loopback address counts only on the same host. A gateway serves nothing until it has passed, and a node that has neither stops and says what to do.

`up` at first imposed its site on any logs, so two that were given one `name` and one Kafka still mixed their writes. It now does so only with its default name or a log in its own folder.

To demand the store alone would have been simpler, but a share that is not mounted looks exactly like a namesake's folder, and would then have stopped every write.

## What was tried

An attack on the fix resumed a cluster with new addresses, and with new addresses and a moved store, and both were let in. It left one case open.

- `corrected_coordinators_wait_for_ever`: if `coordinators` is wrong at the very first start, no worker joins, so the store never gets its mark, and the corrected coordinator has nothing in common with the logged site. The advice in its warning works.
  Letting in whoever writes the store alike until the first epoch would also let in a namesake that starts at the same time. A coordinator could instead mark its store before it settles, which was not tried.

## Test

`a_namesake_with_other_coordinators_and_another_store_is_refused_the_logs` on real processes, which also follows the advice, `a_name_in_the_settings_does_not_win_it_the_kafka_of_a_namesake`, and `a_node_needs_a_coordinator_or_the_store_in_common_with_the_cluster`.

## Cost

There are two new control records, within version 12, which was never released. A cluster's first start logs one of them. A gateway on blank logs is `starting` until a coordinator has run.
A node that has no coordinator in common with the cluster waits for the store to answer, and on a new cluster for its first checkpoint.
