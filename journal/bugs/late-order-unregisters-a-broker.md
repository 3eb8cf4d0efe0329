# A late order unregistered a broker that had returned, and it stayed out

## How it showed

It was found by reading. By hand, that order was then sent for a running broker. The broker dropped out of every partition and did not return, and its keeper said nothing.

## Cause

Kafka's order to unregister names a broker and no epoch, so nothing can keep a late one from taking effect. A process registers only once. The other keepers also took an unregistered broker for one whose disk was lost,
and so would not have waited for its word in an election.

## Fix

A keeper whose process has been unregistered starts another, so the order costs what a crash of that broker would. It does not if the broker has been declared lost and holds no replica, which is how a replacement ends
(`crates/io/kafka/src/keeper/broker.rs`). Only that declaration now makes an absent broker count as lost, and an election unregisters its placeholder only if the broker has been declared so.

## Test

`a_process_that_is_unregistered_starts_again_unless_it_has_been_replaced` and `a_replica_counts_as_lost_when_it_is_declared_so_and_not_when_it_is_unregistered`, which both fail with the fix undone.
By hand, the broker was back in sync after six seconds.

## Cost

To unregister a broker with Kafka's own tool no longer keeps it out while its keeper runs, or tells the others to do without it. `--replaces` does both.
