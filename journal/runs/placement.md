# Placement against its targets

## Measuring it

    cargo build --release
    python3 -m venv target/venv && . target/venv/bin/activate
    pip install -r benchmarks/placement/requirements.txt
    benchmarks/placement/run.py --seed 201 --build-seconds 50

This runs all five policies on real clusters, verifies each, and writes `cut.svg` and `runs.json` to `target/placement`. It
takes a quarter of an hour. The figures below add `--workers 64` or `600`, `--sparse`, `--edges FILE`, `--hard NAME`,
`--undone`, `--relocation 0.1`, `--flash-crowd 0.6`, or `--programs pagerank --steps 10`.
To try a change quickly, `crates/engine/placement/examples/replay.rs` runs the policies with no engine, and `plan.rs` the partitioner.

`benchmarks/placement/drift.py` uses that to compare the cut with KaMinPar's under each kind of drift that `tidewater simulate` and
`tidewater bench` can make. Each share is for one replacement of the graph.

| Option | What changes |
|---|---|
| `--movers 0.4` | People move to another town alone, and take up new contacts gradually. |
| `--relocation 0.3@30+10` | People move, and change all their contacts at once. |
| `--districts 0.4` | Districts of 400 people leave their town together, and join another. |
| `--mergers 0.8` | Towns merge with a distant town, or split from it. |
| `--growth 0.2` | Newcomers arrive in one region, which triples. |

## Targets

On running clusters with 1M subscribers, on seeds not used for tuning, each verified. Ratios are to KaMinPar with the
same graph, loads and 5% of slack. Its own cut varied by up to 8% between nearly equal graphs, so a ratio below 1 means "level".
The 32-core machine was shared, and usually several times oversubscribed. [Every run is in the journal](../placement-runs.md).

| Target | | Measured |
|---|---|---|
| From hash, cut at most 1.05 | Met, but for one seed | 16 workers: 0.97 to 1.05 on three seeds, and **1.06** on a fourth. 64: 0.96 to 0.99. 600: 0.99 |
| within 150 passes | Met | 24 to 43 passes. 21 to 54 s, on 16, 64 or 600 workers |
| for at most 3.5 moves a vertex | Met | 2.7 to 2.9; 3.1 to 3.4; 3.1. At 670,000 vertices a worker, 3.5 and 3.4; earlier **3.6** |
| Sparse graph, at most 1.15 | Met | 0.99 on 16 workers, 1.00 on 64 |
| Enron, at most 1.15 | Met | 1.00 |
| Every edge replaced, at most 1.15 | Met, narrowly on 600 | 0.96 and 1.03 on 16, 1.06 on 64, 1.144 on 600 |
| for at most 0.005 moves an update | Met, unless the cut rises by a tenth | 0.0031; 0.0035; 0.0049, before such a rise led to refining. It now would on 600, and might on 64 |
| with under 1% undone within ten passes | Met | Undone at any time in the churn: 0.06% on 16, 0.15% on 64, 0.23% on 600 |
| A tenth relocate, back to 1.15 within 150 passes | Met | 0.96 after 12 passes on 16; 0.95 after 15 on 64; 0.99 after 19 on 600. At most 17 s |
| Imbalance at most 1.06 settled, 1.15 building | Met | At most 1.051 and 1.14 |
| on graphs built to break it | Met, but for a moment | Bipartite blocks, hubs, pairs, a grid, a chain, a town larger than a worker: at most 1.056 and 1.14. A flash crowd of 600,000 in 5 s reached **1.17**, and settled at 1.04 |
| `pagerank`, at most 0.4 of hash's bytes | Met | 0.20 in the same supersteps. Building cost as much as three of them save |
| `fraud`, at most 0.6 of hash's bytes | Met once built | 0.50 to 0.52. **0.72 to 0.77** if building is charged to the first replacement of the graph |
| At most 0.65 of hash's memory | **Missed** at 1M, met at 5M | 0.67 and 0.57, on 16 workers |
| At 100 Mbit/s, twice hash's superstep rate with `pagerank` | Met | 4.9 to 5.6 s against 25 s, [on separate machines](benchmarks.md#links-of-100-mbits) |
| and a higher sustainable rate with `fraud` | Met, with a caveat | 150,000 a second or more within one second, against 100,000, without checkpoints. With them it keeps up at 75,000 and hash does not, but its p99 is **1.6 s** |
| Better than `frozen` under drift | Met | Cut 0.169 against 0.229 after one replacement |
| Under drift, at most 1.10 | Met in replay, but for two runs | 0.90 to 1.098 in 46 runs of [eight kinds of drift](../drift.md), and **1.11** in two, at up to 200,000 subscribers |
| From hash under the full stream, near the settled cut in 8 minutes, at a freshness p99 under 1 s | Time met, freshness **missed** | [At 40M on 42 workers](benchmarks.md#from-hash-under-the-full-stream), 17.3% after 335 s against a settled 16.6% on another seed, at a p99 of **1.03 s** |
| Migration under 10% of bytes in churn | Met | 0.4 to 0.7% |
| Freshness p99 while building at most 1 s, or twice hash's | Met, given cores | 16 workers: 0.16 to 0.32 s, against hash's 0.04 to 0.08. 64: 0.51 and 0.76 s. 600: 0.95 s. 670,000 vertices a worker, through a compaction: 0.31 s (not verified). Up to **1.6 s** with several clusters on the same 8 cores, and **1.6 s** at [the full size](benchmarks.md#the-full-size) |

## Where it does not pay

- **With `fraud` on a fast network, for a short while.** Incremental work has already made hash placement cheap there. Building
  takes as many bytes as about half a replacement of the graph saves: some days of a one-week window. Placement touches only the
  values that programs exchange; routing updates and publishing results cost as much as ever, and are then most of the bytes.
- **In CPU, on loopback.** Workers were busy for 0.8 to 1.0 of their time under hash in churn with `fraud`, and 0.9 with
  `pagerank`. One short run with small batches took twice as long as hash's, on a busier machine.
- **While it builds.** Moving a vertex takes about 420 bytes and tens of microseconds, and supersteps wait for it. At 670,000
  vertices a worker, building takes two to three minutes with no updates, and half a minute *a pass* at first with them. Memory
  rises by a quarter before it falls. The first update after an idle spell can wait two or three seconds.
- **On meshes and chains.** It cuts 1.5% of a grid and 0.8% of a chain, where KaMinPar cuts 0.5% and next to nothing.
- **With tiny partitions.** At 1,700 subscribers a worker even KaMinPar cuts 38% of the edges.
- **On a graph with no communities,** such as one complete bipartite block. It tries for a few passes, and stops.
