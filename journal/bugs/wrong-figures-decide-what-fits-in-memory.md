# The wrong figures decided what fits in memory

**Found by** a tester of the core. What is logged must be applied, so the last two stopped all results until memory was added.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `outage_moves_the_window_of_a_cluster_with_room` | While the worker was away, stream time ran ahead of a replay, and 865 of 5,000 calls left the window early | Any refusal for room moved the window while no replica was at work, though only the waiting writes had used the room up | The window moves only if memory is full, or a replica has run out of it |
| `shadow_decides_what_fits_in_memory` | A shadow with fewer programs let in more than the serving replica could hold | The roomiest replica in step decided, shadow or not | A shadow has no say |
| `restarted_gateway_ignores_the_memory_limit` | A gateway that started during a loss took 4.5M inserts for a cluster that was full at 1.1M | Admission saw only summaries that reads may be answered from, and the guard for having none looked at any summary | Admission goes by the last summary that was heard, and the guard asks admission |

**Tests.** The three in `room.rs`, each of which failed before.

**Cost.** None.
