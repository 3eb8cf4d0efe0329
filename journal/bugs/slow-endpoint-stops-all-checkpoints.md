# A slow first endpoint stopped all checkpoints

## How it showed

An independent tester (a model) found it, running a cluster on SeaweedFS behind a proxy for each endpoint. While the first of three took 4 s to answer, no checkpoint counted.

## Cause

Every node kept to an endpoint that answered within 5 s. A vote on an object takes three look-ups, and is allowed 10 s.

## Fix

[The endpoints race](frozen-endpoint-fails-the-stores-check.md), and one that lags is asked last.

## Test

`no_call_waits_for_slow_or_frozen_endpoints_while_another_answers` makes every call with every choice of slow or frozen endpoints among four, on a virtual clock.

## Cost

As there.
