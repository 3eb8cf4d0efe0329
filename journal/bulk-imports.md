# Imports in bulk

**The problem.** 400M subscribers took 46 minutes on 16 workers of 8 cores, which kept 1.3 cores busy each: the preview 1,062 s, the plan 539, loading 915, the full run 179 and its commit 71 ([where-the-time-goes](where-the-time-goes.md)). The target is five minutes, for two replicas of 11 such workers. **It is not met.**

Figures are from single runs on a busy machine, unless they say otherwise.

## The roofline is the links

Such a machine sends 60 to 75 MB a second. The graph has 3.49B edges in 7.5B rows, and a chunk takes 10.8 bytes a row.

| For each of 11 workers | GB | Seconds at 70 MB a second |
|---|---|---|
| Fetching its chunks, once | 7.3 | 105 |
| The plan, at 72 bytes an edge | 23 | 325 |
| Sending rows to their owners, taken as the chunks' size | 7.3 | 105 |

So no number of threads reaches five minutes. Each step must send fewer bytes, and none may leave the links idle.

## What changed

- **A wave takes every chunk that is there**, and all lanes decode them.
- **A worker keeps the chunks that it has previewed**, while it has room, and so fetches each once.
- **Loading is a pipeline** (`lanes/apply/bulk/`). One exchange carries the questions to homes about some rows, the answers for earlier ones, and yet earlier rows. The lanes work on the last exchange's meanwhile. Ends are staged by slot, so each list is written once.
- **Workers send their instalments in rotation**, in place of all to rank 0 first. The transport reads long frames while the worker computes.
- **A batch's turn in the plan is one exchange**, where it was several. On a large level its labels are sent a turn ahead, while the batch before is rated.
- **The gateway reads a chunk back once**, when it logs it. The generator reuses each subscriber's contacts from day to day.

Both replicas build at once from one upload. Letting the second load the first's checkpoint would have put it after the commit, and needed a new path.

## The whole import

3M subscribers with fields (26.2M edges), on 4 workers of 2 threads in namespaces, 2 ms apart, with links of 50 MB a second. The changes were not measured one by one.

| | Before | After |
|---|---|---|
| Seconds in all | 77.9 | 37.6 |
| Upload and preview | 18.8 | 10.2 |
| Plan | 14.2 | 9.5 |
| Loading | 30 | 8.4 |
| Full run, commit | 10.7, 1.7 | 7.4, 1.1 |
| CPU seconds of workers, user + system | 188 + 72 | 100 + 25 |
| Of the generator, of the gateway | 81, 27 | 49, 12 |
| Bytes an edge between workers | 118 | 107 |
| Peak bytes an edge in memory | 88 | 113 |
| Cut | 0.156 | 0.162 |

The peak is higher because the allocator is told to keep what a step has freed, which took 15 s of system time off. It is not told so where `memory_limit` is under 2 GiB. Three runs since had cuts of 0.158, 0.169 and 0.162.

A tenth of the full size, on real machines (two replicas of 4 workers of 4 cores), took 476 s: upload and preview 209, the plan 88 to 122, loading 78, the full run 73 and its commit 22. Each worker sent 6.8 GB in the plan, as fast as its link went.

## The plan

The example `plan`, on 2M subscribers. KaMinPar cuts 0.1518 in 11 parts and 0.2568 in 100.

| Parts | | Cut | Exchanges | Bytes an edge |
|---|---|---|---|---|
| 11 | Before | 0.1424 | 1,301 | 85 |
| | One exchange a turn | 0.138 to 0.141 | 425 to 465 | 86 to 88 |
| | And the board | 0.1393 | 443 | 51 |
| 100 | Before | 0.2686 | 2,576 | 102 |
| | One exchange a turn | 0.2693 | 410 | 105 |
| | And the board | 0.2690 | 433 | 89 |

**The board** is a copy of all labels on each worker, for a level that has more arcs on a worker than nodes in all. A change then travels once to each worker, and not once for each arc. With it came edges that travel with their return, and requests in varints. In 4 parts the three took the bytes from 75 to 35. The figures of whole imports above are from before them.

| Lost | Why |
|---|---|
| Telling heavy labels' loads once a round | The top levels oscillate: 1,078 exchanges, and a cut of 0.273 in 100 parts. |
| Sending labels ahead with over 32 parts | 0.274 in 100 parts. |
| Packing the clusters at 300 a part | 0.315 in 100 parts. |
| Coarsening below 256 nodes | Up to 0.114 in 4 parts, against 0.104. |
| Three rounds on the first level | 0.275 in 100 parts. |

## Where chunks are kept

A gateway used to copy an import into the log unless its own setting said otherwise. Now it follows the cluster: if the log is trimmed, the store is trusted, and an import that declares a million rows or more stays there. A smaller one keeps its copy, which costs little. A chunk that has been collected before it is logged is stored again.

## Not built

- A chunk by columns, which is estimated at 7 bytes a row.
- Logging a chunk without reading it back. That would halve the gateway's traffic, and give up the check that it is whole.
- Nothing has run on 600 workers. 48 of one thread each imported 1.5M subscribers in 37 s.
