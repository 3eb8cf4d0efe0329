# Programs that run until nothing changes

Every program had a fixed number of rounds. Components, shortest paths and core numbers could each be written in fifteen lines, but too few rounds
was silently wrong, and each spare round cost every slot a value and every superstep an exchange. Triangles could not be written at all.
[docs/algorithms.md](../docs/tasks/algorithms.md) says what came of this, and `crates/engine/src/compute/converging/` and `triangles/` are the code (`8f82c73`).

All figures here are for 1M subscribers, 7.5M edges and eight workers, on a machine with a load average of 80 to 190 on 32 cores. So they are user CPU
in milliseconds, and even that differed by up to a half between two runs of the same thing. Latencies are left out.

## What to keep, so that a deletion can be undone

| Option | For | Against |
|---|---|---|
| A column for each round, as other programs have | It exists | A chain of 3,000 hops needs 3,000 columns |
| One value and a parent, repairing subtrees (KickStarter, RisGraph) | Least memory | Only for programs that choose a minimum, so not for `kcore`; its state depends on history |
| **Each vertex's history: the rounds in which it changed** (as differential dataflow's `iterate` has) | Exact for any `step`, and a pure function of the graph, so recovery, migration and digests need no new rule | Moving everyone one hop nearer rewrites every history, though no component changes |

Only the third was built. I expected memory to be its price, and it is not: under a stream of changes, a cluster that runs `wcc` or `bfs` is within 8% of one that computes nothing. A slot
keeps its first value, its last, and the last's round, in the [packed columns](values.md) that other programs use, and only further changes go to a shared list.

A superstep mends histories in the order of their rounds. Each exchange carries the least round in which any worker has a vertex due, which needed one
aggregate that keeps a minimum. Adding a vertex to the end of a chain of 2,000 sends less than a fiftieth of the frames of computing the chain, and a test holds it to that.

One tempting shortcut fails on paper. A vertex that has read its neighbours' histories could write its whole future at once, and send one message in place of one for each round. But
two neighbours that have been cut off then each derive a later value from the other's stale one, for ever: this is counting to infinity, in rounds. So a
vertex looks ahead only to find the next round in which it is due, and writes only the present one.

## Two things that a program can say to save work

**That a value stands.** A changed neighbour makes a vertex due unless the program says that the change cannot matter. Other programs have [margins](recomputation.md) for
that, but a margin would have to be kept for each round, and most rounds have no entry. So `stands` gets only the vertex's value before and after the round, and the change.
For a minimum, losing a neighbour then matters only in the one round in which the value came, and only if that neighbour offered it. So hubs need no tallies here.

**When a vertex wakes.** With ids as labels, a vertex in an ascending chain goes through as many labels as the chain is long. With hashes it goes through the logarithm, which on a call graph is still
about four. Differential's users hold back the labels that will probably lose, and `waking_round` does the same: each further leading one of a hash wakes 32 rounds earlier. Since
idle rounds are skipped, the 1,856 rounds until the last waking cost nothing. Most vertices then change once.

`wcc` with each taken away, in trials that were not kept (seed 1801, one run each):

| User CPU, ms | 500 changes | 5,000 | 50,000 | Label cut off | Restart | Memory at 50,000, MiB |
|---|---|---|---|---|---|---|
| As it ships | 26 | 40 | 233 | 4,420 | 4,770 | 685 |
| Without `stands` | 47 | 138 | 585 | 5,770 | 5,420 | 678 |
| Without waking | 38 | 92 | 700 | 6,620 | 14,410 | 840 |
| A program that computes nothing | 15 | 32 | 180 | | 2,610 | 701 |

For `kcore` the like trouble is a hub's degree, which is its starting value and changes with every new contact. Any upper bound converges to the same core, so above 64 it is rounded up to a power of two.

## Saying that a program has not converged

Whether the last allowed round changed anything is a count of the histories with an entry in that round, kept as a sum over all workers. It goes into each superstep's stamp.
A header would have been the least change to exports, but is lost as soon as a table is saved, so an export that has not converged has one more column.
Refusing such reads would never mislead either, but would make `bfs:limit=3` useless for asking who is within three calls.

## Triangles

