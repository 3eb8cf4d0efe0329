# A keeper's order that arrived late gave a partition to a replica that was behind

## How it showed

It was found by reading. The test below then recorded what the keepers order while a partition has no leader, and delivered it again in a later vacancy, as a paused keeper or a slow network would.
The one replica that was alive lacked acknowledged records. It was elected, and the three that had them cut their logs to match.

## Cause

A keeper that had [shown itself fit](one-brokers-disk-erases-the-others.md) put itself first in the partition's list, and forced an election. Kafka's forced election names neither a broker nor an epoch,
so no check before it can help. A late change of the list could also name a lost broker again, just before `--replaces` unregistered it.

## Fix

No keeper forces an election or reorders a list any more (`crates/io/kafka/src/handover.rs`). A partition with no leader always has an absent broker that Kafka would elect by itself, the *usher*. The keeper sends a heartbeat in
its name, so that it leads, declares itself in sync in that leader's name, and has it fenced again. Kafka refuses the second step unless the partition's two epochs and both brokers' epochs are those that the keeper saw.
The other steps, however late, elect only a broker that Kafka would have elected had it woken. This also closes the case in which the keeper's own broker was fenced just before the election, and the next in the list was taken.

That needed four more rules.

- An usher that shut down in good order, or is not registered, or that could have records acknowledged alone if it woke, is first registered anew, with no address. A process that such a placeholder displaces is started again by its keeper, since Kafka registers only once.
- An usher becomes the last leader. So a broker that is eligible, and has not shown itself fit, gives up its eligibility and looks again before Kafka starts.
- An usher leads all of its partitions for that moment, which raises their epochs. A broker's fitness therefore lasts until a leader has a follower in sync, or could have had a record acknowledged, or until [its own log changes](fitness-outlives-a-discarded-log.md).
- Kafka can wait for an eligible broker from which the partition has been moved away. That one is made to give up its eligibility.

## Test

`disks::late_orders_and_a_lost_replacement_erase_nothing` in `faults`, which failed before the fix with "record 501 was lost". `lost_broker_leaves_no_leader`, whose brokers shut down in good order, still exits 0.
A displaced process, a topic with `min.insync.replicas=1`, and an eligible broker from which a partition had been moved were each tried by hand, and have no test.

## Cost

An election takes three orders and a read where it took two orders. A running broker reads a log again if that partition's usher served another and not it. Clients may be told for a moment of a leader that does not answer.
Keepers now depend on three of the requests that brokers send to controllers, and on more fields of the controllers' records.
