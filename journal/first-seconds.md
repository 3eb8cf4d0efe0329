# The slow supersteps after an import

## The problem

On 32 quiet cores, with 4M subscribers and 200,000 updates a second, freshness had a p99 four times its median. Nearly all slow supersteps were in the first four seconds of the stream, while the import's base was being written.
One worker at a time held up the others for 30 to 100 ms.

All figures below are from a busy virtual machine, with two workers of three threads at 75,000 updates a second. Three runs of one build there had p99s of 52, 132 and 601 ms, so they show causes and not gains.

## What was found

| Suspect | Finding |
|---|---|
| Copying excerpts for the base | 18% of the computing thread in the first six seconds, where its share is a tenth. See below |
| The first touch of a huge page | 4.7 ms at the median and 16 at worst, over 500 pages. Each new segment of each lane's arenas paid it within a superstep |
| Waiting for the memory map's lock, behind the thread that collapses pages | No: 2 ms in seven seconds |
| The growth of a table | No function ran for 5 ms on end in three profiles |
| Migration steps | Up to 24 ms, a few times in a run |

**Readers were served at the worst moments.** Each wait polled the readers first and the exchange second. So a serving came before a worker's frames went out, and another before it looked at those that had come.
Time that readers got while the worker was idle was not counted, so each superstep began with the whole allowance of 8 ms. Every worker spends that at its own barriers, and so the allowances add up.
The exchange is now polled first, and idle time counts.

**An arena that fills slowly gets small pages,** whose faults are spread over many supersteps. The worker makes them huge in the background once they are full. One that is being loaded still asks for huge pages.

Neither change was timed by itself, and the stalls of 30 to 100 ms were not reproduced.

## Huge pages only from 16 MiB

Computing had become 28 to 43% slower [between two builds](lanes-rounds.md#each-lever). The replay ran in three pairs, side by side, with and without a preloaded `mmap` that asks for huge pages from 2 MB up. It had 400,000 subscribers on four workers.

| | As it is, µs an update | With huge pages | Bytes an edge |
|---|---|---|---|
| `fraud` | 15.0, 14.6, 16.3 | 10.7, 11.5, 12.7 | 85 and 89 |
| `suspicion` | 6.2, 6.0, 5.8 | 6.3, 5.5, 4.7 | 61 and 64 |

So that was the cause. But the replay has no thread that collapses full pages, as a worker of over 48 MiB has. The limit stays, and the replay overstates what small partitions cost.
