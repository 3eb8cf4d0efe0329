# A feed that started while Kafka was down exited

## How it showed

An independent tester (a model) found it, reading the feeds' code. Both kinds of feed ended after 30 s.

## Cause

The question for a topic's partitions was asked only once.

## Fix

It is repeated, as the others are.

## Test

`a_feed_that_starts_while_kafka_is_away_waits_for_it`.

## Cost

A wrong address gives a warning every 30 s, and no exit.
