# With tokens on, any account on the machine could read the graph from a worker's port

## How it showed

`worker_port_bypasses_tokens` exports the edges from a worker of a cluster that has HTTPS and tokens. The requests' format has changed since it was written, so before the fix it
got as far as the worker's complaint about the version. The stranger had passed the handshake.

## Cause

Tokens guard only the gateways, and without `[security]` the nodes' handshake asks only for the cluster's name.

## Fix

With tokens and no `[security]`, `up` makes an authority and a node's key in its folder, for its own user alone, and every node uses mutual TLS. The keys are kept between starts.
Nodes that are started by hand on loopback [insist on being given `[security]`](nodes-by-hand-bypass-tokens.md).

## Test

`secured_up::with_tokens_the_nodes_admit_no_stranger_and_a_worker_can_still_be_added`, in `operations`, failed before the fix.

## Cost

Such a cluster now encrypts all traffic between its nodes. That was not measured.
