# Screening every call

An operator asks about each call as it is set up: 200,000 reads a second beside 200,000 updates. `5268c5a4` answered 155,000, over a second late, on 12 cores of gateways, and in the drill `bench` got no answer at all.
Every read went to a home, and nothing was ever refused. **All figures here are single runs on a busy machine,** whose speed varied by half. The whole target was not run.

## The scores in the gateway

| Option | Why not |
|---|---|
| Cache the homes' answers | Every superstep would empty it |
| Follow the alerts' history | Backups keep none, and a repair, a leap or a full run leaves a gap, each with its own rule |
| Workers send to a list of gateways | They have no such list, and would need to buffer for a slow one |
| One table for all replicas, by cutoff | Replicas pass over different cutoffs, so one's changes do not fit another's state |
| A hash table | About 26 bytes a score. A sorted array for each bucket takes 12, and a lookup was under 1% of the profile |
| **Ask each home for its changes, and trust only its checksum** | Chosen |

A home keeps a count and a checksum of each bucket's scores above 0, and 2 MiB of recent changes, for its second copies too. A gateway has one question waiting at each home, which is answered when the next superstep is *staged*.
So the changes are there before the superstep is complete, and the table shows it on reading that in the control log. A home that is 5 ms late has its backup asked.

Changes are only a hint. Wherever the gateway's checksum then differs from the home's, it fetches those buckets whole. A start, a gap, a full run, a repair, a resize, a restore and a new model are all that one case.
The simulator's `screenings` passed 120 of 120 seeds at its first run, with 82,000 screenings from memory and 13,000 at homes.

Each superstep costs a gateway one call to each worker. 100 workers were run. For 600, at 20 supersteps a second, that is an estimated quarter of a core.

One core served, with 96 connections, skewed numbers and a tenth unknown. The build is `fast`.

| Server | A second | µs each |
|---|--:|--:|
| Redis, keys absent | 122,000 | 8.1 |
| Bare axum | 91,000 | 10.8 |
| Screenings with a floor, four runs | 43,000 to 72,000 | 14 to 24 |
| Screenings with none, on the folder's log, two runs | 24,000 to 27,000 | 35 to 41 |
| `/v1/subscribers`, three runs | 27,000 to 44,000 | 23 to 38 |

The profile is flat, with 60% in the kernel. **Under `bench` it is worse.** Two gateways of one core each, beside 20,000 updates a second, were offered 66,000 screenings a second, and fell behind: the median was 209 ms, and 2% were missed.
The stream alone took 0.56 of their two cores, and `bench` had up to 2,700 connections open. Without a floor, 27% were missed. At 50,000 a second, with a worker frozen for 3 s, 1.7% were, and the gateways were saturated there too.
Those runs predate the last changes to shedding and to late reads.

## Shedding

| Attempt | Outcome |
|---|---|
| Refuse a request that has itself waited 5 ms | It never refused. With 3,000 connections tokio served half within 5 ms and 1% after 740, since its local queue overflows into a global one |
| Count the connections that are woken and not yet polled | It refuses. A paused process has a short queue, and so sheds nothing |
| Refuse a connection at most four times a second | Refusals were a third to a half of all answers |
| **At most once a second** | Chosen |

These are answers a second, as a share of those with 96 connections, when 3,000 connections ask as fast as they can. The last two rows are from the tests' build.

| | Screenings | `/v1/subscribers` |
|---|--:|--:|
| No shedding | 85% | 73% |
| Four refusals a second | 41% | 33% |
| One | 50% to 75% | 80% |

**The target of 90% is missed, and shedding has not raised the rate.** A refusal costs what a screening does, and many connections are dear by themselves: bare axum fell to 59% with 1,000.
What shedding gives is a median of 5 ms where single reads had 147, and a prompt answer to a client that heeds it. Not shedding screenings at all is worth a fair trial.

That trial became the rule: **a screening from memory is never shed.** One that asks a home still is.

## The fast path

Under `bench` a gateway's profile was flat, but 58% of it was outside the kernel: hyper, the middleware, their allocations and their locks. Screenings also shared one queue with writes, and with the task that keeps the table up to date.

