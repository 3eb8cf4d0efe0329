# A stranger's TLS handshakes are charged to nobody

## How it showed

The documents admitted it. In `handshakes_have_no_budget`, a caller with no token repeats the first message of a handshake. Four of its processes had 2,322 answered each second, which took 1.3 of the gateway's cores. The 2,000 requests that its budget allows took 0.33.

## Cause

Budgets are charged for requests, and a handshake comes before the first.

## What was tried

Nothing was built. Only the address is known by then. Behind a load balancer all callers have one, so a rate for each address would let the stranger hold up everybody's new connections, and the probes of health,
far more cheaply than it can now. The load balancer can tell them apart.

## Test

The script exits 1.

## Cost

None.
