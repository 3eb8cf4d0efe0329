# When a broker's replacement was lost too, a sound replica could be dropped, and a takeover be reported falsely

## How it showed

Both were found by reading. In the test below, the second replacement then said that it had taken over while it had no copy of the updates.

## Cause

[A move that waits for a lost broker is cancelled](move-waits-for-a-lost-broker.md), and that drops every broker that was joining, even one that is in sync and that writes depend on.
And `--replaces` looked only for the broker that it was given. With that one gone from the lists, the broker that it had been replacing was back in its place, and nobody looked for it.

## Fix

A move that adds another broker makes Kafka forget who was joining, and drops nobody, so a repair prefers that. It cancels only if that leaves three in sync, or all that were, and otherwise waits for a spare.

`--replaces` moves the replicas of every broker that has been declared lost, as many at a time as there are spares. It reports the takeover only when it has seen them unregistered and in no list, since Kafka
refuses a late order that names them only from then on. A broker that was declared lost and is started again withdraws that note.

## Test

The unit tests of `repair.rs`, and the last scene of `disks::late_orders_and_a_lost_replacement_erase_nothing` in `faults`.

`replaces_a_broker_that_a_partition_was_being_moved_to` no longer gives Java the address of the frozen broker, which could have taken its connection and never answered.

## Cost

When two brokers are replaced at once, each replacement reports its takeover only when both are done. If no spare is needed, a joiner that writes can do without is still dropped, and copies the log again.
