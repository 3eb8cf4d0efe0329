# A feed skipped calls in a partition that had lost its end and grown again

## How it showed

A broker's segment was cut back by ten records while the feed was down, and thirty were then produced. The feed applied twenty of them, and went on.

## Cause

The topic keeps its id, and once the partition is as long as it was, its length shows nothing either.

## Fix

The cluster keeps the offset and a 20-bit hash of the last record that was read, in the source `kafka:TOPIC:PARTITION:last`. A feed notes it every five seconds and when Kafka says that it has lost its place.
Whenever it resumes it reads that record again, and stops if it is another. In the same scene it now stops with status 78.

It misses the loss if it was killed and only records of its last five seconds were lost, or if the offset now holds a transaction's marker.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_another_record_than_it_read_at_an_offset`. That changes the hash that the cluster keeps, since the test's broker is shared. It failed with the comparison taken out.

## Cost

One more source for each partition, one more closing for each busy partition every five seconds, and one fetch for each when a feed resumes.
