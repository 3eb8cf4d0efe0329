# A feed into a second cluster took half of the first one's calls

## How it showed

An independent tester (a model) found it, reading the feeds' code. Of 400 calls, production got 300 and a trial cluster 200. Both feeds were ready, with no lag.

## Cause

The default group names only the topic, so Kafka shared the partitions between the feeds of both clusters.

## Fix

A feed notes its cluster and source beside each offset that it commits, and reads the group's notes every round. It stays only while all are its own, and takes a group over only while that has no members. Meanwhile it uses a group that is named after its cluster and source. [The design](../feeds-beside-others.md) has the options that lost.

## Test

`feeds::neighbours`, in the scene `beside_another_clusters_feed_in_the_same_group`, and in `beside_a_consumer_that_joins_its_group`.

## Cost

One question to the group's broker every five seconds. While a feed stands aside, the given group's offsets do not show its lag. A feed that Kafka allows no other group waits for the given one to empty.
