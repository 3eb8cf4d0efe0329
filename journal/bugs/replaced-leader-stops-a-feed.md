# A leader that was cut off and replaced made a sound feed stop, and ask for a new source

## How it showed

It was found by reading [the search for holes](undone-compaction-hides-lost-calls.md), which makes a feed resume whenever it cannot read a gap again. The bug itself is older. With two of the library's mock clusters for the two views,
a feed that first turned to the old leader stopped with status 78, and said that the partition had gone back. Nothing was lost, and a new `--source` would have counted calls again unless its marks were closed at the right place.

## Cause

A leader that is cut off from the rest of Kafka never hears that it has been replaced, and its log ends too soon. When it resumes, a feed compares the partition's end with what the cluster has, and reads its last record again with new clients.
Any of those could have heard only of the old leader, and the feed believed it. It also took a search that got no answer for a record that had been replaced.

## Fix

Before it believes that a partition ends too soon, the feed asks every broker who leads, until two have answered, or the only one. The library keeps the answer with the highest epoch.
If the partition then has the offset of the last record, and a consumer has not come upon it, the feed says so in its log and tries again each second. Its consumers already turn to the other brokers every three seconds.

## What was tried

Two brokers that are cut off together, while the feed reaches no other, can still stop it. It then sees just what it would of a partition that had lost its end, so nothing more was built.
`open_bug_two_brokers_that_are_cut_off_together_stop_a_sound_feed` is the expected failure.

## Test

`feeds::stale_brokers::a_leader_that_was_replaced_is_not_taken_for_a_partition_that_lost_its_end` failed without the fix. It starts no Kafka.

## Cost

A feed whose partition has really lost its end stops up to ten seconds later, if a broker does not answer. It waits if it can reach only one of several.
