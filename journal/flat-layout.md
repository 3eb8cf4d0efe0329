# The flat layout

**Partly superseded by [lanes-store](lanes-store.md).**

## The problem

An update of `suspicion` with a window took 13 to 20 µs of computing. It needs about 100 cache lines and four scorings, so the roofline is 1 to 1.7 µs. A prototype in flat arrays took 2 µs, on one worker, with no
checks, journal, pins, mirrors or scores for hubs. The aims were 4 to 5 µs, a full run in a quarter of the time, and 0.6 of the memory. **All three were missed.** An update takes about 0.6 of what it did, a full run half, and memory 0.85,
which only wins back what the stronger checks had just added.

## How it was measured

`testing/replay` plays the same import and supersteps on one thread, and prints a digest of every published row. Builds with the same model gave the same digest in every run.

```sh
cargo build --release -p tidewater-replay
MALLOC_CONF=thp:always,tcache_max:1024 target/release/tidewater-replay --saved graph.bin
```

**All figures are local,** from a machine with three to eight runnable threads for each core, where one build's time varied by a third from run to run. So the builds that a row compares shared one core at the same time.
Trust the ratios more than the microseconds. No real cluster has been timed with and without these changes alone.

## What it came to

These are three runs with 2M subscribers on 7 workers. "Before" is the parent of `7175a6dc`. The quicker build gets ahead of the other, so the two do not meet the same load at each stage, and the first row flatters it. With 500,000 subscribers that ratio was 0.60.

| | Before | After |
|---|---|---|
| µs an update, 1,000 at a time | 31.1, 29.2, 34.5 | 13.0, 13.5, 14.4 |
| 20,000 at a time | 17.2, 18.2, 18.0 | 11.0, 10.1, 11.5 |
| A full run, µs an edge | 0.89, 0.88, 0.86 | 0.49, 0.48, 0.47 |
| Resident bytes an edge, which were 48.4 with the weaker checks | 56.1 | 47.6 |

## Each change by itself

Each cell is the cost as a share of that before the change, from one run with 500,000 subscribers on 7 workers. The first three were measured with the weaker checks.

| Change | 1,000 at a time | 20,000 | Full run | Bytes an edge |
|---|--:|--:|--:|--:|
| Gaps between lists, counts beside neighbours, and one pass for an edit (`7175a6dc`) | 0.84 | 0.88 | 0.96 | +2.1 |
| Shared rows (`28c78acd`) | 0.98 | 0.94 | 0.96 | −3.7 |
| Vector trees and quotients, and a hub's contacts by the class (`f8d04f48`) | 0.89 | 0.91 | 0.97 | |
| One check for a value and its row, fewer degrees read, long lists prefetched (`113167e2`), together with the stronger checks | 1.13 | 0.98 | 1.11 | +2.6 |
| Triangles counted where they are, and batches across messages (`51abddc9`), together with a new model | 1.01 | 0.96 | 0.53 | |
| No lookup of the commonest row, no check of what is only prefetched (`47261bd7`, `e3e582a4`) | 0.98 | 0.99 | 1.02 | |

On the old layout the stronger checks and the new model had cost 1.14, 1.10, 1.06 and 9.3 bytes. The last row is within the noise.

**Lists have gaps between them.** An insert used to shift half a page, about 24 cache lines. The allocator rounds a page up by about one item for each list anyway, so that room is now spread between the lists. A block for each list,
as in the prototype, would have needed its own allocator and its own copying on write. A page's heads lie in its block, and `triomphe`'s `Arc` tells without an atomic write whether a pin shares it.

**A neighbour takes nine bytes,** of which the last is the count of common neighbours. That removed a second set of lists, but programs without counts pay for the byte too.

**Equal runs of values are kept once.** The prototype packed five standings into a word and kept labels apart, which fits only one program. Here a slot has the number of a row, and rows are interned. That gives the same one word for
all rounds, and only a suspect has a row of its own. A program just declares `HAS_FEW_VALUES`. A row is never edited, so undoing a write takes only the old number, as long as the old row is kept until then. A slot with a row of its own
takes about 90 bytes with five rounds, against at most 55 before (*estimated*).

**A full run finds each triangle once.** Pairs are directed by slot, and any triangle with two corners on one worker is counted there. Lists travel only for triangles across three workers.

## What it costs elsewhere

These are single runs with 500,000 subscribers, as shares of the old build's.

| | An update | Full run | Bytes an edge |
|---|--:|--:|--:|
| `fraud` | 0.84 to 0.86 | 0.97 | +2.6 |
| `wcc` | 0.83 | 1.04 | +2.4 |
| `lcc` | 0.95 | 1.06 | +2.1 |
| `pagerank` | 1.05 | 1.04 | +2.7 |
| `suspicion --hub` | 0.66 | | |
| `suspicion --clique 66` | 0.88 | | |
| `suspicion --clique 900` | 0.70 | | |

In one earlier run on separate cores, `fraud` took 1.02 to 1.20 times as long.

## Wrong guesses

- **That unpacking values was the cost of reading them.** It was a ninth of the profile, but most of that was waiting for the neighbours of long lists, which were not prefetched. Shared rows alone gained little time.
- **That hubs were slow for their stand-ins.** The slow ones have 1,025 to 1,280 contacts, are not tallied yet, and are scanned in all five rounds of nearly every superstep.
- **That small tables stay in the cache.** Bit sets and the pointers to pages miss it too. One lookup of a place for each change, repeated in each round, was 3% of everything.
- **That a tag could be added to a CRC once.** A bit of the tag then cancelled the same bit of the check, which the test of all pairs found.

## What is left

An update is still five times the prototype's cost, and six to ten times the roofline. No function takes over a tenth. By a profile at 8,000 updates a superstep, roughly:

| | Share |
|---|--:|
| Reading contacts, features and trees | 30% |
| Applying, with ids, homes, checksums and the journal | 29% |
| Margins, active sets, and passing changes on | 17% |
| Common neighbours | 11% |
| Publishing | 7% |

With every check on memory compiled out, an update took 0.88 to 0.92 of the time. These were not built, and their gains are *estimated*.

- **One pass over all rounds' margins** would save 3%, and needs a new argument for the order of changes.
- **The neighbour's starting value in the list** would save 4%, for a tenth byte, and a write to every neighbour's list when it changes.
- **Tallies from 65 contacts up** would spare the scans of busy subscribers, about a tenth. Labels would need a minimum that can be taken back.
- **One worker a machine** would remove most ids, homes and mirrors from an update's path. That is the largest difference from the prototype.
- **Memory** is now mostly adjacency lists (18 bytes an edge), results with the directory (12), and ids (4). The programs take about 4.