The [counts of common neighbours](common-neighbours.md) ignore directions and leave out any vertex with over 64 neighbours, and lifting either limit would have been paid for by the default program. So `lcc`
has an operator of its own, which keeps one number for each vertex. Of each changed pair, the end with fewer neighbours sends its list, which takes one more exchange to learn the sizes. Choosing by id would save that exchange,
but would have a hub send its whole list for half of its new contacts. A full run finds each triangle from all three sides, and could be made about three times cheaper.

## Against differential dataflow's loops

The aim was half its CPU, in less memory. [`benchmarks/peers`](../benchmarks/peers/README.md) runs `iterate` and a loop laid out by hand, both on 32-bit ranks and with labels held back as above. All results
were equal after every phase. Each cell is against the better variant, and CPU is in milliseconds. The first table is of `8c285ae` [on a quiet machine](../benchmarks/results/one-machine-8c285ae.txt), with seed 61888.

| | All CPU: Tidewater; computing nothing; differential | Share of all CPU | Share of user CPU | Latency, ms: Tidewater; differential | Memory, MiB |
|---|---|---|---|---|---|
| `wcc`, 500 changes | 28; 23; 25 | **1.14** | 0.48 | 36; 3.5 | 626; 863 |
| 5,000 | 52; 45; 151 | 0.34 | 0.21 | 16; 20 | **669**; 616 |
| 50,000 | 333; 263; 715 | 0.47 | 0.38 | 80; 110 | **695**; 656 |
| The giant's label cut off | 8,460; 0; 12,580 | 0.67 | 0.62 | 1,448; 2,073 | 750; 993 |
| And put back | 11,260; 40; 14,460 | 0.78 | 0.74 | 1,899; 2,173 | 810; 1,070 |
| `bfs`, 500 changes | 44; 23; 22 | **2.06** | **1.19** | 34; 2.0 | **628**; 450 |
| 5,000 | 85; 40; 144 | **0.59** | 0.44 | 22; 16 | **650**; 577 |
| 50,000 | 477; 282; 715 | **0.67** | **0.54** | 106; 109 | **675**; 588 |
| The source cut off | 3,010; 0; 5,080 | 0.59 | 0.55 | 551; 808 | 753; 790 |
| And put back | 2,430; 20; 4,180 | 0.58 | 0.52 | 469; 671 | 750; 803 |

The second is of `c53df06` on a busy machine, with seeds 1802 and 1803, and its first three columns are user CPU.

| | Tidewater | Computing nothing | Differential | Share of user CPU | Share of all CPU | Memory, MiB: Tidewater; differential |
|---|---|---|---|---|---|---|
| `wcc`, 500 changes | 18, 26 | 14, 13 | 42, 29 | 0.43, **0.88** | **0.67, 1.29** | **632, 596**; 530, 560 |
| 5,000 | 36, 60 | 39, 37 | 156, 159 | 0.23, 0.37 | 0.32, 0.47 | **654, 625**; 503, 573 |
| 50,000 | 300, 267 | 232, 193 | 1,165, 640 | 0.26, 0.42 | 0.29, 0.50 | **682, 647**; 652, 627 |
| The giant's label cut off | 5,380, 8,130 | | 10,730, 10,020 | 0.50, 0.81 | 0.51, 0.87 | 700, 712; 827, 973 |
| And put back | 7,990, 11,950 | | 12,310, 11,030 | 0.65, 1.08 | 0.72, 1.16 | 760, 776; 858, 906 |
| `bfs`, 500 changes | 26, 25 | 14, 11 | 32, 24 | **0.80, 1.06** | **1.17, 1.37** | **615, 621**; 430, 454 |
| 5,000 | 62, 55 | 31, 32 | 126, 108 | 0.49, **0.51** | **0.62, 0.65** | **626, 651**; 540, 385 |
| 50,000 | 400, 333 | 208, 177 | 648, 503 | **0.62, 0.66** | **0.71, 0.74** | **667, 675**; 553, 456 |
| The source cut off | 2,280, 2,450 | | 3,420, 4,090 | 0.67, 0.60 | 0.71, 0.61 | 739, 736; 663, 620 |
| And put back | 1,910, 2,070 | | 2,820, 3,230 | 0.68, 0.64 | 0.83, 0.76 | 768, 762; 643, 620 |

