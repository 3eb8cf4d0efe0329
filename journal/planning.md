# A cheap plan, for imports and under the stream

Planning an import of 301M edges on 42 workers sent 420 GB, or 1,400 bytes an edge, and took two minutes. And building from hash under
the full stream was [still at 51%](drift.md#building-under-a-stream) after eight minutes, because every vertex moved three times. One cheaper
partitioner now serves both. Cuts and bytes here are counts. The machine's load average ran from 20 to 230, so no time is given.

## Where the bytes went

I expected to need a new algorithm, and considered sampling the edges, caching labels so as to send only changes, and giving every
worker a copy of the coarse levels' labels. None was needed, and none was built. Adding up the old messages on paper gave about 450 bytes an edge.
**The other two thirds were the route.** Above 32 workers, or 16 on several machines, an exchange goes through relays in three legs, which saves
frames and triples bytes. That is why the bytes grew with the number of workers.

| Change | Effect |
|---|---|
| The partitioner's exchanges go directly, up to 128 workers | A third of the bytes, but a frame for every pair of workers in each exchange |
| A label travels without its load. Everyone is told the loads of the few clusters that have 1/4,096 of the graph | 4 bytes an arc in a round, not 8 |
| A part travels as one byte | 1 byte, not 8 |
| Homes keep their labels' loads, and hear only of those who join or leave | Nothing for a node that stays |
| Arcs are collected in 8 bytes and kept in 7, not 12 and 10 | Memory |
| A batch has at most 65,536 nodes, not an eighth of them | Messages, and the work between two exchanges, do not grow with the worker |
| Clustering ends when a few nodes only go back and forth | About 1,300 exchanges, not 2,900 |

Beyond 128 workers the route is still the usual one, since a connection between every pair would cost too much memory. Expect three times the bytes there.

## What decided the cut

`crates/engine/placement/examples/plan.rs` runs the partitioner with no engine. On 42 workers, with two sets of homes where there are two figures.
Building by the policy reaches 19.0% on the first graph. The old partitioner cut 19.3% of the second.

| | 1M subscribers | 2M | Bytes an edge |
|---|---|---|---|
| Plain modularity, greedy packing | 22.3 | 17.7 | 140 to 160 |
| With annealing that prices an overload at 0.15 edges for each unit | 23.4, and 8% out of balance | 17.9 | the same |
| At 0.5, and coarsening stopped at ten nodes a part | 22.4, 22.7 | 17.0, 17.7 | 137 to 141 |
| **The same, with a resolution of 3** | **20.3, 20.7** | **17.0, 17.3** | 136 to 153 |
| And refinement that moves on ties | 20.2, 20.7 | 17.1, 17.3 | 137 to 155 |
| Or refinement with 10% of slack, taken back round by round | 21.1, 21.5 | 18.8, 18.9 | 142 to 160 |
| That, with ties, but without annealing | 21.3, 21.6 against 21.0, 21.5 | 19.1, 19.8 against 18.8, 19.0 | |
| Hubs left out of the coarse levels, at a resolution of 4 | 22.2 against 20.1 | 19.8 against 17.3 | about a quarter fewer |

Two guesses were wrong. I thought that hubs glued unrelated towns together, but leaving them out cost two points. And I thought that full parts
were blocking refinement, since slack helps the policy, but five rounds are too few to undo the overload cheaply. Annealing is worth only 1 to 4% of the cut.

A resolution of 3 then failed a test on 4 workers, so it now grows with their number. That uncovered why the cut [had varied from run to run](placed-imports.md#what-is-left).
On the top levels, most nodes chose the same cluster at once by an old figure for its load, found it overfull, and all left again, for 32 rounds. So a request now says
how heavy the cluster may be by the time that it arrives. With 300,000 subscribers, over two to four sets of homes:

| Workers | 4 | 8 | 16 |
|---|---|---|---|
| A resolution of 3 | 14.6 to 14.8 | 17.9 to 18.4 | 18.2 to 19.0 |
| Of 1, or one for every 14 workers | 10.9 to 14.5 | 15.0 to 16.5 | 16.9 to 17.0 |
| **And no rush** | 10.9 to 11.8 | 13.9 to 14.3 | 16.7 to 17.2 |
| And the packer takes over at 256 nodes a part, not 10 | 11.3 to 12.0 | 14.5 to 15.6 | 16.4 to 17.8 |

## Under the stream

The partitioner is a coroutine that stops at each exchange, so the same code runs to its end for an import, or for a slice of each migration step. The workers
read their own edges into it, and the homes then order the moves, since they know both the plan and the present owners. Each stretch of moves has the same mix of
destinations, so no grants are needed to keep the balance. Compaction waits until the last move, or it would run four times as the mirrors vanish.

A plan ignores where vertices are, so nearly all of them move. It is therefore made only when the cut is over half of hash's, and carried out only if it takes away
three tenths of that. The policy's own building could not be deleted: drift, resizes, small graphs and capped migration all need its passes.

With 1M subscribers on 8 workers, a week's window and 5,000 updates a second, the cut went from 87.5% to 12.9% with 0.88 moves a vertex, and the policy then found nothing to build.
The checksum and a sample of answers were verified. Memory rose from 85 bytes an edge to 116 while planning and 161 while moving, and settled at 68.

With 4M on 4 workers at 19,000 a second, which is as much for each worker as 40M on 42, planning took 28 s in steps of 71 ms, and 154 ms at worst. The cut went from 75% to 9% with 0.75 moves a vertex,
also verified. That run says nothing about freshness: the machine's load passed 400, computing a superstep took up to half a minute, and p99 was 72 s.

### At 40M subscribers

There were two runs on 42 workers at 200,000 updates a second. [The benchmarks](runs/benchmarks.md#from-hash-under-the-full-stream) have the second's figures.

**Communities move together.** In no order, the cut fell as the square of the share that had moved, so supersteps stayed dear until the end. Now the partitioner lays each level's clusters
end to end within their parents, and vertices move in that order. With 1.5M subscribers on 8 workers, the cut was 57% after 579,000 moves, where it had been 61% after 636,000.
At first all homes followed one clock through that order. But refinement moves clusters to other parts after they have their places, so some workers were sent too much at once, and the
imbalance reached 1.11. Each home now takes the same share of every part's queue, as it did before, and the worst was 1.048.

**Freshness was lost after the long supersteps.** In the first run (seed 8101, not verified) a superstep took about 300 ms and a step 180. Planning took 156 s, and 190,000 vertices moved in a second,
which would have been in time. But by the leader's log, 8 to 10 of the first 250 seconds' updates were over a second late, where the whole run may have five. I stopped it to save the machines' time.
An update waits for a superstep, a step and another superstep, and under hash placement each 100 ms of waiting makes the next superstep 43 ms longer. So a burst of updates costs three times over.
I replayed the log's timings under other rules:

| Longest step | No step after a superstep of | Seconds for the same work | Seconds of late updates |
|---|---|--:|--:|
| 200 ms | never, as in the run | 231 | 9.7 |
| 140 ms | never | 262 | 4.4 |
| 200 ms | 1.15 times the usual | 247 | 1.7 |
| **170 ms** | **1.15 times the usual** | 261 | 0.9 |
| 140 ms | 1.15 times the usual | 283 | 0.6 |

Leaving out a tenth of the steps does far more than shortening them all. The leader cannot decide it, since it plans a superstep before it knows the length, so the workers vote in the commit.

The second run's p99 was still 1,032 ms. **The replay was too hopeful:** it allowed 50 ms for the log and the read, and the bench saw about three times as many late seconds as the workers' timings
explain. They came just as the moves began, and from second 245 to 322, when supersteps grew from 220 ms to 340 although the cut was falling. I do not know why they grew. My guess was bases, but the log shows only one, which was
on its way for all the 227 s of moving. The run had 145 s to spare, so steps of 140 ms would probably meet both aims, but there was no third run, and I did not change the figure on a guess.
Afterwards, three supersteps of 0.5 to 1.1 s among 2,500 were also left unexplained.

**Memory.** The moves used to ignore `memory_limit`. They take 1.27 times the hashed graph's size at 40M, and up to 1.45 times on small ones, and only the compaction at the end gives that back.
Waiting for room halfway would therefore wait for ever. So a plan is not begun without room for all of it, and one that fills memory after all is dropped, which lets compaction run.

**Later epochs.** A graph without communities was planned again after every failure. Each worker now remembers the cut that its last plan promised, and any one of them can call off a plan that
would not beat the present cut. A flag for "has been planned" would have been wrong, since a failure can take the graph back to a checkpoint from before the moves. A control record would survive
a restart of all workers, but is one more stored format for what is only a hint.

## An import

With a week's window, where an edge has about two rows, in chunks. Memory is the workers' anonymous resident bytes for each edge.

| | Sent while planning, bytes an edge | First cut | Peak while planning |
|---|--:|--:|--:|
| 2M subscribers on 42 workers, before the rush was cured | 179 | 14.8% | 57, as each worker read a whole chunk, and then 30 to 43 |
| 3M on 4 | 153 | 8.6% | 27 |

No building followed either.

## The survey

Every epoch made a pass that moves nothing, to learn whether building would pay. Its copy of the partition took 17 bytes an edge, which was the largest peak of a restart.
It now copies at most 65,536 vertices a worker, in runs of neighbouring slots, and scales up what it finds. A sample cannot see that a whole town is on the wrong worker, but
[neither could the full pass](drift.md#drift). The alternative was to keep the cut in checkpoints and skip the survey when it is unchanged. That changes a stored format, and cannot
tell a settled cut from one that was saved halfway through building.

In a run with 40M subscribers, migration steps of 170 to 320 ms spoiled freshness although the graph was settled. Maintenance was suspected, but the logs
put nearly all of them in the seconds after a recovery, which is the survey. Both now take steps of the least effort, whatever the leader would allow. In replays of five kinds of
drift, that changed neither the cut nor the moves.

## What is left

- A pass that may move vertices still copies its whole partition, for about 15 bytes an edge. So refining after drift, and filling new workers, go beyond 1.25 times the settled memory.
- Each row of an import costs 36 bytes, even if it repeats an edge. An import with more than about two and a half rows an edge sends over 200 bytes an edge. [Since then](full-size-import.md), it is about 26, and nothing for a row that repeats the one before.
