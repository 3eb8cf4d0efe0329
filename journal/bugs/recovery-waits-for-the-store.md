# With a trimmed log, a recovery waits for all of an outage of the store

Admitted in the project's own records, and shown again by a developer (a model). It is open.

## How it shows

A worker loses its disk while the store is down, and the loss takes a new epoch: the leader is lost, say, or `repairs = false`. Writes are acknowledged, and results stand still until the store is back. Then they catch up, and nothing is lost.

## Cause

Once the log is trimmed, the store has the only other copy of that worker's share.

## What was tried

Nothing was built. Where [a repair](../../docs/operating/replicas.md#repairs) is possible it needs no store, and a worker that returns joins by a term, which needs none either. In the remaining cases no node of the replica has the data. Copying it from another replica would be a new protocol, and no help to a lone one.
With `trim_after = "never"` the log stands in for the store.

A returning worker that cannot join by a term also waits, if the present epoch has read from the store. That is meant: a new epoch for its sake would stop all results.

## Test

`open_bug_a_recovery_from_a_trimmed_log_waits_for_all_of_an_outage_of_the_store` is expected to fail.
