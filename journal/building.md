# Building quickly, and without stalls

With 670,000 vertices a worker, building took over nine minutes, and renumbering stopped every worker for seconds. All figures
here are from one shared machine whose load average ran from 20 to 280, so CPU time and counts say more than seconds. "Before" is
`88e0563`. The engine's storage and rounds were made faster in the same hours, and have a share in the gains.

## Where the time went

On 8 workers with 500,000 vertices each, a pass took about 50 rounds of planning and 20 to 40 of shipping. A round was a whole superstep of 16
exchanges even with no updates, and on 600 workers an exchange takes tens of milliseconds. A move cost about 45 µs of CPU,
planning included, mostly in cache misses: looking up each neighbour's id, and changing its list of watchers.

| Change | |
|---|---|
| A round is a fraction of the *lull* since the last update, up to eight times its old size for shipping and twenty for planning | `256f7c1` |
| A superstep with no news leaves out the nine exchanges that route and compute | `256f7c1` |
| Departures, arrivals, new places and freed mirrors are prefetched in batches; nobody looks for the neighbours of what moved unless upkeep will read them | `256f7c1` |
| Moves alone are checkpointed when they stop, or after five minutes. Building used to wear out one base after another | `a8d002f` |
| A pass begins without the last tenth of the workers | `1305c84` |
| Renumbering comes when a third of the slots are free, not half | `1305c84` |

10.7M subscribers on 16 workers, each on a core, with no updates (seed 319). Seconds, the workers' CPU seconds, and supersteps:

| | To a cut of about 31% | To about 19% | To the end, at 14% |
|---|---|---|---|
| Before | 126; 1,254; 771 | 200; 1,787; 1,452 | stopped there |
| After | **67**; 797; **48** | **88**; 999; 74 | 139; 1,404; 173. Verified |
| Before, on a busier machine | 179; 1,360; 782 | stopped at 22%, after 230 s | |
| After, beside a test suite that filled the machine | 130; 793; 48 | 161; 1,002; 72 | 216; 1,428; 162 |

That is twice as fast on loopback, where I had aimed at several times. The rounds fell to a sixteenth, which should count for more
where exchanges are slow. The profile that is left is flat: deciding is 30%, arriving 19%,
departing about 13%, and values 13%.
The workers' memory rose from 12.3 to 15.5 GB in the first three passes, before it fell to 7.2.

## How large a round should be

I feared that large rounds would cost quality, as more is decided on stale news. They cost moves. In replay, 1M on 64 workers:

| Load that a worker may send in a round | Cut | Moves a vertex | Rounds |
|---|---|---|---|
| 5% of its own | 0.224 | 3.07 | 577 |
| **10%**, which is the largest round at 670,000 vertices | 0.223 | 3.18 | 331 |
| No limit | 0.220 | 3.34 | 86 |

A round lasts as long as its busiest worker, so larger ones waste more of the others' time. I gave the replay a model of that
(200,000 on 100 workers, scaled up, with 0.3 s of exchanges a round): 5% came to 477 s and 10% to 363; with four times the planning,
10% came to 316 and 20% to 419. Not waiting for the last tenth of the workers took 363 to 310, and 252 rounds to 174, at a cut of
0.287 against 0.285. Not waiting for three tenths gave 144 rounds, but 0.294. Ending the first stage sooner gained nothing.

**While updates flow,** rounds stay small. On 4 workers of 650,000 at 20,000 updates a second, for a minute:

| Least effort | Median round | Moves a vertex made | Freshness p50 / p99, ms |
|---|---|---|---|
| **0.1** | 26 ms | 0.65 | 60 / 171 |
| 0.4 | 70 ms | 0.79 | 139 / 375 |

Rounds already take half of the time, so larger ones buy a fifth more speed with twice the delay. The price is that building under
a stream is still slow at that size: half a minute or more for each early pass. The first update after a long lull can wait
for one large round: two or three seconds.

## Planning: a wrong guess

I expected much from keeping a sketch's inner and outer links apart, from leaving out of the higher levels whatever has nothing to
join, and from tallying without branches (`84e1517`). In replay on 4 workers a pass went from 1.3 s a million vertices to about
1.2, which is near the noise. It is cache misses, and a renumbering helps far more. The change stayed because the code is plainer.

### What it cost, and the cure

