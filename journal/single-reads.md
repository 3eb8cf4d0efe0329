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
The figures for reads without a floor are with polls.

The simulator's `polled-floor` caught a poll that asks half of the coordinators in 8 of 8 seeds, one that asks only the leader in 6, and one that counts for ever in 8.
