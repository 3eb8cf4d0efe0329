# A partition that was being moved to a lost broker was never whole again

## How it showed

`survives_a_crash_that_wipes_the_last_leader` gave up waiting until Kafka was whole. On a quiet machine it then hung in two runs of twelve. In the one that was examined, every partition had a leader and four replicas in sync,
but Kafka listed a move of one that was both adding and removing the lost broker. So that broker was never unregistered, and the repair never ended.

## Cause

Kafka completes a move only when all the brokers that it adds are in sync, and a later order that only removes one leaves that list as it was.
By the order of the replicas, a keeper had called an election from a list that was a moment old, which asked for the lost broker again just after the supervisor had dropped it.
The same follows if a broker is lost while a partition is being moved to it.

## Fix

A repair asks which brokers a partition is being moved to. If one of them is lost, it cancels that move, and then goes on as before. [The cancel was narrowed later](replacement-is-lost-too.md).

## Test

`replaces_a_broker_that_a_partition_was_being_moved_to`, and the test above, unchanged.

## Cost

A repair asks the controllers one more question at each step. A sound broker that was joining in the same move may copy the log again.
