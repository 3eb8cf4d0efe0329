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
