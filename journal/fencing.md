# Fencing a failed broker

**Superseded by [replicated-log](replicated-log.md).**

## The problem

Kafka acknowledges a record only once every replica in sync has it. So the loss of *any* broker, leader or not, stopped all writes and results until Kafka missed it.
`brokers.sh` showed 3.0 to 5.2 s at 20,000 updates a second. With two replicas hiding the loss of a worker, that was the longest stall that a user met.

## The options

Prototypes on `4e79d53`, with 400 records of 12 kB a second, on six cores of a busy machine. Times are in milliseconds.

| Option | Append in calm, p50 | A follower freezes | The leader is lost | Verdict |
|---|--:|--:|--:|---|
| Kafka as it was | 15 | 2,774 | 3,353 to 4,285 | With shorter sessions, a new controller fences healthy brokers |
| **Ask Kafka to fence a silent broker** | 12 to 30 | 304 | 202 to 439 | Chosen. Safety stays Kafka's own |
| Two partitions, and a second attempt after 150 ms | 13 | Not tried | 184 to 226 | Needs six brokers, and everything assumes one log |
| Our own log on raft-rs | 1.3 to 2.1 | 6 | 171 to 250 | Restart, trimming, membership, TLS and the keepers' protections would all have to be built |

## Decisions within it

**The probe is `DescribeProducers`.** The prototype's `ApiVersions` misses a hung disk. Comparing the replicas' ends would miss it too, since Kafka moves the end before it syncs.
A probe of the disk by the keeper would add syncs to a disk that is already the bottleneck. `DescribeProducers` waits for the lock that an append holds while it syncs, on followers too.
So one measure covers dead, frozen, cut-off, hung and slow brokers. It holds one of the broker's threads meanwhile, so there are three more.

**Votes go through the controllers' log.** A port between the keepers would need its own TLS and firewall rule. A vote is a setting of the suspected broker alone, since a setting of all
brokers makes each reload its configuration. In one trace, 16 ms passed from the first vote to the fence, and 70 more until the new leader led.

**Only the active controller's watcher gives orders.** The prototype's threads raced, and fenced two brokers of four. Kafka's heartbeat cannot be made conditional on the in-sync set,
so orders are given one at a time, just after reading the metadata. Kafka itself could still drop another replica in those few milliseconds. Writes then pause until the fenced broker's next heartbeat, and nothing is lost.

**Suspicion is relative,** to the third quickest of the other brokers, since writes would still wait for that one. On a starved machine all are slow, and none stands out. A false alarm doubles that broker's limit.

**Clients need no hook on their sockets.** The prototype shut them through `/proc`, and the plan was to use librdkafka's `connect_cb`, which the Rust binding lacks.
But the library drops any broker that an answer no longer lists. The trouble was only that it puts its questions to the broker that it spoke to last, which is the frozen one.
`DescribeTopics` can name a broker, so an overdue client asks the followers in turn. A broker with a hung disk still sends heartbeats, and so is fenced again after each.

**The confirmation of a batch's copies** went only to the broker that had acknowledged it. If that fails just then, its successor now confirms instead, once it has committed the batch.

**Elections are hastened by `EndQuorumEpoch`,** which each watcher sends to its own controller, and only while a broker needs fencing. Kafka's pre-vote supplies the second opinion.
Shorter limits for the controllers gave 0.5 to 1.2 s in the prototype, against 1.1 to 2.3. They were not taken, since controllers with slow disks already struggle to elect.

**A frozen gateway** cost the Rust client 1.7 s in one run, as it waited for a probe to time out. Giving up sooner would abandon long requests whenever a gateway pauses.
So the request is repeated at another gateway once a probe is 100 ms late, and the first success counts.
The Python client waited 15 s. It has no cheap way to run two attempts, so it abandons the first, and allows each further attempt longer.

## Results

These are single verified runs of the dev build, on five cores of a machine with a load average of 110 to 225. They are the worst freshness after each fault, in milliseconds.
The probes' own cost in calm has not been measured.

| Fault | Updates a second | Worst freshness |
|---|--:|---|
| Each broker is frozen | 10,000 | 480, 438, 342, 491, 566 |
| A broker is killed | 10,000 | 530 |
| A gateway is killed; frozen | 10,000; 3,000 | 305; 311 |
| A coordinator is frozen | 3,000 | 221 |
| A zone is frozen, without the active controller | 3,000 | 414, 355 |
| A zone is frozen with it, before [the last fix](zones.md) | 3,000 | 1,118, 1,703, 1,518, 3,311 |

The runs at 3,000 a second had their disks in memory.

### Against the release, at 200,000 updates a second

Release builds took turns, three times each, on a 32-core machine that ran nothing else, with `RATE=200000 SUBSCRIBERS=1000000 WORKERS=8 HARMS=freeze SEED=61207`.
`brokers.sh` had `GAP=10`, which freezes for 4 s, and `zones.sh` had `GAP=14` and freezes for 5 s. To save time, both passed `--bulk --verify sampled --samples 4` to `bench`.
Every run below passed that check, which leaves out `fraud`'s scores and ring list. The figures are the worst freshness after each fault, in milliseconds, and semicolons separate runs.

| Frozen | `4e79d53` | `b8781cd1` |
|---|---|---|
| Broker 0 | 4,162; 2,824; 3,017 | 363; 340; 302 |
| Broker 1 | 3,956; 2,731; 3,018 | 459; 385; 492 |
| Broker 2 | 2,926; 3,573; 3,010 | 377; 328; 325 |
| Broker 3 | 5,932; 5,365; 347 | 318; 264; **529** |
| Broker 4 | 6,038; 5,452; 4,729 | 468; **605**; 419 |
| Coordinator 0 | 319 | 277; 296; 286 |
| Gateway 0 | 1,958 | 441; 407; 437 |
| Zone 0 | 7,624 | 1,430; 595; 1,355 |
| Zone 1 | 5,776 | 492; 611; 489 |
| Zone 2 | 6,502 | 1,263; **2,337**; **1,721** |

**The bold figures miss the aims,** which are 0.5 s for a broker and 1.5 s for a zone. The cause has not been traced.

The release has one run of `zones.sh`, made afterwards on a fresh machine of the same kind. Its first three stopped before any fault, since the script named a third coordinator, which the release lacks.
In that run, 77 writes and 768 reads were refused. The newer build refused none.
