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

An attack on the fix resumed a cluster with new addresses, and with new addresses and a moved store, and both were let in. It left three cases, which were mended later.

- Two named `up` clusters that took turns at one port had their coordinators in common, so the second was let in. Two on different machines with folders of one path had the same default name, and imposed their sites.
  On an outside log, `up` now ignores ports. It needs the cluster's store, or else the same machine and, unless its name is made from its folder, a store that is written alike.
- A named `up` with a new port and a lost store was refused, and could not follow the advice to list an old coordinator, since `up` writes that list itself. The same rule lets it in. The advice is now to put a named empty object in the new store, which anyone can follow.
- `corrected_coordinators_wait_for_ever`: if `coordinators` was wrong at the very first start, no worker joined, so the store never got its mark, and the corrected coordinator had nothing in common with the logged site.
  Until the first checkpoint, a coordinator now puts a mark for its site in the store before it logs that site. The mark is named after the site, so a namesake's own mark is of no use to it. If the store is down just then too, the advice is needed.

## Test

`a_namesake_with_other_coordinators_and_another_store_is_refused_the_logs` on real processes, which also follows the advice, `a_name_in_the_settings_does_not_win_it_the_kafka_of_a_namesake`, and `a_node_needs_a_coordinator_or_the_store_in_common_with_the_cluster`.
For the later cases, `a_cluster_on_an_outside_log_is_known_by_its_machine_and_its_folder_and_not_by_its_port`, `coordinators_that_were_wrong_from_the_first_can_be_corrected_but_let_no_namesake_in` and `a_refusal_names_the_object_that_lets_a_new_store_in`.

## Cost

There are two new control records, within version 12, which was never released. A cluster's first start logs one of them. A gateway on blank logs is `starting` until a coordinator has run.
A node that has no coordinator in common with the cluster waits for the store to answer, and on a new cluster for its first checkpoint.
The first start of a coordinator that `up` does not run, or of `up` on an outside log, lists one folder of the store and puts one empty object. It waits at most ten seconds for a store that is down.
