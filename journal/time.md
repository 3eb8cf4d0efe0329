# Time and age

**Partly superseded by [until](until.md).**

Three defects had one cause: something that lasts, stream time or the wait before a trim, rested on one process's word. The audits
missed them because every node and client that they ran shared one right clock, no run outlasted a coordinator's memory, and the one test of
a full window sent a *new* batch with a later time, which a real writer never does. The simulator had no wall clock at all.
The options below that were not chosen were reasoned about, and not built.

## What the present is

A gateway whose clock was a year ahead dated one call, and the graph was empty for good. With a window of ten minutes, a sender 58 minutes
early did the same, since the guard was an hour whatever the window.

- *The lead judges each time as it applies it.* That would make the graph depend on a clock, and the call is already acknowledged by then.
- *Limit how fast stream time may move.* That ends replaying history at any speed.
- *The earlier of two clocks.* It is safe against a clock that is ahead, but one that is behind then refuses every punctual call, which a feed turns into dead letters.
- *The coordinator collects clocks from heartbeats.* It hears everyone, but a new gateway could then take no write without a coordinator.
- **Each gateway asks, and takes the median.** The smallest cluster has three clocks in reach: the gateway's, the worker's and the coordinator's.
  A reading is kept as an offset from monotonic time, so it stays good while its node is down, and a write waits for no one.

A machine has one vote, or its many workers would outvote the rest. Monotonic time stands still while a machine is suspended, and all kept readings
are then behind together. From inside, that looks like the gateway's own clock being set, so either discards them all.

On fewer than three machines that was not enough, and [the rule has since changed](bugs/one-machines-clock-empties-graph.md).

A replay seemed impossible to guard, until [leaps came to need evidence](leaps.md), and later [an operator said where the window ends](until.md). A call dated today in the midst of last year's is exactly what the end of a replay looks like, and so is the first call
after a long outage. Telling them apart takes an operator's word, or votes among sources, which would make the graph depend on who sent a call.

## A full window

A refused insert used to log its own time. A writer retries the same batch, so the window moved once and never again; and in a replay one refused
batch could move it by any amount.

- *The lead moves time whenever memory is full.* There is one lead, so the rate is easy, but it would wear away a graph that nobody is trying to add to.
- **A gateway that refuses an insert logs stream time plus the real time for which it has seen that stand still.** The record holds a time and not a step, and
  the count restarts when anyone else moves it, so forty gateways are no faster than one.

With a window of 45 s and two workers of 128 MiB, a retried batch was taken after 23 s, on a busy machine. Before, it was still refused after 100 s.

## The wait before a trim

It lived in the active coordinator's memory. A date in the control log would survive, but one wrong clock could then trim at once, or never.
So the coordinator logs the monotonic time that has passed since its last sweep, under a revision that only one writer can win. A restart loses one sweep,
five seconds. At most sixteen points wait, since the state goes to every worker with each epoch.

The control log was trimmed only along with the update log, so by default it grew by a record for every superstep, for ever. A snapshot stands in for it, so it is now always trimmed.

## Giving memory back

A window that moves is of no use if "full" never ends. Renumbering already shrank the partition, but a home's directory, its table of results and
its groups kept their largest size. Two workers took 1.5M edges among 3M new subscribers, and then the window passed them all:

| MiB resident, each | Empty | At the peak | Once the edges had gone |
|---|--:|--:|--:|
| Before | 21 | 526 | 181 |
| With each rebuilt once over half is free (three quarters, for groups) | 22 | 542 | 37 |

So a burst that took a worker to over twice its limit would have left it full for good, with no edges. The rebuilding is done within a superstep,
since it takes a graph that has halved, and its cost there has not been measured.

## The ageing test

A year of stream time takes about ten seconds. Three things had to be got right before it could see anything:

- **Whose memory.** The simulator's own records grow all year, so the test's allocator marks each block that is allocated while a node's code runs.
- **Restarts hide leaks,** since every epoch starts afresh. So workers crash daily early in the first month and in the third and fourth, and never again, and one node of each kind never does.
- **Bounds must be reached early,** or a cache that is still filling looks like a leak. The test shrinks them.

