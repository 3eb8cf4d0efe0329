# Following drift, and building under a stream

Two complaints led here. On a call graph in which many people move, the cut ended at 1.31 times KaMinPar's. And at 40M subscribers
under the full stream, the cut was still 45% after 13 minutes. The first is mended. The second is only eased, and this says why.

## Drift

The simulated communities had never changed, so `tidewater simulate` gained `--districts`, `--mergers` and `--growth`, beside `--movers`
and `--relocation`. `benchmarks/placement/drift.py` replays each through the policy. The figures are the cut over KaMinPar's on the
final graph, once the policy is at rest, from one run each. They are counts, so the very busy machine did not affect them.

**The cause.** When the cut had changed by 8%, one pass estimated what building would gain, and building followed only if that was a
tenth of the cut. But the estimate is nearly blind to drift. With merged towns it found 2%, the same as on a still graph, when the cut was
1.16 times KaMinPar's. A town cannot move into 4% of slack until others have made way, and a household follows only once its neighbours
have gone, so most of the gain takes several passes to appear. Each estimate also became the new reference, so the loss grew without limit.

100,000 subscribers on 16 workers, seed 1, with every edge replaced once. The last column has moves a vertex, before and after:

| | Before | Refine at a rise of 8% | The same, partitioning first | At 10% | At 12% | **At 10% either way** | Moves |
|---|---|---|---|---|---|---|---|
| Still | 1.02 | 1.02 | 1.02 | 1.02 | 1.02 | 1.02 | 0.03, 0.03 |
| 40% move | 1.22 | 1.05 | 1.05 | 0.98 | 1.04 | 0.98 | 0.24, 0.90 |
| All move | 1.00 | 0.95 | 0.95 | 0.98 | 1.06 | 0.98 | 2.27, 2.81 |
| 30% relocate at once | 1.08 | 0.99 | 1.02 | 1.06 | 1.04 | 1.02 | 0.28, 0.58 |
| 40% of districts move | 1.27 | 1.02 | 0.97 | 1.01 | 0.98 | 1.01 | 0.03, 0.82 |
| 80% of towns merge or split | 1.16 | 1.03 | 1.00 | 1.05 | 1.04 | 1.04 | 0.03, 0.33 |
| A region triples | 1.40 | 1.08 | 1.08 | 1.01 | 1.13 | 1.02 | 0.16, 0.77 |
| A mixture | 1.27 | 0.98 | 1.01 | 1.01 | 0.97 | 1.03 | 0.17, 0.87 |
| Sparse, 40% move | 0.92 | 0.92 | 0.91 | 0.91 | 0.91 | 0.92 | 4.79, 4.98 |

(The two columns for 8% acted on a fall too, after an estimate that only had to be above zero.)

Seed 2 on 48 workers, with 60% of the edges replaced, told the options apart. So did the moment at which a stream happens to end, since
the cut rises and falls like a saw's teeth.

| | Still | Move | All | Relocate | Districts | Mergers | Growth | Mixture | Sparse |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1.11 | 1.25 | 0.97 | 1.19 | 1.18 | 1.13 | 1.24 | 1.19 | 0.93 |
| A rise of 12% | 1.11 | 1.14 | 0.96 | 1.27 | 1.12 | 1.13 | 1.24 | 1.09 | 0.93 |
| A rise of 10% | 1.11 | 1.03 | 1.00 | 1.24 | 1.05 | 1.13 | 1.06 | 1.01 | 0.93 |
| **10% either way** | 1.11 | 1.02 | 0.99 | 1.08 | 1.06 | 1.03 | 1.03 | 1.01 | 0.93 |

After choosing, I ran a new seed, with 150,000 subscribers on 8 workers and three quarters of the edges replaced. **Growth missed 1.10:**

| | Still | Move | All | Relocate | Districts | Mergers | Growth | Mixture | Sparse |
|---|---|---|---|---|---|---|---|---|---|
| Before | 1.07 | 1.14 | 1.07 | 1.03 | 1.22 | 1.20 | 1.25 | 1.29 | 1.05 |
| After | 1.07 | 1.00 | 0.96 | 1.02 | 1.01 | 1.07 | **1.11** | 1.01 | 0.93 |

- **Watching only for a rise** failed on a relocation. Refining ran in the middle of it, and the cut then fell to a level that was still
  far too high. A fall also shows that the graph is no longer the one that was built for.