That change also raised the moves that are undone among 10,000 pairs on 8 workers, and the test's one seed went from under its limit
of 100 to 102. I loosened the test, which was wrong. The cause was leaving lone vertices out of the higher levels: with them put
back, the mean over 200 seeds fell from 96 to 88. But even then 47 of those seeds broke the limit.

Tracing the moves showed that most of those undone were of a vertex parted from its partner. The partner's worker is full, so the
vertex goes elsewhere for balance alone, and has to come back to meet it. Such a vertex now waits, and the test has its limit again.

| Who waits for a full worker | Undone among pairs: mean, worst | Cut of 200,000 on 64 workers (24 seeds) |
|---|---|---|
| Nobody | 96, 125 | 0.2524 |
| Nobody, but heavier groups win a draw | 95, 119 | |
| Any group that would gain there | 51, 65 | 0.2545, with a third more moves undone |
| **Only a group with no neighbour where it is** | 51, 65 | 0.2517 |

Otherwise it changes little. In replay, before and after, as means over 24 to 60 seeds. Only the last row's differences are beyond chance:

| | Cut | Moves a vertex | Undone | Rounds | CPU seconds |
|---|---|---|---|---|---|
| 200,000 on 16 workers | 0.172, 0.172 | 2.74, 2.76 | 18,700, 18,900 | 55, 56 | 9.6, 9.7 |
| On 64 | 0.253, 0.253 | 3.00, 3.00 | 8,560, 8,590 | 75, 74 | not run in turn |
| Sparse, on 16 | 0.140, 0.140 | 2.77, 2.77 | 16,200, 16,200 | 79, 80 | 5.3, 5.4 |
| Enron, on 16 | 0.366, 0.366 | 1.84, 1.84 | 2,500, 2,530 | 45, 44 | 0.7, 0.7 |
| A grid of 160,000, on 16 | 0.023, 0.023 | 2.83, 2.83 | 11,400, 11,300 | 84, 84 | 4.1, 4.1 |
| 100,000 pairs, on 16 | 0, 0 | 0.536, 0.530 | 134, **172** | 24, 23 | 1.5, 1.4 |

## Renumbering off the superstep's path

Doing only the ordering in the background would have left most of the stall. Instead a whole renumbered copy is made from a pinned
view while placement waits. It follows a list of the changes that it missed, in instalments, and is adopted if its checksums agree.
What still stops a worker is permuting the programs' values. On 6 workers of 670,000, at 20,000 updates a second, for 80 s from a
cut of about 40% (seed 320; not verified):

| | The stall | Freshness p50 / p99 / max, ms |
|---|---|---|
| Before | not logged apart | 65 / 984 / 1,346 |
| After | 0.49 s, where the same cluster took 2.3 s on the spot | 71 / **305** / 810 |
| Hash, for 30 s | | 23 / 69 / 138 |

The copy took 16 s to make, as background work gets a tenth of a busy core, and it is a second partition in memory meanwhile. So
after an import, renumbering is still done on the spot. At first it was in a lull too, which was [a mistake](stalls.md).

Fuzzed frames then found that a garbled letter could countermand a worker's own move and trip an assertion. It now ends the epoch.

## The lead's extra work is not worth balancing

At 1M on 16 workers the lead's computing thread used 1.19 of the others' mean. Three quarters of the excess was sequencing, which
comes *before* a superstep's first exchange, while everyone else waits. Taking vertices from the lead cannot shorten that. I tried
it anyway, by counting a fifth of the mean load against it (2M on 16 workers, 200,000 updates a second, alternately):

| Lead's load | Its busy time over the mean | The busiest other | Supersteps in 15 s | Freshness p50 / p99, ms |
|---|---|---|---|---|
| **1.04, 1.00** | 1.14, 1.12 | 1.02, 1.03 | 1,129, 1,344 | 25 / 110, 22 / 95 |
| 0.81, 0.82 | 1.05, 1.03 | 1.02, 1.02 | 1,189, 1,269 | 24 / 109, 22 / 104 |

The figure looks better and nothing is faster, so that line was not kept.

Hubs need no more than they had: their load counts, and their worker gives up other vertices. On 600 workers that ended at an
imbalance of 1.04. A hub's own *updates* cannot be shared out. While 600,000 subscribers called one number, its worker was busy
for 1.4 of the mean.
