# Nodes that are started by hand on loopback admit any account, though the gateways have tokens

## How it showed

`nodes_by_hand_bypass_tokens` starts each role from settings that have tokens and no `[security]`. A second gateway, with neither tokens nor a key, was let in by the worker and exported the edges.

## Cause

Tokens guard only the gateways. A node refuses to listen without mutual TLS beyond loopback, but not on it.

## What was tried

`up` [makes keys for its nodes](worker-port-bypasses-tokens.md). Nodes that are started one by one share no folder to keep those in, and a worker need not know that the gateways have
tokens. A gateway that refused tokens without `[security]` would force the choice. That was not built.

To avoid it, give every node the `[security]` that `tidewater certificates` prints.

## Test

The script exits 1, and its control 0.

## Cost

None.
