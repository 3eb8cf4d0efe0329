# A caller with no token delayed the probes of health

## How it showed

In `outsider_delays_health_probes` they took seconds for everyone at the caller's address, which behind a load balancer is the balancer's. The script exits 0 since
7669cd4.

## Cause

Requests without a token waited in one queue for each address.

## Fix

`/healthz` and `/readyz` are answered before that queue (`budget/meter.rs`).

## Test

`admission::probes_do_not_queue_behind_the_strangers_at_their_address` requires that probes overtake 500 strangers. It was seen to fail with probes in the queue.

## Cost

Probes are bounded only by the budget of connections.
