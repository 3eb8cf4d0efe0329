# A feed skipped calls in a partition that had lost its end and grown again

## How it showed

A broker's segment was cut back by ten records while the feed was down, and thirty were then produced. The feed applied twenty of them, and went on.

## Cause

The topic keeps its id, and once the partition is as long as it was, its length shows nothing either.

## Fix

The cluster keeps the offset and a 20-bit hash of the last record that was read, in the source `kafka:TOPIC:PARTITION:last`. A feed notes it before it uses any id up to that record's.
Whenever it resumes it reads that record again, and stops if it is another. In the same scene it now stops with status 78.

A first version noted it only every five seconds. A feed that was killed just after a call, whose partition then lost that call and got two more, applied only the second.
That version also let a record pass that was not there any more, though a transaction's marker may have taken its offset. Now that passes only if Kafka has deleted it for its age, or compacts the topic.
And the ids of markers and aborted records after the last call are closed too, so `kafka:TOPIC:PARTITION:void` says how far those reach, and a feed stops if it finds a record among them.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_another_record_than_it_read_at_an_offset`. That changes the hash that the cluster keeps, since the test's broker is shared. It failed with the comparison taken out.
`on_a_partition_that_grew_again_around_markers` has the other three cases, and an unharmed partition that ends with a marker. With the first version it failed at once, as the last record was not yet noted.

## Cost

Two more sources for each partition, and one or two fetches for each when a feed resumes. Each batch of calls waits for one closing for each of its partitions, so a call takes two appends to the log
where it took one. This was not timed. A feed also [stops if compaction has removed that record](undone-compaction-hides-lost-calls.md).
