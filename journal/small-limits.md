# Small memory limits on lanes

**The problem.** When `lanes` became the default, four tests with a limit of 128 MiB failed. Two workers ran out of memory, and two stayed full for ever. Figures are from the dev profile, single runs and a busy machine.

| Cause | Measured | Remedy |
|---|---|---|
| Each thread keeps buffers and an arena. | A burst of 200,000 calls between strangers peaked at 103 MiB on one thread, 124 on six, and 94 on the paged core. | By default there is at most one thread for each 128 MiB of the limit. |
| The program's own pages count as resident. | 45 of an empty worker's 54 MiB. | It unmaps them once it has started, and then holds 40. |
| A migration step was sized by time alone. | Workers full of vertices with one edge gave up their epoch at 147 MiB, again after every reload. With hash placement they did not. | A step moves what fits at an estimated 400 bytes a unit of load, and none is made from about 96% of the limit, except for a resize. |

Leaving the program's pages out of the count was rejected: the promise of 1.25 times the limit is about all that is resident. So was unmapping them whenever memory is short, since they come back under load, after inserts have been admitted for their room.

**What is left.** A worker that is given many `threads` and a small limit can still give up an epoch. The tests of limits now run on one thread.
