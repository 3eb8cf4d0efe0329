# The store of the core `lanes`: blocks that are edited in place, and snapshots of them

## The problem

The first core keeps its graph in pages that are copied on write. Pins, bases and compaction all rest on `Graph::clone`, so its layout could not change by parts.
A prototype showed that three blocks a vertex, edited in place by several threads, need a third of the CPU. It had no mirrors, freed no slot, never grew its index, reserved 8 GB for each lane,
summed hashes in the place of a CRC, and could neither be pinned nor loaded. `crates/engine/lanes` is that layout with all of those.

All figures are from a busy machine, with the profile `fast`, and each is one run unless it says otherwise.

## The layout

| Part | Chosen | Bytes an edge, with fields | What lost |
|---|---|--:|---|
| Head | 32 bytes, with the degrees and a check of 16 bits | 4.4 | Eight bytes for margins. The programs keep those in their own tables, since there may be several programs, so the degrees moved from the list into the head |
| Index | Buckets of one cache line: 11 entries, a byte of the hash for each, a count of those that passed, and a CRC | 1.3 | The prototype's plain words, about 0.7. A changed bit there makes a search miss, and the vertex is then made a second time |
| Ties | 10 bytes, in columns. Heavy weights are in a map, and over 254 ties are a long list | 18.6 | |
| Mirrors' lists | Two in the head, and then 4 bytes each | 0.8 on four workers | |
| Activities | The bytes that checkpoints have, after their CRC | 8.2 | Digests in the same block, for the same reason as margins |
| Unused in arenas | | 1.1 | |

**Checks.** A CRC that is worked out anew after each write would bless whatever had been damaged before it. So a write changes the CRC by that of its difference, which is one carry-less multiplication for each word.
A damaged block then stays unlike its CRC for good. It starts from the slot, so that a wrong address finds no block that passes. An edit of calls also checks its block, since margins may spare that vertex from being scored.

Long lists first found their neighbours with `hashbrown`, in which a changed control byte hides a tie until the scrubber comes by, which may be an hour. They now use the checked index.

**Giving memory back.** Blocks of each size wait on a free list. Lists that all grow, as in an import, leave small blocks that nobody wants, so waste must be bounded. Segments with most waste are *evacuated*, by a pass over the heads.
At first that pass took 8,192 heads a superstep, and 4.2 bytes an edge were still unused long after an import. On three machines with 40M subscribers, the 520 supersteps after the import each spent about 30 ms in their commit, though they were empty.
That looked like the cost of a base, but it was counted in supersteps and not in seconds, which points to this pass, and to the first touch of new huge pages. Now an import is followed by a whole evacuation, and a superstep moves no more than it has freed.
That was not measured again at that size.

**Huge pages.** A large table is mapped by itself, and grows by `mremap`. The first version asked for huge pages from 2 MB up. Each lane has about eight tables and arenas, whose last pages are then half empty:
an estimated 7 bytes an edge on four workers with eight lanes each. So it asks from 16 MB up, and the worker's background thread collapses the full pages of smaller ones.

## Pins and bases

| Option | Why not |
|---|---|
| Copy the whole graph for a pin | Every question of an analyst makes a pin |
| A lock for each lane, which readers take between phases | A reader on a thread of low priority would hold up a superstep, and the simulator has only one thread |
| Run the readers' questions on the computing thread | A query's groups and a base's compression cost far more than reading |
| **Copy before the first write, and have the computing thread copy out excerpts** | Chosen |

A head, a list or an activity is copied just before it first changes, into the newest snapshot only. Older ones look through the later ones. So 256 pins cost a write no more than one does.
A base says how far it has come, and nothing behind that is copied.

Readers get all of an idle thread's time, and a tenth of a busy one's. They were first served only between supersteps. A gateway gives up on a page after ten seconds, so an export would have failed during any full run,
and whenever the log was down. Now each long wait of a superstep serves them too, about half a millisecond at a time. A store that is dropped leaves its lanes to its readers, so pins outlive epochs as before.

Whether a vertex has a copy was first asked of a hash map. In a real cluster that and the copying took 5% of a worker while a base was open. A bit for each slot now answers it; the gain was not measured.

## Checkpoints

**The format is unchanged,** so each core loads the other's, and backups and `verify` needed no change. One reader and one writer serve both. Lanes do not sort a list before writing it, and their slots are in no order of communities,
so a base has 4.2 bytes an edge where it had 3.4. A format in which each lane has its own parts would decode in parallel, but would need both ends of every tie or a second pass, and two readers for ever.

A base is held against the graph's running seal as it is written, though every block has been checked by then. That costs instructions, but it is the only check of the copies' logic, and a bad base could lose data.
The replay once saved a store that had not been committed, and the base could not be loaded. The encoder now refuses that too.

A partition that no worker takes over whole is still read as a paged graph. It is cut along an order by closeness, since the order of its slots means nothing.

## Figures

| | `paged` | `lanes` |
|---|--:|--:|
| A base: instructions for a subscriber, at 50,000 without fields | 10,900 | 9,000 |
| Of those, on the computing thread | Next to none | About 1,800 |
| A base: µs an edge, at 2M without fields | 0.25 | 0.18 and 0.20 |
| Loading it on one thread, with the directory: µs an edge | 0.32 | 0.33 |
| A real worker loads 230,000 vertices with fields, in seconds | 1.0 | 0.8 to 0.95 |
| Exporting 3.5M edges from two workers, in seconds | 1.4 | 1.0 to 1.4 |
| Exporting their activities | 0.8 | 0.45 to 1.2 |
| `SELECT count(*), sum(weight) FROM edges` | 0.75 | 0.34 to 0.73 |

The real cluster ran on three cores that a build shared, with one thread a worker. It went from `lanes` to `paged` and back twice, and then through a backup and a restore. Every export had the same rows, and `verify` found it exact.
The first start on `paged` replayed deltas while the machine was busiest, and took 3.0, 6.2, 2.3 and 1.5 seconds for those four rows.

**The aim for a base was 2,000 instructions, and was missed.** That came from a prototype which copied raw ties. Here 3,800 go into the seal and the columns, 900 into times and 1,500 into compression, all in the background.

| Resident bytes an edge, with fields | Store | Rest of the shard | Programs | Results | In all |
|---|--:|--:|--:|--:|--:|
| 1M subscribers, one worker with one lane | 33.6 | 5.9 | 14.5 | 5.0 | 59.8 |
| 4M, one worker with three lanes | 34.7 | 3.8 | 14.7 | 5.1 | 58.8 |
| 2M, four workers with four lanes each, and 1.18 mirrors a vertex | 44.6 | 2.3 | 20.7 | 10.3 | 79.0 |

**The aims were 50 and 70, and were missed too.** The prototype's 46 had no results and no directory. Those figures are the replay's, with no base under way.

## What is left

- Slots are never numbered anew, so the heads of freed slots stay until they are used again. A graph that was placed by hash and later well keeps 32 bytes for each mirror that it once had.
- A graph is kept across a change of programs only if every worker was between supersteps and held no pin. Otherwise it is loaded.
- The handover of a partition, and `verify`, use the paged `Graph`. The CRC, `Counts`, the journal and the base's reader and writer are in the crate `graph` too, and stay when the rest of it goes.
- The code for aarch64 has been type-checked for that target, but never run.
- One thread decodes a base. Only building the lanes, replaying deltas and checking are parallel.
