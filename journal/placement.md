# Placement

Single-vertex moves stall. On the real cluster (1M subscribers, 16 workers) xDGP's rule stopped at 3.1 times KaMinPar's cut and
Spinner's at 2.8. An earlier simulation had shown that moving worker-local groups comes within 3%, but it clustered everything
afresh in every round, followed a fixed schedule, and ended at 1.9 times on a sparse graph. This is how it became a policy that
can run between supersteps. [The runs on real clusters](placement-runs.md) are listed separately.

The figures here are from `examples/replay.rs` and its drafts, one run each, as a ratio to KaMinPar, with moves a vertex in
brackets. Two seeds of one setting differed by 0.02, so smaller differences mean nothing. The graphs are `tidewater simulate`'s,
of 200,000 subscribers on 64 workers unless it says otherwise. *Draft* marks 300,000 from a throwaway generator of the same model.
The variants that lost were changes of a line or two, and were not kept. xDGP's and Spinner's rules are still there, as `--placement xdgp`
and `spinner`.

## Why the sparse graph failed

The simulation asked every move to gain more than one edge. With three contacts a subscriber, nearly every boundary *is* one edge.
Putting that margin back reproduces the failure, and hardly touches a dense graph (draft):

| | Sparse, 16 | Sparse, 64 | Enron, 16 | Dense, 16 | Dense, 64 |
|---|---|---|---|---|---|
| No margin | 1.04 | 1.05 | 1.01 | 1.01 (3.28) | 1.06 (3.30) |
| Margin of 1 | 1.67 | 3.01 | 1.11 | 1.01 (3.05) | 1.07 (3.03) |
| No margin, fare 0.02 instead of 0.005 | 1.26 | 1.22 | 1.03 | 1.05 (2.78) | 1.08 (2.90) |

The margin does save moves. So building has it while the cut falls briskly, and then drops it: with it in
the first ten passes, 3.33 moves became 3.00 at the same cut.

## Which groups

- **Size mattered most.** With groups of at most a tenth of a worker, 64 workers stuck at 1.07 (draft). I guessed at prices,
  slack and patience: a doubled price gave 1.06, 30% of slack 1.06, and a slower squeeze 1.06. Groups of a quarter gave 0.98,
  presumably because a town of a fifth of a worker can then leave whole, and make room for more of a large one. Later a
  quarter gave 1.03 to 1.05, 0.35 gave 1.02 and a half 1.00. At 1M subscribers 0.9 was no better.
- **The best level for each subtree, against one level a pass:** 1.00 against 1.07 on 4 workers, 1.01 against 1.06 on 16, and
  the same on 64 (draft). It costs nothing extra, as the levels are made anyway.
- **Trimming** the members who would rather stay, just before a group leaves, gave 0.98 to 1.08 over five graphs, and leaving it
  out 0.99 to 1.07. Removed.
- **Planning for room that might come free** (a tenth of the mean): 1.03 against 1.00. Removed.

## Fewer moves

The first version at 1M on 64 workers took 3.7 moves a vertex. At 200,000, four in five were in the first ten passes.

- **One direction a round** between two workers: moves undone fell from 10% to 5% on the dense graph, and from
  14% to 5% on the sparse one, against no damping at all (draft, 16 workers).
- **Moves for price alone only from nearly full workers:** 3.40 to 3.19. None larger than the sender's surplus: 3.33 to 3.12.
  That limit left one new worker among 25 half empty, as nobody had a whole town to spare, so it is lifted while one is vacant.
- **A fare that falls with the square of the cut** looked best at 200,000 (2.67 moves, but 1.02). At 1M it gave 3.25 against
  3.33, in 66 passes against 40. Not kept. A fare that falls with the pass number gained nothing.
- With weak prices one run emptied a worker altogether. Hence the steep discount below 0.8 of the mean.

## What a move repays

Moving cost about 420 bytes a vertex with `fraud`, or 27 for each unit of load, and 740 with `pagerank`. Under `fraud` an uncut
edge saves about 550 bytes while the graph is replaced once; under `pagerank`, about 140 in each superstep.

So upkeep, which asks for three edges plus 0.1 for each unit of load, is repaid within about a sixth of a replacement. Building as
a whole is repaid in half a replacement, or three supersteps of `pagerank`. Its *last* moves, at a fare of 0.005, need ten
replacements under `fraud`. They are there for sparse graphs and for `pagerank`; the fare does not yet know which programs run.

Upkeep's margin, after every edge was replaced at 1M subscribers:

| Margin | Cut on 600 workers | Moves an update | Undone | Cut on 64 | Moves an update | Undone |
|---|---|---|---|---|---|---|
| 2 | 1.10 | 0.0069 | 0.4% | 0.232 | 0.0029 | 1.3% |
| **3** (`de5e471`) | 1.12 | 0.0048 | 0.3% | 0.236 | 0.0024 | 1.4% |

I expected a wider margin to bring the undone moves under 1%, and it did not. All 504 of them on 64 workers turned out to reverse
*building's* last, narrow moves. Of upkeep's own moves, none was undone within ten rounds, on 16 workers or 64. The replay now
counts only those.

## What sets the slowest worker's time

On 64 real workers in churn, busy time fitted 0.82 of a worker's relative load plus 0.18 of its relative mirrors: a mirror costs
about two units of load. Mirrors reached 1.76 of the mean, on workers with about twice the usual cut edges.
Counting mirrors beyond 1.2 of the mean as load (`bafbab8`) took the modelled worst time from 1.27 to 1.13 on 64 workers and from 1.36 to 1.22
on 120, at the same cut. On real clusters, with other seeds, the busiest worker other than worker 0 went from 1.25 to 1.15 and 1.19.

Worker 0 also sequences the updates, and was the busiest of all, at 1.2 to 1.6 of the mean. Allowing for that
[gains nothing](building.md#the-leads-extra-work-is-not-worth-balancing).

## Deciding in instalments

A pass is an `async` function that charges a meter for the ties it reads, and is polled once a round. With 8M of load on each of
two workers, a round's deciding took 32 ms of CPU at the median and 90 ms at worst, and had at most 87 MB allocated, which is
23 bytes an edge, given back after each pass. In a profile of real workers' first passes, shipping took several times longer than deciding.

A new epoch on a placement that churn had worn for a whole replacement made one survey and no moves, on 16, 64 and 120 workers.
At 1M, going from 16 workers to 20 took 14 passes and 0.40 moves a vertex, where 0.2 is the least possible; 64 to 80 took 0.58.
