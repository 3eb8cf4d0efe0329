# Why the audits missed so much

`1638789` had passed two independent audits, 100,000 simulated storms and an hour's soak. It was then shown to have 35 defects, of which four lost
data and several stopped the cluster for good. None was a rare interleaving. Each could be reproduced in a minute or two, once someone thought of it.

## What the tests had in common

| They assumed | So they could not see | What covers it now |
|---|---|---|
| A node is either well or gone | A worker that is slow, cut off from the store, or writing to another store | Such faults are drawn in storms: [sick-workers](sick-workers.md), [shared-store](shared-store.md) |
| Every fault heals, and only then must the cluster recover | Anything that stalls for as long as its cause lasts. Every storm ended by mending its own faults, so "stops for good" passed as "pauses" | Scenarios that hold one fault in force and say what must happen meanwhile |
| Clocks tick alike and tell the truth | One wrong clock emptying the graph. No promise rested on a clock, so none was tested, but the window did | One clock is wrong in storms: [time](time.md) |
| An hour is long | Ids, weights and the trim clock, which go wrong over days | A simulated year |
| Clients are honest, and share one token | Greedy readers, one writer using up another's ids, revocation, browsers | [budgets](budgets.md), [sources](sources.md), [access](access.md) |
| Numbers are random | Numbers chosen to collide | [keyed-tables](keyed-tables.md) |
| The specification is right | Weights that grew with the cluster's age. The engine, the reference and both audits agreed, because all four followed the same wrong rule | [window](window.md). Only asking what a user would expect finds this kind |
| Only answers can be wrong | A status that looked well during a recovery | [health](health.md) |

The two audits were independent in their code, and not in their imagination. Both took their list of checks from the five promises, and those
are about safety: a cluster that refuses everything for ever keeps all five. Both took their faults from the same short list of kill, freeze, cut off and wipe.
Some of the defects were even written down, as limits of the simulator or of a promise, and being written down made them look decided.

## What mending them broke

The fixes were made side by side, and each passed its own tests. Together they failed, and it was the older tests that showed it.

- The vote on the store refused every bulk import while the workers were away, and could keep a lone worker out for ever ([shared-store](shared-store.md)).
- A quarantine that doubles punished one worker for restarts that all shared ([sick-workers](sick-workers.md)).
- Closing a source's gaps, and reserving ids by position, each opened a new way to lose updates after a restore ([sources](sources.md)).
- Adding kinds of fault to the storms thinned out the old kinds, since the number of seeds stayed the same. There are now 1,850 where there were 1,000.

So each new mechanism for robustness is also a new way to stop. They were worth adding, but they are the first place to look next time.

## Freshness

`tidewater bench --log kafka --workers 16 --subscribers 2000000 --bulk --settle 15 --rate 200000 --reads 20000 --writers 8 --duration 25 --verify sampled`,
on a 32-core machine that ran nothing else, in turn, with the same seed for each pair. Every run was verified.

| Seed | `1638789`: p50 / p99, ms | Mended (`fedf9ed`) |
|---|---|---|
| 130100 | 88 / 291 | 112 / 232 |
| 130101 | 88 / 193 | 83 / 282 |
| 130102 | 77 / 324 | 84 / 170 |
| 130103 | 88 / 372 | 99 / 194 |

The p99 is no worse, within wide noise. The median is higher in three pairs of four, and the gateways took 3.1 to 3.4 cores where they had taken 2.5 to 2.6.

The same was run twice more at `e26cb5b`, which also places its import, with `--settle 25`. In the first three pairs the machine's host was busy with others'
work, and acknowledgements stalled on both sides. The second three lasted 20 s each.

| Seeds | `1638789`: p99, ms | `e26cb5b` |
|---|---|---|
| 150100 to 150102 | 274, 161, 1,016 | 533, 726, 784 |
| 160100 to 160102 | 171, 155, 345 | 164, 154, 105 |
