# Single reads for machines

A switch wants a read for every call as it is set up: 200,000 a second at a p99 of 10 ms, on eight cores of gateways, so 40 µs each.
In the headline run the gateways took 80 s of CPU in 20 s, beside 20,000 reads a second. A read with no floor took an append, 10 ms on Kafka, and `bench` never made one.

## The load

`bench` now reads on threads of its own, over plain kept-alive connections with one request at a time on each, and parses only heads. Pipelining would be cheaper still,
but would flatter the gateway, since few clients do it. A read goes to the gateway with the fewest under way, and to a second if that fails, refuses or takes 200 ms.
An answer that is older than one which had come before the read was sent fails the run.

## The cost of a read

A gateway's profile was flat: a third in the kernel, and no function of ours over 2%. So these changes remove whole steps. They were not timed apart, because the machine's load average was 100 to 600.

| Change | What it removes |
|---|---|
| One call under way to each worker, shared by the reads that came meanwhile | For all but one read of a call: two frames, a task and a timer at the worker, and its waking |
| A read that its home answers in time passes no selector | Two or three timers, and a listener that every superstep woke |
| `GET /v1/subscribers/DIGITS` calls the middleware and its handler directly | A clone of the inner service and a boxed future for each of the router's layers |

A worker that is 3 ms late has its buckets asked of their backups too, and no later read waits for it. Before, every read waited 25 ms for a frozen home.

Not built:

- **Gathering reads for a millisecond.** Calls would be fuller, but timers are a millisecond coarse, so 64 connections could make only 64,000 reads a second.
- **A cache of results at the gateway.** Every superstep would empty it, and callers are not concentrated.
- **A runtime for each core.** Calls to a worker would be shared among a quarter as many reads.

## A floor without an append

The floor must be at least any superstep that any gateway has shown, and no worker shows one before its `Complete` record is read back.

| Option | Why not |
|---|---|
| The last declaration that most witnesses have | Under a stream it is always ahead, so a read would wait for a superstep |
| Ask the leader whether it has begun to log a completion | A read waits whenever it has, which is for an append in every superstep |
| Gateways tell most coordinators before they show a superstep | Reads with a floor would stop with the coordinators |
| Ask all other gateways | They have no list of each other, and a dead one would need fencing |
| A lease from the leader | The promise would rest on clocks |
| **Ask most witnesses how far the log goes, and then the leader and its backup what they have completed** | Chosen |

Showing costs nothing more: every other worker hears of a completion after one of those two has it. A poll needs both, and more than half of the coordinators.
The append is still there, and the two race, with a head start for the last winner. So a lost leader makes such reads as slow as they were, and no slower.
A replica is not asked once the floor has passed all that it declared, so a dead one costs nothing.

**What it gives up.** Witnesses that are cut off from the control log cannot know that an operator has replaced most of them. A gateway that is cut off with them would go on
answering from the past. So a poll counts only for 15 s after the gateway last found the log's true end, which it does every 5 s while such reads come. That one case then rests on a timeout.

**So polls are off by default,** behind the setting `poll_for_floor`. They were on at first, but a promise is not traded for speed. Having new witnesses wait out the 15 s would still rest on clocks, and would delay every start with other addresses.
The figures for reads without a floor are with polls. [They have since been removed](bugs/polled-floor-goes-back.md).

The simulator's `polled-floor` caught a poll that asks half of the coordinators in 8 of 8 seeds, one that asks only the leader in 6, and one that counts for ever in 8.

## Against the release

**The target is missed.** Release builds of 0.1.0 and of `fe344fe6`, which has other changes too, took turns on 32 cores. Each used its own `bench`, with 200,000 updates a second through the same two gateways of four cores.

```sh
SEED=5150 SUBSCRIBERS=1000000 SECONDS_EACH=6 benchmarks/machine/reads.sh BINARY 20000 20000:1 200000:0 200000:1    # 0.1.0: 20000 60000 200000
```

Each cell has p50 / p99 in ms, for every run. All passed the sampled verification. The host starved the first run of 0.1.0, which timed out and is left out, and slowed the last of `fe344fe6`.

| Reads a second | 0.1.0 | `fe344fe6` |
|---|---|---|
| 20,000 | 1.1 / 6.1, 1.2 / 66 | 0.8 / 51, 1.0 / 4.9, 1.6 / 50 |
| 20,000 with no floor | | 2.3 / 50, 2.6 / 61, 2.9 / 66 |
| 60,000 | 6.3 / 101, 58 / 110 | |
| 200,000 | 60% and 60% missed | 1,596 / 2,484, 2,492 / 4,020, 2,583 / 3,809; none missed |
| 200,000 with no floor | | 1,345 / 1,962, 2,214 / 3,240, 3,176 / 4,350; 427 missed in the last |

By the length of the backlog, the gateways answered 115,000 to 150,000 a second on 6.7 to 7.7 cores. 0.1.0 took 6.6 cores for 60,000. At 20,000, both took about 3.5.
The p99 of about 50 ms comes in both builds, and its cause is not known. In runs of six seconds one stall of 100 ms is enough, as when the readers open their connections.
No rate between 20,000 and 200,000 was tried on the new build, nor reads without a stream, nor reads through a fault.

## The tail

On the headline workload, the p99 of reads [rose from 20 ms to between 34 and 70](speed-against-the-release.md). **Much of that was probably `bench` itself.**

| Found | Evidence | Change |
|---|---|---|
| One thread of `bench` made up to 40,000 reads a second, where 0.1.0 used all cores | It took 30% of a core for 10,000. So at 20,000 it was slow to clear any backlog, and it could not make 40,000 | A thread for every 5,000, up to 16, each with 96 connections to a gateway instead of 256 |
| Linux doubles a process's table of descriptors on demand, and waits for all processors each time | In a small test program, the 256th descriptor took 17 ms and the 512th took 40 | Gateways and `bench` grow the table as they start |
| A read whose home was 3 ms late dropped that answer, and asked the home again | The code | It keeps waiting for the first |
| A read waited 50 ms for a silent replica, even when another had overtaken that | The code | That one is asked at once. One that is behind is still roused only after 50 ms, since that costs a superstep |

With all four, three verified runs on a quiet machine had a p99 of **6.4, 5.2 and 6.7 ms**, and a p50 of 1.1 to 1.3. `7669cd4` took turns with them, and had 14, 13 and 54, the last on a contended host.
The build just before these changes was not in that session, and they were not timed apart. So it is not known how much of the gain is the cluster's.

The highest rate was not measured again. The 115,000 to 150,000 above came from five threads, and may have been their limit. A gateway's profile is still flat, with 37% in the kernel.
