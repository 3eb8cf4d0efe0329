# One worker's fast clock stopped all supersteps on Kafka

## How it showed

`one_fast_clock_stops_supersteps_on_kafka`: a leader whose clock was two hours ahead had each declaration refused with `InvalidTimestamp`, for ever.

## Cause

Records bore their writer's time, and Kafka 4 refuses one that is over an hour ahead. The leader was never found sick, since [its check only read](node-that-cannot-append-is-kept.md).

## Fix

Topics are made with `message.timestamp.type=LogAppendTime`. On a topic that lacks it, such a leader cannot append, and is replaced for that.

A fixed timestamp on every record was not tried: Kafka ages a producer's state by its records' timestamps, and that state is what keeps a retry from being logged twice.

## Test

`takes_records_from_a_fast_clock`, within `conforms_and_refuses_what_it_cannot_trust`, on a real Kafka. It fails with `CreateTime`. The script exits 0.

## Cost

None.
