# A feed whose name ended like a partition used up another feed's ids

## How it showed

With a real Kafka, one feed had claimed the topic `colon`, and a second was given `--source colon:1` for another topic. The first then stopped at every start, saying that all ids of its partition 1 below 7801277816489997613 were used.

## Cause

A feed keeps its topic's id as the lowest open id of `kafka:NAME`. With that name, this is the source of another topic's calls. The feed's own message allowed no colon, but its check did.

## Fix

A feed refuses a name that ends in a colon and a number, with or without a mark's suffix. No other name gives a source of another topic's.

## Test

`no_feed_takes_a_name_whose_source_is_a_partitions_or_a_mark_of_another` failed without the fix. In the run with Kafka, the second feed now refuses to start, and the first applies all its calls.

## Cost

A feed that has run under such a name needs another, with its `:read` marks closed as far as it had read.
