# Undoing a superstep, and computing adopted vertices

**Superseded by [refills](refills.md).**

## The problem

A repair finds the survivors anywhere in a migration or a superstep, each at its own await. All must go back to one superstep, and then compute the lost vertices without disturbing their own.
With the [pieces](pieces.md), that may cost a tenth of a worker's CPU in calm.

## Undoing

Each container has an `UndoLog`, and records what a write replaces. Slots come back under their old numbers, so no container's log depends on another's.

| Option | Outcome |
|---|---|
| Split the commit, and free slots only after completion | The first plan. Giving a freed slot back takes ten lines, and leaves the commit as it was |
| Savepoints for two supersteps, since they overlap | Designed and dropped. Going back to the last superstep that all have *staged* needs one level |
| A clone of the graph for each superstep | Not built. Each update would copy several pages, and the programs' state is not copied on write |
| Undo the adoption of a compacted copy | Not built. It is adopted straight after settling, when the logs are empty |
| Let the journal follow an undo | Built, and removed with the bulk adoption. The first checkpoint after a repair is a base anyway |

Replaying those journals found an old bug. A hub's list chose buckets by the top bits of one hash, so items that came in the order of a longer list overflowed one bucket, and the worker panicked.

Each log may take 3% of the memory limit. Beyond that it gives up, and a loss in that superstep takes a new epoch.

### What it costs

`tidewater-replay --subscribers 1000000 --workers 8 8000:45 8000:200 8000:40`, second stage, in µs of CPU an update. The three runs of a row shared one core of an overloaded machine. They drift apart, so a row is good to about 4%.

| | Neither | Undo records | With pieces too |
|---|--:|--:|--:|
| `suspicion` | 13.59 | 13.59 | 15.04 (+10.7%) |
| | 13.44 | 13.95 | 14.03 (+4.4%) |
| | 13.15 | 13.20 | 13.97 (+6.2%) |
| `suspicion --fields 1` | 22.62 | 23.25 | 25.07 (+10.8%) |
| `fraud` | 32.64 | 32.52 | 34.14 (+4.6%) |

An earlier, shorter run gave +3.3% and +13.6%. Prefetching each slot's piece came in between. So did hashing only the pairs that a fold changes, which gained nothing that could be measured: folds took 0.58 µs before, and 0.55 to 0.63 after.
With fields, folds took 2.2 µs. They now copy the activities that have not changed instead of decoding them, which has not been timed.

## Adopting

Values are a pure function of the graph, so all that survivors have derived from the lost vertices stands.

- **Hubs** get their neighbours' values once, and count their tallies anew. Sending votes again would have been a second path.
- **Counts of common neighbours** are the same at both ends, so a surviving end supplies its own. Lists are intersected only between two adopted vertices.
- **Handsets' homes** are told that an adopted vertex is no suspect, and are corrected before the last round. Their notices state counts and not differences, so survivors end as they began.
- **Every worker keeps a checksum of all outcomes,** whose change rides the last round's exchange. A repair reads every outcome anyway to refill groups, and fails unless the sum is the same. It caught a wrong leader on the simulator's first run.

At first each vertex arrived as in a migration, after a question to the home of every neighbour. Now a piece's vertices are all owned before any has edges, and each worker asks only about mirrors that are placed on a lost rank.
With `--repair` on the graph above, that and counting each local pair once took a survivor from 615 and 645 ms to 374 ms, for about 18,000 vertices. Nearly half of what is left is decoding and inserting, a quarter is common neighbours, and a fifth is the rounds.

## Other programs without a reload

Boundaries, digests and readers all rely on an epoch's having one list of programs, so changing them in a term would have touched each of those rules. Instead there is still a new epoch, and the workers undo to the settled superstep and keep their graphs (`worker/src/kept_graph.rs`).
That saves the loading and the replay, but not the full run, even of the programs that have not changed. It has not been timed. A lone replica used to take up a new model only when a worker restarted, so `tidewater shadow promote` now does it.

The first version went on from the last superstep that all had staged, as a repair does. But a dismissed epoch's last declaration is often refused, so 24 seeds of 40 loaded a checkpoint after all.

## Proof

`crates/scoring/builtin/tests/repairs` loses workers at every hop, and holds each later superstep against one unharmed worker. It catches all 33 bugs in `xtask/src/mutants/undo_bugs.rs`. Three of the simulator's scenes of repairs, with 24 seeds each, missed six of those: two in tallies,
and one each in handed-over groups, compaction, unsent rows and margins' queues.
