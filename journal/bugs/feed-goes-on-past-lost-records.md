# A feed only logged a dead letter that Kafka refused, and records that Kafka had deleted

## How it showed

Both were found by reading 15e7778, where the ids were then closed. Both are mended since 7669cd4.

## Cause

The feed preferred going on to keeping every call.

## Fix

A letter's id is never closed unless the operator gives letters up. A letter that is refused is replaced by [a pointer](one-record-stops-a-feed.md), and if that is refused too the feed stops with status 78.
It also stops if Kafka has deleted records that the cluster lacks, and prints the command that accepts the loss.

## Test

`feeds::stops::a_feed_stops_rather_than_drop_a_call`, in `on_a_letter_that_kafka_will_not_take` and `on_records_that_kafka_has_deleted`. With either check taken out, the feed did not stop and the scene failed.

## Cost

A feed stops until an operator has acted.
