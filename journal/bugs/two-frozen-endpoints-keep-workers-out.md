# Two frozen endpoints kept a restarted worker out

## How it showed

An independent tester (a model) found it, running a cluster on SeaweedFS behind a proxy for each endpoint. The worker was on standby after 90 s, while checkpoints were saved through the other four endpoints.

## Cause

Its probe waited 5 s for each frozen endpoint in turn, and is allowed 6 s.

## Fix

[The endpoints race](frozen-endpoint-fails-the-stores-check.md), and one that lags is asked last.

## Test

`no_call_waits_for_slow_or_frozen_endpoints_while_another_answers` makes every call with every choice of slow or frozen endpoints among four, on a virtual clock.

## Cost

As there.
