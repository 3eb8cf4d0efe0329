# A gateway on an old copy of the logs acknowledged writes that were never applied

## How it showed

`gateway_on_a_copy_of_the_log_loses_writes`: none of 20 acknowledged flags reached the graph, and that gateway said `running`.

## Cause

A copy has every name and identity that the original has, and nothing checked that two nodes had the same log.

## Fix

A gateway logs a unique greeting, and appends nothing until the active coordinator or a leader has found it in its own control log (`reader/vouched_log.rs`). They answer only once they know their own log to be sound.
The gateway then asks every two seconds how far they have got, and stops if its log lacks that. It reports `cut_off` meanwhile.

A gateway that is left running while the rest of the cluster is stopped, copied and started at other addresses hears from nobody, which is also how an outage looks. It goes on taking writes, so a cold copy must begin by stopping every node.

## Test

`a_gateway_on_a_copy_of_the_logs_acknowledges_nothing`, in the simulator.

## Cost

A gateway that starts while no coordinator and no leader answers takes no write until one does. Each start adds a control record, and requests and responses have new versions.
