# A feed that had resumed in a lull passed over new calls at reused offsets

## How it showed

An independent tester (a model) found it, reading the feeds' code. A partition lost 10 records and took 30 new ones. The feed applied 20, and never stopped.

## Cause

The library notices a lost end by the leader's epoch of the last record that it delivered, and after a resumption it has none.

## Fix

A partition's first record after any resumption is applied only once the last record that was read has been found unchanged.

## Test

`a_lost_end_stops_a_feed_and_its_remedy_counts_every_partition_once`.

## Cost

One probe and one listing for each partition after a start or a rebalance.
