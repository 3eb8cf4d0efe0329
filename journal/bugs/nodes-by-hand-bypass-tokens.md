# Nodes that are started by hand on loopback admit any account, though the gateways have tokens

## How it showed

`nodes_by_hand_bypass_tokens` starts each role from settings that have tokens and no `[security]`. A second gateway, with neither tokens nor a key, was let in by the worker and exported the edges.

## Cause

Tokens guard only the gateways. A node refuses to listen without mutual TLS beyond loopback, but not on it.

## Fix

`up` [makes keys for its nodes](worker-port-bypasses-tokens.md), but nodes that are started one by one share no folder to keep those in. So a gateway, worker or coordinator whose settings have tokens
refuses to start without mutual TLS. A worker that knows nothing of the tokens is covered too, since a gateway that has TLS speaks to no node without.

A Kafka that the nodes reach with neither SASL nor a certificate of their own is the same way round the tokens, and is refused likewise, also by `up`. `insecure` turns both refusals into warnings.

## Test

`security::tokens_need_every_other_way_in_closed_or_insistence`, in `operations`, failed before the fix. The script exited 0 afterwards, and so did its control, which follows the advice.

Two tests had tokens without mutual TLS. The gateway of `beyond_loopback_metrics_need_a_token_which_can_read_nothing_else` now has both, and the stranger in
`with_tokens_the_nodes_admit_no_stranger_and_a_worker_can_still_be_added` leaves the tokens out of its settings, so that it still gets as far as being turned away.

## Cost

Such settings used to start, and now need keys, a login or `insecure`.