| Option | Why not |
|---|---|
| Trim the middleware further | No function had more than 2% |
| Redis's protocol on another port | A second way in, with its own tokens, TLS and budgets |
| A parser of our own in front of hyper | It would need its own copy of every check, and one odd request would slow its connection for good |
| **Lend the connection out after four like screenings** | Chosen |

The middleware judges a connection's headers, and the fast path answers only requests with those same headers. Whatever else comes goes back to hyper unread. HTTP/2 has no fast path.

These are single runs of **the tests' build,** which is far slower than a release, on a busy machine. Each gateway has one core, the log is replicated, and `bench` also sends 5,000 updates a second.

| | Before | With the fast path |
|---|--:|--:|
| One gateway, 96 connections, answers a second | 34,000 | 65,000 |
| The same in pipelines of 16 | | 203,000 |
| 3,000 connections | 13,000 | 43,000 |
| The same without a floor | 13,000 | 27,000 |
| Two gateways, 40,000 a second from `bench`: p50 and p99, in ms | 14, and 2% missed | 0.5 and 12 |
| The same without a floor | 204, and 1% missed | 7 and 93; with a profiler, 35 and 235 |
| The same with a floor at 66,000 a second | | 88 and 224 |

**So no target is shown to be met.** With 3,000 connections a gateway keeps 66% of its rate. The release build is yet to be timed.
At 30,000 a second, half without a floor, a frozen worker and a killed one each failed none. Nor did a stall of both gateways for 2 s. The slowest read was 188 ms about a second after it, and 45 ms a second later.

## What a second reader found

- With tokens, screenings that the gateway itself sent to the homes were charged twentyfold, and so held to 12,000 a second just when a worker had failed.
- A stream of HTTP/2 stopped counting as a connection once its client had room for one byte of the answer. So each connection could leave 256 answers unread. Streams did not count in the queue either.
- A changed bit in a gateway's table would have been served for ever. Each score now has a byte of parity, which a lookup checks at the entries beside which it ends.
- The simulated year grew by 650 kB. A home's changes had a bound of their own, which no month reached, and a gateway's emptied buckets kept their room.
- **Open:** a home reads its whole index for each page of 262,144 scores, one page at a time. With 100 million vertices on a worker, ten gateways would take an estimated several minutes to load, and ask the homes meanwhile.

## `bench`

A read that was given up dropped its connection, so a stall ran `bench` out of ports. Now a connection waits for its answer, a read that is too late is never sent, and 16 connections are opened at a time.
Reads over 200 ms old wait behind newer ones, so that a backlog does not delay those too. At first the oldest of them went first, and so were given up on their way.
Two gateways of the tests' build shared a core, and were stalled for 7 s under 8,000 single reads a second. Reads that were due during the stall were missed, a fifth of all. Within about 2 s the slowest took 138 ms. At 22,000 a second they answered 16,000, and `bench` did not get stuck.

## What did not work, or was not tried

- **The greedy reader.** Its plain reads alone took the median freshness from 20 to 54 ms, and no other abuse took it above 34. So a read was charged twelvefold once its token had used its whole rate for a second, while the gateway's threads waited for cores.
  The median still went from 22–25 to 56–62 ms: a reader that is itself short of CPU never uses its whole rate. The commit "Charge a greedy reader more while cores are short" has it, and the next takes it back.
- **`/v1/subscribers` at 25 µs of a worker.** With four homes it is 5 µs at saturation, and 60 at 5,000 a second, where no call is shared. With 100 homes the workers' own 2.5 cores hid the figure. Only waiting for more reads would fill the calls.
- **A write of one update** costs a gateway 240 µs on the folder's log. On the new one it was 303, in the tests' build, with a flat profile. Each write makes an append, asks the witnesses and is read back, and only writes that the log answers together share a vote.

## HTTP/2

Each stream is given the entry of a connection, so the budgets, eviction and revocation needed no second set of rules. Without HTTP/2, the console's tabs share three Web Locks for their feeds.
