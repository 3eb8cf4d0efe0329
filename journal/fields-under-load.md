# Fields under load

## The problem

With call fields, the workers' memory [rose under a stream and again in a surge](drill.md). At 40M subscribers, computing took 70% of a superstep while half of the cores were idle.
**Nothing was changed.** Each figure here is from one run, and the local ones are from an overloaded machine, where results fell up to 43 s behind.

## Memory

Pieces are not the cause. With 1.2M subscribers on 4 workers, at 30,000 updates a second and five times that for 10 s, the workers had this much anonymous memory, in MiB:

| | Loaded | Peak | Afterwards |
|---|--:|--:|--:|
| With repairs | 241 | 815 | 592 |
| Without | 188 | 784 | 592 |

Why the pieces do not show afterwards is not known. `bench` also counts each worker's mapped files, about 25 MiB, which is 10 bytes an edge at this size.

A heap profile of one worker of three, with 600,000 subscribers, had 204 MiB at the peak of a surge and 141 at the end.

| MiB | Peak | End |
|---|--:|--:|
| A wave's messages: addressed, framed and unpacked | 57 | 0 |
| Allocated in editing edge pairs | 41 | 6 |
| Pieces and their tails | 25 | 25 |
| Activities | 14 | 14 |

So the surge's share follows the backlog, all of which one superstep takes. `memory_limit` bounds a wave, and without one it may have 2M updates. Activities follow the graph, and grow as each subscriber first calls.

## Computing

`tidewater-replay --subscribers 600000 --workers 4 --fields sent --no-pieces --no-undo --rate 3000 4000:150 4000:150` took 23.5 µs an update in its second stage, in a development build: 8.3 to apply, and 14.5 to compute.

The guesses were hubs, shared handsets and recent calls. A profile of 8 workers with 1.2M subscribers bore out none. Of the engine's functions the largest was `Calling::of`, at 6.5%, and looking up shared handsets took 1.2%.
The eight busiest threads had 5.8 to 10.1% of the samples each. A hub of a much larger graph is not ruled out.

At 40M, one machine of each replica lost much time to its host: 714 and 1,363 ms a second over 8 cores, where the best lost 10. Every exchange waits for the slowest worker, so that may explain the idle cores. It was not tested.

## What to try

- Work out a subscriber's features of fields once in a superstep. Each round that scores it decodes its activity again.
- In `Partition::admit`, ask whether a slot is owned and has edges before reading its page of activities. That read took 2.2%.
- Smaller waves by default, which would shrink the messages of a surge.
