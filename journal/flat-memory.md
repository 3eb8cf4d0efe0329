# Memory under churn

**Partly superseded by [lanes-store](lanes-store.md).**

On a small graph, memory [rose from 53 bytes an edge to 79](layout.md) as the window moved, and nobody knew why. Figures here are the workers' anonymous resident bytes an edge, from
`benchmarks/machine/memory.py` with `fraud` and `--window 7d`. Half of the edges were called on several days. They are single runs of a development build on an overloaded machine.

## Where it went

I expected dead slots and slack in lists. But with 600,000 subscribers on two workers, the heap profile after 15M calls differed little from that of the import. Resident memory went from 49 to 62, 63 and 65, and of that:

| | Bytes an edge |
|---|--:|
| Gaps in the allocator's slabs, which is its active bytes less those allocated. These were sampled under the stream | 10 to 14 |
| The history for alerts, which stops at 4 MiB a worker | 2 |
| Adjacency lists, groups and the policy's list of work, together | about 3 |

The gaps were in the sizes that pages of adjacency lists have, whose slabs were 59 to 75% full. **They are left by bases.** A base holds a view of the graph, so each page that changes meanwhile is copied, into new slabs.
When the base lets go, the few pages that did not change keep the old slabs resident. Later copies fill those gaps and leave others, so this is a step and not a leak.

## The cure

Once no view is left, each commit copies 384 pages to new blocks, until all have moved. jemalloc serves a request from its oldest slab that has room, so the newer slabs empty.
With 700,000 subscribers on one worker, before and after 150 s of 12,000 calls a second:

| | Imported | Afterwards | User CPU, seconds |
|---|--:|--:|--:|
| As it was | 35.5 | 42.6 | 91 |
| With defragmentation | 35.3 | 41.6 | 82 |
| With the thread's cache limited to blocks of 1 KiB | 34.6 | 42.2 | 89 |
| **With both** | 34.5 | **36.6** | 82 |

Either alone does nothing, since a thread's cache hands each page the block that the page before has just freed. Pages in multiples of 4 KiB would leave no gaps, but rounding up would cost as much.
Giving the copy to the view, and not to the live graph, would need a lock on every page.

## Five replacements

`memory.py import churn` moves the window on by five weeks, which takes twenty or more times a real worker's rate. Each cell has a week's least and its median.

| | Imported | Week 1 | 2 | 3 | 4 | 5 | Then at 1,000 calls a second |
|---|--:|--:|--:|--:|--:|--:|--:|
| 200,000 subscribers on one worker, seed 8707, verified | 39 | 39, 62 | 57, 76 | 42, 70 | 45, 79 | 43, 75 | 45.5 |
| 1.9M on two workers, seed 8303, **not verified** | 43 | 38, 53 | 45, 58 | 48, 60 | 49, 67 | 52, 61 | |
| 2M on two workers, seed 9107, verified | 42.5 | 43, 56 | 49, 59 | 51, 61 | 52, 61 | 52, 61 | |

The small graph ended 6.6 above its import, of which the history may be 2.8. Its medians show no trend after the first week, and are high because a base is nearly always on its way at that rate.

**The first large run did not settle the question.** It could not keep up with 110,000 calls a second, so its supersteps took 20 to 45 s, migration hardly ran, and the cut rose from 6% to 17%, which adds mirrors.
Its least figure rose in every week. It ended after 4.5 weeks with updates and reads refused, and so could not be verified.

**The second levels off, a quarter above the import.** It ran `4a1f2f2` at 50,000 calls a second, with 49% of the edges called on several days, and its cut stayed at 5.8%. The least figure rose by 6.3, 1.7, 1.0 and 0.5 from week to week,
and the medians not at all after the third. The peak was 70. A calm figure afterwards was not taken, and where the ten bytes are is not known.

## What is left

- **A base takes about 15 bytes an edge while it is written,** which is 1.4 times the settled size of one worker without mirrors. At 12,000 calls a second, nearly every page is copied within three seconds.
  Only a base that reads the live graph a stretch at a time would avoid that, and its format assumes one moment.
- **Many workers.** At 40M on 42 workers it was 70, before this change and counting the executable in every process. Nothing was done about mirrors, backups of results or buffers for each peer.
