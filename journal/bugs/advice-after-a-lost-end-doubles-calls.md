# The remedy for a lost end counted every other partition twice

## How it showed

An independent tester (a model) found it, reading the feeds' code. Following it gave 715 calls for 415.

## Cause

The advice named only the damaged partition, though a source covers the whole topic. Nor did it say which record was the first new one.

## Fix

The feed keeps the leader's epoch of its last record, and finds the first record of a later epoch by bisection. It prints a closing for every partition, and a free name. A source that would begin a partition below where another source of the topic ends stops, and prints the closings afresh. `--count-again` overrides that.

## What was tried

A second tester (a model) broke the first version in three ways, each now a scene of `feeds::remedies`. It skipped a batch that had been noted but never written. The new source's feed did not try the old one's letters. And after a restore, `--recover` applied a letter under both sources.
A letter that was recovered ahead of the old source's feed can still count twice, if the new source's own mapping reads its record.

## Test

`a_lost_end_stops_a_feed_and_its_remedy_counts_every_partition_once`, with none, fewer and more new records than were lost.

## Cost

One more source for each partition. If an earlier release read the partition's last record, the operator must find the offset. A Kafka that is put back from a copy may use an epoch again. The feed notices that only once the partition has grown past its last record, and before then prints too high an offset.