- **A better estimate** was my first guess. With 14% of slack it found 3 to 8% under mergers, but 5 to 12% on still graphs, where it
  counts what the slack alone would buy. Counting only gains of over three edges gave 2 to 7% against 4 to 11%. Neither tells the two apart.
- **Partitioning first** was no better than refining alone.

So a change of a tenth, either way, now leads straight to refining and tightening. That costs 0.3 to 0.8 moves a vertex, and cannot
recur until the cut has changed by a tenth again. A graph that stops changing stops all moves.

**The price.** Ordinary churn also wears a placement, since building fits the edges of the moment: by 4% with 6,000 vertices a worker
here, and by 10% with 3,000 or 1,500. Where that reaches a tenth, a still graph is now refined too. At a threshold of 8%, over four replacements on
32 workers, that took 0.84 moves a vertex instead of 0.17, for a cut of 0.254 instead of 0.260. At 1M subscribers one replacement raised the cut
by 2% on 16 workers and 9% on 64, and nothing was refined. On 600 workers it has risen by 15%, so expect a lower cut and more moves there.
The threshold is therefore a compromise, and no guarantee: just before refining the cut is 1.10 times what building left, which may itself be
above KaMinPar's. A graph that grows by a quarter is also still given an estimate, and a new reference, as is a new epoch.

**Three more seeds,** with every edge replaced once and the policy unchanged. Growth passed each time, and the mixture missed once:

| Subscribers, workers, seed | Still | Move | All | Relocate | Districts | Mergers | Growth | Mixture | Sparse |
|---|---|---|---|---|---|---|---|---|---|
| 150,000, 8, 8404 | 1.08 | 1.098 | 0.97 | 1.07 | 1.07 | 1.05 | 1.06 | 1.01 | 0.92 |
| 200,000, 16, 8505 | 1.04 | 0.98 | 0.90 | 1.05 | 1.00 | 1.097 | 1.02 | 1.00 | 1.05 |
| 150,000, 32, 8606 | 1.09 | 1.01 | 0.96 | 1.05 | 1.07 | 1.07 | 1.01 | **1.106** | 0.92 |

The misses belong to no kind of drift, which fits a stream that ends just before refining is due. A lower threshold would cost still graphs five times the moves, as above, so it stays.

## Building under a stream

A migration step had its least size, 12,800 units of load a worker, whenever supersteps took under half a second. So the longer they took, the less
of the time placement had. Now the leader times the steps, and sizes them to take as long as the superstep before, up to 200 ms.

I ran 40M subscribers from hash on 42 workers, on six virtual machines of 8 cores with a tunnelled network, at 200,000 updates a second
for 480 s (seed 1601; the checksum and a sample of answers were verified). It is one run, with a build that logged every step, and I changed the
setting while it ran. So the rows are from different moments of the first two passes:

| Step | Effort | Moves a second | Each second's worst freshness, median |
|---|---|---|---|
| The least, as before | 0.1 | 95,000 | 0.6 to 0.8 s, at a cut of 70% |
| **Up to 200 ms** | about 0.25 | 135,000 | 1.0 to 1.2 s at 90% to 72%; 0.7 to 0.9 s at 62% to 51% |
| Up to 450 ms | about 0.55 | 195,000 | 1.6 s, at 83% |
| With no updates, afterwards | 8 | about 400,000 | |

After 480 s the cut was **51%**, and the freshness p99 of the whole run was **2.1 s**. The aim was 1.15 times the settled cut, of 16.6%, within
one second, so both are missed. I have no figure for freshness with the final limit on effort.

- **I expected pacing to be the whole cause, and it is the smaller part.** It took 118M moves, or 2.9 a vertex, to reach 20%. That is five minutes'
  work on these machines with no updates at all, and a quarter of an hour at the rate that freshness allows. No share of the time can meet the aim.
  It needs about one move a vertex, and so a plan for the whole graph before anything is sent.
- **The workers mostly wait.** They were 37% busy, since every exchange waits for the slowest of 42. The profile was flat, and choosing the offers was
  about a twentieth of the computing thread's time.
- **Steering by the last step overshoots.** A step that plans costs a fraction of one that moves vertices. Effort was allowed up to 1.5, rose to
  about 1 during planning, and the next steps took 0.7 to 1 s. It is now held to 0.4 under a stream.
- **Compaction stalled every worker twice,** for 2.7 and 1.9 s, in adopting the copy and publishing after it. Those were the worst seconds of the run, and
  pacing cannot help them.
