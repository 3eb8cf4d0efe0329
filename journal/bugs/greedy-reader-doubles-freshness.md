# One reader can more than double everyone's delay

**Found in** the project's own records. **It is open.**

**Cause.** A token's budgets are fixed, and on a small machine they are most of it: its reads alone may take a core of each gateway, at full priority.

**What was mended.** [Steps of long queries](abandoned-query-goes-on.md) and [long or refused rules](long-rule-holds-up-all-alerts.md) took time that no budget counted.

**The attempt that failed.** The threads for inquiries and the workers' background threads were moved from a low priority to the idle class, on running processes. These are alternating runs on four cores of an overloaded machine, with the load of
[the script](../../testing/open-bugs/greedy_reader_doubles_freshness.py). The reader shared those cores.

| Freshness p50 / p99, ms | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| No greedy reader | 32 / 82 | 32 / 186 | 32 / 137 |
| `--greedy all` | 82 / 307 | 85 / 201 | 71 / 170 |
| The same, in the idle class | 77 / 240 | 83 / 222 | 75 / 216 |

That gains nothing, and could starve checkpoints. A rate that falls while cores are short [gained nothing either](../screening.md#what-did-not-work-or-was-not-tried). Where cores are short, lower `token_request_rate`.

**A third look.** It is not the reader's own use of the cores. The cluster had four cores to itself, and the reader four others. Each figure is of one run of the script's load, with a release build, on a machine that was busy elsewhere.

| | Freshness p50 / p99, ms | Other reads' p99, ms | Supersteps a second |
|---|---|--:|--:|
| No greedy reader | 23 / 46 | 5 | 70 |
| `--greedy all` | 69 / 140 | 32 | 27 |
| With `token_request_rate = 4000` | 48 / 123 | 15 | 33 |
| With the gateways' niceness at 10 | 45 / 95 | 44 | 51 |
| With both | 31 / 81 | 33 | 64 |

So the gateways take cores that the workers' barriers wait for. Only both changes together come well under twice the delay, and neither was made a default. A gateway of low priority would answer screenings late whenever a large import keeps the workers busy. With `--greedy reads` it already left 7 of 4,000 other reads unanswered. A lower rate would slow honest clients.
What is left to try is to serve only a token that uses most of its rate on threads of low priority, connections and all. Until then, give gateways cores of their own.