So the CPU is met only by `wcc`, from 5,000 changes, and the memory is missed. The cause is mostly not the algorithms. Differential does far less work here than for [label propagation](peers.md), while a cluster still
takes updates over HTTP, syncs a log, places vertices, writes checkpoints and keeps two copies of the results. With a program that computes nothing, that is already 0.2 to 0.45 of differential's user CPU, and
about as much memory as it has or more. Loading the graph from nothing takes three times differential's CPU for `wcc` and six times for `bfs`, of which over 70% is there without them too.

A profile of `bfs` at 50,000 changes had about a quarter of its samples in this code, and no function over a tenth. After it I added prefetching where histories are read, and inlined the reading of
neighbours; the noise here is larger than whatever that gained. Not tried: sending a search's values only along the edges' directions, and keeping the weights in a mirror's list, which is now a search for each neighbour.

In the worst case a plain search from scratch, on one thread, takes under 0.4 s where both engines take seconds. I had guessed one second for Tidewater. But each vertex is
read about ten times: its label is taken back, and then a new one floods, each with a step, a telling of neighbours and a check of the following rounds. A full run's computing takes about 2 s, so falling back to one could save half or more for `wcc`. That was not built.

## What went wrong

- The count of unconverged vertices shared its four-letter tag with the count of bytes that an exchange has left to send, so the first program was said not to have converged after a large exchange. The simulator
  found that in 23 of 150 seeds. The outbox checks tags for clashes, but had never been told of that one, and now is.
- The first comparison had even the program that computes nothing at 200 ms for 500 changes. It had taken five seconds without a move for the end of placement, while a plan was being made. It now asks the status.

## What a second reader found

**A crafted chain cost far more than its square.** Reading a history started from its beginning, listing its entries did that for each, and every edit listed and copied them all. So 1,000 numbers
in the order of their hashes took `wcc` 24 s of CPU, against under 0.1 s in ascending order, and 800 with shortcuts took `sssp` as long. Every program of the cluster waited. A history with over 16 changes
now has a list of its own, which is searched by halves and edited in place: the same chain takes 0.5 s. Short histories stay in the shared list, since a list for each would add 24 bytes and an allocation.

The square in memory remains, and a chain of 6,000 stopped two workers of 128 MiB in every epoch, with the fraud score. A cap on the changes of one vertex was considered, but it would also refuse
a deep `sssp` that fits easily. Instead the long lists together may take 15% of `memory_limit`, and past that the program is switched off. A fraudster can thus stop `wcc`, but not the score.

**Alerts took a missing number for the source.** A number that is not in the graph has a row of zero bytes, which for `bfs` read as depth 0. So one that left was told as having come to depth 0, and a new one at depth 1 was
not told at all. The simulator shared the assumption. An optional column is now packed plus one, so zero bytes mean absent, and neither the table nor the digest needs a special case.

## The default program's path

A cluster without these programs makes none of their state, proposes no least round, and so sends the same frames. The simulator's digest covers when every task runs, and so every frame between workers.
For 60 seeds each of `calm`, `calm-suspicion` and `hubs`, it is the same at `8f82c73` as at `dc3375e`, before this work. A worker's answer to a gateway has gained one byte.

Three bugs were planted, and `calm-converging` caught each from its first seed: an edit that puts only the next round in doubt (39 of 100 seeds), a vanished vertex that keeps its program from converging (49), and a
triangle that is credited from two sides (91).

## Still weak

- A long path costs an exchange for each hop that changes. A worker cannot run ahead by itself, for the same reason that a vertex cannot.
- The logarithm for `wcc` holds only for numbers that nobody chose. A chain in the order of its hashes still has the square of its length in entries. A secret hash would prevent that, but
  labels must be the same on every replica and in `tidewater run`.
- `kcore` costs 40 to 60 µs of user CPU for each change in a batch of 50,000, and 200 to 360 µs in one of 500.
- The shared list of changes is swept in one go whenever it has doubled, which reads every slot. That was not measured on large workers.
- Gateways charge a write the same whichever programs run. Workers check their memory before each slice and each inbox, and `wcc`'s full run peaked at about 90 bytes a vertex above its settled size, against the 128 that are kept free for one.
