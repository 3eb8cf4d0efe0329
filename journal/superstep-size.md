# How large a superstep is

All figures are from a busy virtual machine, with call fields and `suspicion`.

## Under a stream: 20 ms apart

**The problem.** A full batch used to end the leader's wait at once, so under a thick stream supersteps ran back to back. Whatever made one quicker was spent on more of them: switching off 20 µs of an update's work saved 7, as they rose to 67 a second.

**The rule.** A second token bucket holds for any batch, at 20 ms. The first five supersteps after a lull do not wait, so a few lone writes are as quick as before. Neither does a pin, a cutoff that another replica has listed, or a wave that is full. The wait for a thin stream is never under 20 ms either, which changes it only below five workers.

**What it gains.** The replay gives the cost of a superstep's size by itself. On one worker of `lanes` with 100,000 subscribers, an update took 6.7 to 9.9 µs at 100 a superstep, 5.8 to 7.6 at 1,000, and 4.5 to 5.8 at 10,000. Real clusters at 100,000 a second now run 44 to 49 supersteps a second, and the paged core ran 56 before. The rule was not timed alone on a real cluster.

**What it costs.** Up to 20 ms of freshness on a cluster that could have gone quicker. One who writes and waits again and again is a stream too.

## During a backlog: portions

**The problem.** A superstep took all that had been read, up to 2 million updates, so results stood still for seconds.

A superstep now takes about 250 ms of work. The hard part is that some supersteps cost much the same whatever they take: on hundreds of workers, or with a program that every change reaches everywhere. These rules were worked through on paper, and none was built:

| Rule | Why not |
|---|---|
| The last superstep's pace times 250 ms | With 240 ms of fixed cost, portions shrink to nothing and the cluster never catches up |
| And at least a quarter or a half of the backlog | A long backlog still gives supersteps of seconds |
| And at least what arrived during the last superstep | No cap at all in a surge. With a fixed cost of 3 s, one batch of a million takes 100 supersteps |

**The rule that was built** remembers the latest superstep of each size, by powers of two, for a minute. A portion is what fits in 250 ms, but no smaller than the smallest size that has been seen to go at three quarters of the pace of every larger one. Until there is such a size, portions grow fourfold. In the unit tests' model, a million updates at 5 µs each take supersteps of 240 to 250 ms, and with a fixed cost of 240 ms or 3 s they take five supersteps.

- So the cap may cost up to a quarter of the peak rate, and supersteps are longer than 250 ms wherever it would cost more. Three real machines with 40 million subscribers settled at 470 ms, and [two overloaded runs](lanes-threads.md#real-clusters) at about a second.
- Repeats and calls outside the window do not count, since they cost nothing.
- A backlog that is quicker to compute from scratch is still one full run.
- Among replicas only a proposed cutoff is capped. One that lags must still leap.
- Catching up after a full run used to end when supersteps stopped getting shorter, which portions do at once. It now lasts through them, for up to a minute, and migration follows one portion in eight.

Its gain in freshness on a real cluster was not measured by itself.

## The leader's serial work

The plan was to sequence and address the next wave on other threads, since the leader seemed to take a microsecond an update more than the others. In a profile of four paged workers at 100,000 updates a second it did, but nearly all of that was in its own share of the graph.

| µs an update | |
|---|--:|
| Dropping repeats, noting times, and addressing | 0.10 |
| Packing, in all three hops together | 0.18 |
| Decoding the log, which is on the I/O thread already | 0.06 |

So only the packing was moved. The leader sends a long wave as messages of 32 KiB, and every worker's lanes pack and unpack side by side. Sequencing ahead would need a speculative copy of the sequencer in every superstep, since checkpoints and conditional marks read it at the cutoff, and would gain at most 0.1 µs. It was not built. Taking results into the homes' tables is the larger serial part: on three real machines, commit and publish took 0.8 µs an update on the driving thread.
