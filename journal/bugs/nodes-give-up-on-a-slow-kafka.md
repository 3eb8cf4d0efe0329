# Coordinators and gateways gave up on a Kafka that was slow to start

## How it showed

Started beside a Kafka that took more than 30 s to come up, they exited. The partition tests hid that by starting them again. A worker waited, but said nothing.

## Cause

Making and checking the topics had one limit, meant for a person who has mistyped an address. The wait also blocked the thread that listens for a request to stop.

## Fix

A coordinator or gateway waits for as long as it takes, says what for about every ten seconds, and stops at once when it is asked to. A topic that could lose updates is still refused.
A worker says that no coordinator answers it. `restore`, and `up` with somebody else's Kafka, keep the limit, since a person is watching them.

The partition tests no longer start any node again, and fail if one ends while the cluster starts.

## Test

`slow_kafka::every_role_waits_for_kafka_and_says_so`, in `operations`.

## Cost

A node with a wrong address or password for Kafka no longer exits. It keeps printing the reason.
