# One core

## The problem

[Lanes](lanes-store.md) were built beside the paged core, behind a setting, and then became the default. Both had to pass every test, so each
change was made twice, and some checks ran in full only on the core that nobody used. The crate `compute` had 31,000 lines.

The commit "Delete the paged core" (`2504d130`) removed 17,500 lines and added 1,900. Its parent is the last commit that has that core, its
[pieces](pieces.md) and [their repairs](repairs.md), and its compaction.

## Options

| Option | Why not, or why |
|---|---|
| Keep it as a second opinion, for a shadow | `verify` and the reference are second opinions that share no code with the engine. The two cores shared the directory, the exchange and publishing. |
| Delete the core, but keep its `Graph` for reading checkpoints | A recovery onto fewer workers and `verify` both read shares into it. That would have kept about 3,500 lines, and a second reader of bases and deltas. |
| **Delete all of it** | Those two now load lanes. A left-over share is ordered and packed by the code that shares out a lost worker's. |

No setting had to be kept: `--core` was in no release. The checkpoints of the releases have the bytes that lanes read. The kind of traffic
that is called `pieces` in the status and the metrics keeps that name, and counts tails.

## What showed that nothing changed

The simulator's digest covers which task ran at each step, and when. Six seeds each of `calm-scored-fields` and `repaired-losses` gave the same digests
before the deletion, after it, and after the crates were split. A recovery onto fewer workers may cut a left-over share at other places than before.

## Tests that had the paged core as their specification

| Test | Now |
|---|---|
| Random histories on both shards | The one-machine reference, with a plain model of marks and their notes. The deltas are replayed into another store. |
| Each kind of graph reads what the other saved | A plain model writes bases and deltas. |
| Both cores answer a pin alike | The checksum of the answers on which both agreed, and the same answers on any number of lanes. |
| Workers lost at every hop | The same scenes, with refills, on one to three lanes. They fail if a refill falls back to a full run. |
| Six campaigns without faults, and `storm-repairs` | All their seeds run on lanes: 1,070, where 280 did. None failed. |

## Planted bugs

24 of the paged core's were planted again in the code of lanes, and most of the rest had a twin there already. Five have no successor, since their code has none:
two of compaction, the chunks of pieces, shared rows, and a starting value that a backfill replaces. Nor has "an edge pair that goes and comes back loses its
common neighbours", since a tie stays until the sweep.

Of the 40 that changed, 37 were caught where they were expected to be. Two change nothing on lanes, and were removed: a refill empties the writer of rows
a second time, and a count of common neighbours has an undo record of its own before its tie goes. The third, a repair that does not fence the old term
at once, passed 40 seeds of `repaired-losses`, and is caught by a unit test of `protocol`.

## What the deletion found

The layout of a converging program's pages has parity, which was to be checked in every superstep. That check was a part of compaction, so lanes never
made it. It is a step of its own now.

## The crates

| Crate | Lines before | After | What left it |
|---|--:|--:|---|
| `compute` | 31,200 | 10,900 | The paged core, `exchange` (2,400), `shard` (6,300) and `publish` (3,500) |
| `graph` | 10,000 | 3,200 | The paged partition |
| `protocol` | 15,000 | 12,500 | `sources` |
| `gateway` | 16,600 | 12,000 | `intake` |

The cuts follow the imports that there were. Only one ran the wrong way: a pin kept a copy of the rounds' table of handsets, and now keeps a function.
