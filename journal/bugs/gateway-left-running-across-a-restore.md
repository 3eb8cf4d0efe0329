# A gateway that was left running across a restore went on acknowledging writes into the old logs

## How it showed

It was found by reading, and reproduced on real processes: a backup was restored onto new logs, and the coordinator and the worker were started at their old addresses. The old gateway answered 200 to a write, and said `running`.

## Cause

A running gateway only asked whether its control log lacked the others' milestone. A restored cluster has a new identity, and no log lacks another cluster's milestone.

## Fix

A milestone of another cluster shows that the gateway's logs are foreign, once that cluster has a superstep. A coordinator that was started on blank logs and a blank store has none, so it stops no gateway.

An old gateway can acknowledge a write only while most old coordinators run, and it never hears of a restored cluster then. So `restore` refuses to begin while any coordinator of its settings listens. At first it had to answer a request, and a tester (a model) showed that one of an earlier release or another name does not.

## Test

`logs_are_foreign_once_another_cluster_computes_in_their_clusters_place`, and `restore::a_restore_onto_new_logs_is_refused_until_the_old_coordinators_are_stopped`.

## Cost

A restore waits up to 10 s for machines that are gone. A whole old cluster at other addresses goes on running, as it must beside a trial restore.
