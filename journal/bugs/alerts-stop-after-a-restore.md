# After a restore, a feed of alerts sent nothing, and later went on with no gap

## How it showed

In `alerts_stop_after_a_restore` the feed waited for the old cluster's superstep number, and never told what had crossed meanwhile. Since 7669cd4 the script cannot set
its scene, and a version that was adapted to the new behaviour exits 0.

## Cause

Its place was a bare superstep number.

## Fix

[The place names the cluster](../feeds.md#the-place-of-a-feed-of-alerts). A gateway answers another cluster's place with a gap up to the present.

## Test

`alerts::a_place_in_another_cluster_gets_a_gap_and_then_the_present` replaces a cluster under an open feed and a saved place. It was seen to fail with the place's cluster
ignored.

## Cost

The ids of events changed form.
