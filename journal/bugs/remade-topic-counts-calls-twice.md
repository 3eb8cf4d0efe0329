# A running feed applied calls of a topic that was made anew, and its own advice then applied them again

## How it showed

It was found by reading. A feed was frozen while its topic was deleted, made again and given 30 calls. When it was thawed it applied 27 of them under the old source, and only then stopped and asked for a new `--source`,
under which [all of the topic is read](remade-topic-drops-calls.md).

## Cause

The library goes on at its old offsets in a topic of the same name, if that is long enough. The feed compared the topic's id only every five seconds.

## Fix

It also compares the id after it has fetched each batch, and before it writes it or sets any of it aside.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `before_it_applies_a_record_of_a_topic_that_was_made_anew`. With the comparison taken out, the cluster had 30 calls where it should have had 3.

## Cost

One question to Kafka for each batch. It is asked while the cluster notes the batch's last records, which the batch waited for already. This was not timed.
At first any broker could answer it, which left [a remainder](stale-broker-hides-a-remade-topic.md).