Its first run showed memory up 10% and the store up 15%. That was the test's own traffic, which left one more subscriber flagged each day. It found no growth in the engine
beyond what is mended above. It did show that a new node could not start on a control log trimmed to less than the stretch that it searches for a snapshot.

"No larger" needs an allowance, since no two months are scheduled alike. I tried three:

| The last month's mean may be | Outcome |
|---|---|
| Within 5% of the second's | One seed of eight failed on the control log, 158 records to 167, with no trend. With uneven pauses and an earlier trim, one of sixteen still did, on 38 objects to 40 |
| At most the second's peak | It cannot see a leak: memory peaks at 1.6 times its mean |
| **Within 0% for ids, 3% for memory, and 10% for the store and the logs** | 18 seeds of 18 pass. Their months differ by up to 1.6% in memory and 6.2% elsewhere, either way |

What does grow, grows by far more:

| Planted | Second month | Last month |
|---|--:|--:|
| The lead leaks 56 bytes a superstep: bytes of memory | 1,807,822 | 2,170,325 |
| The control log is not trimmed: its records | 1,676 | 14,349 |

After the year comes one busy day. Of the 11 to 14 MB that it takes, 1% stays; without the rebuilding above, 27% did.

### What the allowances hid

Those allowances were widened after the test had failed: 5% for everything failed one seed of eight, and 1% on memory failed six of sixteen.
That is only right if the failures were noise, and nobody had shown that. So the same test was run for 36 months, and four seeds were read month by month.

- **The store and the logs were noise.** Monthly means moved by up to 7% either way, with no trend. A mean depends on where the sweeps fall.
- **Memory was not only noise.** Nearly every month after the fourth was above the second, by about 0.7%. Counting live blocks showed a step, from about
  1,850 to about 2,020, across the months with recoveries. It looked like a leak for each epoch, but 261 restarts of workers left no more blocks than 58 did.
  It is bounded, and the test had compared a cluster that had never recovered with one that had. I did not trace which structures hold those blocks.
- **After that step,** seven months at the end of the third year held 1 to 5 kB more than seven in the first, of 1.75 MB, in all four seeds. Nearly as
  many blocks were live, and single months differ by more than that. I could not tell it from buffers that reach their largest size late.

So the test now has recoveries in its first month too, and it also compares like with like. After the second month and the last, the window is emptied, and
each size is taken at its lowest over many checkpoints and trims. The checks of the means remain.

| With an empty window | Last less second, 16 seeds | Allowed | What the mean alone allows |
|---|--:|--:|--:|
| Gaps in ids | 0 | 0 | 0 |
| The control log's records | 0 | 0 | 12 |
| Bytes of memory | -8,149 to 7,993 | 12,288 | 52,000 |
| The store's bytes ([since replaced](bugs/ageing-test-judges-luck.md)) | -550 to 513 | 1,024 | 3,500 |
| The workers' disks, in bytes | -30 to 44 | 100 | 1,000 |

These limits were set from those seeds, and sixteen new ones then passed. The counts of objects and of updates have no steady floor (-12 to 8, and -4 to 7),
so beside their means they are judged at rest, when nothing needless may be left of either. A planted leak of 2 bytes for each wave that the lead makes now fails the test, with 24 kB, which is half of what the mean allows.
So does one of 32 bytes on each node for each epoch. One of 8 bytes for each epoch still passes.

### Seed 100

Later, memory's mean rose by 4.0% on one seed of 32. Counting live blocks by size, sample by sample, showed no slope but steps of 480 kB, and one set of
fixed buffers with each step: a whole worker. The first month's crashes had put a worker in quarantine until five days into the second month, so that
month's mean was partly of two workers, and the last month's of three. The engine was right and the comparison was not. The test now waits, when its crashes
end, until every worker is back at work. No allowance changed.

### What still grows

Under `up`, a node's output is copied and truncated at 16 MiB. A library that rotates is a writer, so the supervisor would have to read each node through a
pipe, and a supervisor that stalled would stall them all. Audit files are the operator's to rotate, since none may be dropped unasked.

Still growing, and listed in [operations](finer-rules/storage.md#trimming): bulk imports' objects and audit files. Deleting an
import behind a trim needs a record of which objects those positions named, and a guard against the same object being logged again meanwhile.
