# A broker that hung while it loaded its logs undid every election of another

## How it showed

It was found by reading, and then staged. After a full stop the last leader was held where it has loaded its logs, with its keeper paused, and each order of the other keepers was delayed by 0.7 s.
No partition had a leader in the 90 s that were watched, although three sound brokers ran. Nothing was lost.

## Cause

A fit broker is [elected in the name of an absent one](late-order-elects-a-laggard.md), which must be unfenced for two orders. A process that has registered and is not ready asks in each heartbeat to be fenced.
If it began to load before its registration was through, it sends one every 10 ms. Kafka lets no placeholder displace a process that sends heartbeats.

## Fix

A keeper that has made ten attempts in the name of one process, over more than 30 s, unregisters it (`Standoff` in `crates/io/kafka/src/handover.rs`). Kafka ignores that process from then on, and a placeholder takes its part.
The hung broker's own keeper is not asked, since a disk that hangs would hold it too. That order names no epoch, so it relies on [a late one being harmless](late-order-unregisters-a-broker.md).

## Test

`an_usher_that_undoes_every_election_gives_way_to_a_placeholder`, which fails with the order taken out, and `an_usher_is_unregistered_only_after_many_attempts_and_a_long_time_with_one_process`. Neither runs Kafka.
In the staged scene another broker led after 53 s, the hung one returned once it was let go, and all four logs were whole.

## Cost

A last leader that is only slow to load, and undoes that many attempts, loads its logs again. A slow election leaves the partition without a leader for at least half a minute first.
