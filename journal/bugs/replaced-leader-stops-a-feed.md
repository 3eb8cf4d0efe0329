# A leader that was cut off and replaced made a sound feed stop, and ask for a new source

## How it showed

It was found by reading [the search for holes](undone-compaction-hides-lost-calls.md), which makes a feed resume whenever it cannot read a gap again. The bug itself is older. With two of the library's mock clusters for the two views,
a feed that first turned to the old leader stopped with status 78, and said that the partition had gone back. Nothing was lost, and a new `--source` would have counted calls again unless its marks were closed at the right place.

## Cause

A leader that is cut off from the rest of Kafka never hears that it has been replaced, and its log ends too soon. When it resumes, a feed compares the partition's end with what the cluster has, and reads its last record again with new clients.
Any of those could have heard only of the old leader, and the feed believed it. It also took a search that got no answer for a record that had been replaced.

## Fix

Before it believes that a partition ends too soon, the feed asks every broker who leads, until all that are listed have answered. The library keeps the answer with the highest epoch.
If the partition then has the offset of the last record, and a consumer has not come upon it, the feed says so in its log and tries again each second. Its consumers already turn to the other brokers every three seconds.

## What was tried

At first two answers were enough, so two brokers that were cut off together still stopped a feed. Most would not do either, since most brokers can be cut off from the controllers. Only a Kafka that works drops a dead broker from its list.
Brokers that know of no other can still stop a feed. Its successor then [checks where it begins](advice-after-a-lost-end-doubles-calls.md), so the remedy counts nothing twice.

## Test

`feeds::stale_brokers::a_leader_that_was_replaced_is_not_taken_for_a_partition_that_lost_its_end` failed without the fix. It starts no Kafka. The two tests before it have two brokers that are cut off together.

## Cost

A feed whose partition has really lost its end stops up to ten seconds later, if a broker does not answer. It waits while it cannot reach a broker that Kafka lists.
