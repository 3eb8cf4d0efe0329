# A feed passed over calls that compaction had removed

## How it showed

The documents admitted it: "do not compact a topic of calls". A feed that was behind on such a topic closed the ids of the removed records, and said nothing.

## Cause

An offset without a record was always taken for a transaction's marker, or an aborted record.

## Fix

Before it closes such an offset, a feed asks whether the topic is compacted. If so it stops with status 78, and again at each restart, until the topic's policy is `delete`. A compacted topic
from which nothing has been removed is read as before, unless it has transactions.

Kafka keeps no trace of an earlier policy, so a feed also [looks for the holes themselves](undone-compaction-hides-lost-calls.md). One that may not read the topic's settings [waits until it may](withheld-policy-hides-compaction.md).

## Test

`on_an_offset_that_compaction_may_have_emptied`, in `feeds::stops::a_feed_stops_rather_than_drop_a_call`, also takes the way out. It failed with the question taken out. A marker stands in for the removed record,
since a consumer sees no difference.

## Cost

One more question to Kafka every five seconds, on a topic with transactions. A topic that is both compacted and written in transactions cannot be fed.
