# `--give-up-after` failed on a topic of many partitions

## How it showed

An independent tester (a model) found it, reading the feeds' code. With 24 partitions the feed stopped after a million calls, and advised the option that it had.

## Cause

The limit was held against each partition, but a token has a million gaps in all.

## Fix

When the cluster refuses for want of gaps, the limit is held against the whole topic, and the partitions with the most letters give them up.

## Test

`feeds::remedies`, in the scene `for_junk_that_uses_up_the_gaps_before_any_partition_has_reached_its_limit`.

## Cost

The budget is reached for a moment, in which another writer with that token may be refused too.
