# A topic that was weakened under a running cluster acknowledged updates with one copy

## How it showed

`weakened_topic_takes_writes`: with `min.insync.replicas` lowered to 1 and one broker left, a write got a 200 and was on one disk.

## Cause

The topics were checked only when a gateway or a coordinator started.

## Fix

Each process that appends looks at the topic every second, and refuses appends while it is weak (`kafka/durability.rs`). The setting is most likely to be lowered during an outage, when waiting appends would succeed at once. So while fewer
than three replicas were last seen in sync, each append is acknowledged only after a look of its own.

Kafka's answer does not say how many copies were made, so a client cannot close the gap. What is left is a setting that is lowered within the same second in which two brokers drop out.

Two ways to close it were weighed, and neither was built. No look before an append can vouch for it, since a broker that shuts down in good order leaves at once, so a client needs a round trip after each.
On the Kafka that Tidewater runs, a policy class in the controllers could refuse the setting. That would leave every other Kafka as it is, and a topic that is moved to fewer replicas too.

## Test

`stops_while_its_topic_is_weakened`, within `conforms_and_refuses_what_it_cannot_trust`. What is left is a known issue, which `topic_is_weakened_as_brokers_drop_out` shows.

## Cost

One more Kafka client for each log in each process that appends, with two questions a second. Writes and supersteps stop while any of the seven settings is weak.
