# A lean graph, and no peaks

**Partly superseded by [lanes-store](lanes-store.md).**

## The problem

Workers took 76 bytes an edge where 50 are allowed, and up to 1.8 times that while importing or recovering on fewer workers. The plan is for workers of 10M vertices, so
anything in a superstep that grows with the partition would also come to dominate it. This file is about the graph, the directory and the published results. The programs'
values, which were the largest item, are packed in `compute/slot_vec.rs`.

Figures are anonymous resident bytes an edge from `benchmarks/machine/memory.py`, with `fraud` and `--window 7d`, and with 50% of edges called on several days. They are single runs
of a development build on a machine with four or five runnable threads for each core, so times are only rough. "Before" is `89fd960`.

## The budget

`memory.py --budget` charges every live allocation to the function that made it. At 3M subscribers on 16 workers, which have about as many mirrors each as the full size on 40:

| Allocated | Before | After |
|---|--:|--:|
| Adjacency lists | 15.4 | 14.6 |
| Ids, buckets and places | 6.9 | 4.4 |
| Mirrors' owned neighbours | 2.4 | 1.7 |
| The expiry schedule | 0.9 | 0.8 |
| Results and their backup | 10.3 | 8.5 |
| The directory | 3.0 | 1.8 |
| The programs: values, outcomes, margins and groups | about 32 | 16.4 |
| The placement policy's list of work | 0.7 | 1.3 |
| **Resident,** of which 4.4 is what 16 empty processes take | **76 to 78** | **59** |

## What was changed

**An id takes five bytes** (`c2d66a1`). Each page of 507 ids has the width of its largest, so any 64 bits still make an id. Numbers of 13 or 14 digits take six, which costs 0.7 bytes an
edge more. **Buckets come in any number,** 64 to 80% full, where a power of two left them 33 to 75% full. A table that grows is rebuilt three times as often, which takes a 10M worker
some tenths of a second (*estimated*).

**Backups of results** were dropped with several replicas, in the same commit, and [came back](replicas.md#backups-of-results-stay). I had thought that the other replica's copy would do. The figures here include them.

**The old epoch's results stay during a recovery.** Dropping them would lower the peak by 8 bytes an edge, and lose the reads that they can still answer when all replicas recover at once.

**Nothing in a superstep walks the pages.** Publishing compared every page of results with the last copy's, twice. Now `Pages` keeps the numbers of those that it has replaced. A pin or a base copied 88 bytes for
each 32 slots and every place; now those are in pages too (`3fcf4ef`), and runs of empty lists share one page. A pin still copies a bit for each slot and a pointer for each few hundred.
In batches sent to both builds in turn, on 16 workers, an update took 0.94 times the CPU that it did before, at 2,000 and at 10,000 updates a batch.

**Wrong belief: an import is compacted before it is computed** (`f8ea441`). That was skipped if any vertex had vanished, and under a window one always has. So the graph was copied beside the values,
and the base that followed had the slots in the order of arrival. Every later recovery took that order for a good one. The budget showed two sets of adjacency lists at the peak.

**A lost worker's partition is cut into runs of slots** (`87185c3`), which compaction has made runs of neighbours. It used to be scattered by a hash, so that every moved vertex brought a mirror for each of its
neighbours, and the last ranks, which share a machine, read all such partitions and packed them whole. A hash needs no messages, where runs need one exchange to tell the mirrors' holders. The first try cut
22% of edges, no better than a hash, which is how the unordered base was found.

**Compaction goes in four turns** (`7ffbecc`). A copy is about half of a worker, so a machine now grows by an eighth and not by half. Each worker by itself still grows by half, which `memory_limit` must allow,
and migration waits four times as long. **Values follow lazily** (`bab37e4`): a million move in each superstep, and a slot whose page has not been reached is read under its old number. Moving them all took 0.5 s at 670,000
vertices. Copying them in the background would have needed a record of every write, on the hottest path, and twice their memory.

**A base is stored while it is encoded,** and a large one rests less. Pages that change while a base holds them exist twice, and the gaps that they leave in the allocator's slabs stay. At 10M vertices and 5,000 updates a second
that would be 40% of the adjacency lists with the old rests, and about 15% with the new (*estimated*).

**The allocator.** A worker's blocks of 1 MiB or more go back to the system as they are freed, and smaller ones after two seconds, as before. Its computing and background threads share an arena. With 300,000 subscribers
on two workers, at 150,000 calls a second, after each of five spells of about eight days of stream time:

| | Imported | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| An arena for each thread | 58 | 78 | 94 | 80 | 100 | 81 |
| One arena | 56 | 83 | 73 | 77 | 76 | 77 |

That rate is a thousand times the real one for each subscriber, so journals and bases are far larger here than they would be. With everything in, 200,000 subscribers at 60,000 a second went from 53 to
73, 75, 78, 77 and 79. That is not flat: it rose by 5 MB a worker after the first spell. [Most of that was left by bases](flat-memory.md).

## What it came to

Settled, and the peak over that. "Before" had 2M subscribers on 4 workers, and "after" 4M, with the packed values, the sliced full run and the lighter planner too.

| | Before | After |
|---|---|---|
| A first import | 63.6, 1.55 | 46.2, 1.12 |
| 20,000 calls a second | 65.0, 1.02 | 47.0, 1.01 |
| A worker is killed | 72.6, 1.29 | 47.5, 1.20 |
| Three workers go on without the fourth | 61.2, 1.83 | 45.7, 1.27 |

On 16 workers it was 59, or 55 without the processes' own size. **So 50 is met with 0.7 mirrors for each vertex, and missed at the full size's 1.3.** With `suspicion` and 2M subscribers on 4 workers, it was 45.5 after the import, with a peak of 1.43, and 48.0 after a kill, with 1.20. Growing from three workers to four, by migration, peaked at 1.44 before the planner was changed.

The estimates in `memory.rs` were measured as in [running-out](running-out.md), but with random 63-bit ids. A row between two new vertices peaked at 843 bytes, and one of a dense graph at 236. So a vertex is charged 320
where it was 400, and an edge still 224. Those for a compacted copy and for loading follow from the budget.

## What was not built

All gains here are *estimated* from the budget.

- **One index for the directory and the results** would now save 1.4 bytes an edge. The table starts anew in a full run and the directory does not, a cleared number is in one and a backup's only in the other.
- **Results without their leading zeros,** page by page, would save 1.1, and unpack a record at every write.
- **Huge pages** were not measured again here. Workers have since come to [make them of filled memory](update-cost.md).
- **Four bytes for a neighbour that only calls and is not called.** 38% of the 1.62 entries for each edge are such, and need no times. It would save 2.7, but a vertex would have two lists, and so would everything that counts positions in one.
- **Six bytes for every entry** would save 3.5. That leaves room for ten calls a week, which suits this generator and not a real network.
- **A base that holds the counts and the mirrors' lists.** Of a restart of 7.4 s at 1M vertices a worker, decoding took 1.2, checking 0.1, indexing 0.5, the directory 0.3, computing 4 and publishing 0.6. So under a tenth could
  be saved, deltas would have to keep all of it up to date, and counting what was really loaded is what makes the first superstep's checksums a test of the checkpoint.
