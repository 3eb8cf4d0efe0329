# A feed passed over calls that compaction had removed, once the policy was set back

## How it showed

It was found by reading [the fix that stops a feed on a compacted topic](compaction-removes-calls-unnoticed.md). In a real Kafka, a topic was compacted while its feed was away, until a call that the feed had not read was gone,
and was then set back to `delete`. The feed returned, and did not stop.

## Cause

A consumer is shown nothing at a transaction's marker, at an aborted record, or where a record has been removed. The feed told those apart by the topic's present policy, and Kafka keeps no trace of an earlier one.

## Fix

They do differ in the log. Kafka leaves out no offset, so one that has neither a marker nor an aborted record has been emptied. Before a feed closes offsets without a record, a second consumer goes through them with `read_uncommitted`.
The library hides markers from that one too, but moves its position past each. Its callback interface can take one thing at a time, so the position after each step shows every marker, even among several in a row.

At a hole the feed stops with status 78, and prints `--accept-holes-below` with each partition's present end. That is the way out, and hides no hole at a later offset if it is left in place.
An offset that cannot be read again is not closed: the feed resumes from what the cluster has.

A feed whose last record had been removed used to go on if the topic was compacted, and otherwise blamed a partition that had lost its end. It now treats that as a hole too, since nothing else shows that the partition is the same.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_calls_that_were_compacted_while_it_was_away`, has Kafka really compact a call from between two markers, one from between two calls, and a feed's last record. It also takes the way out.
It failed with the search taken out. `no_transaction_is_taken_for_a_hole` has overlapping transactions, some aborted, and `an_offset_is_whole_only_if_a_step_comes_upon_it` has the rule itself.

In single runs by hand, a damaged batch among markers was set aside as before, and a stretch that was deleted before the search stopped the feed with the advice for deleted records.

## Cost

A topic without transactions pays nothing. One with them is fetched up to twice, by one more client, and calls wait for the search every five seconds. With 20 partitions, on a busy machine and in a test build, that took
about 0.16 s while the feed kept up, and 1.4 s after it had read a backlog of 200,000 records in 5 s.

A feed also stops where no call was lost, since it cannot know that: if compaction has removed only markers, aborted records or the last record that it read, or if Kafka deletes a marker within seconds of its being passed.
