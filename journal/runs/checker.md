# The checker

The checker judges Tidewater from outside. It was written from the documents alone, without sight of the engine, the
gateway, the storage or the transport. It puts a cluster under load over plain HTTP, writes down all that its clients send
and get, and holds that history against each promise. The graph and the scores are recomputed from what the *clients*
sent, never from the cluster's log.

It is `testing/checker`, and runs in every fault test. So that it need not be trusted alone, the [black-box test](../../testing/blackbox/README.md)
shares no code with it. That lists every promise, and judges campaigns on separate machines.

## Running it

Against any cluster that nobody else is writing to, while you cause faults in it:

    cargo run --release -p tidewater-checker -- run --url http://ash:7400,http://birch:7400 --duration 1h

The binary needs nothing but the URLs, each of which must lead to one gateway. By default there are 50,000 subscribers and
5,000 updates a second, and **they stay in the graph**. It prints violations as it finds them, and ends with a verdict, the
share of reads answered and the longest stall. It exits with 0 if every promise held. `--history FILE` keeps the record, and
`tidewater-checker check FILE` judges it again.

The fault tests start their own clusters, on real Kafka:

    cargo test -p tidewater --test faults -- --show-output
    STORM_SEED=7 STORM_ROUNDS=200 cargo test -p tidewater --test faults storm -- --nocapture

A test that fails keeps its history, and says where. Partitions and full disks need root or user namespaces, and fail with that message otherwise.

## The clients

- **Writers** insert, expire, flag, clear and unflag, on edges of their own and on each other's. They retry on another gateway,
  send a batch to two at once, number out of order, repeat each other's ids with the same or another content, close their gaps
  and then use a closed id, and send bad rows. The graph has hubs, busy numbers, late calls, saturated weights, the ids 0 and 2^64-1, and people who change
  circles, so vertices never stop migrating.
- **Readers** stay on one gateway with a floor of 0; go from gateway to gateway with no floor; hop between gateways with `min_superstep`; read the latest write with
  `min_cutoff`; look up suspects; follow the alerts; and export all four tables from a pin.

## The promises

*Checks* are in [testing/checker/src/judge](../../testing/checker/src/judge), and all of them run in every fault test.
[falsified.rs](../../crates/tidewater/tests/faults/falsified.rs) shows that each can fail, with 24 lies told about a true history.

| Promise | Check |
|---|---|
| An acknowledged update is never lost | `durability`: each batch flags a subscriber of its own, which must show at exactly the cutoffs that have the batch. And `graph` |
| An id applies once, however long ago it was seen | `graph`: every exported edge, weight and time |
| A batch is in the log whole or not at all, and a retry is always safe | `graph`. A batch whose answer was lost may show early, but never in part, and never vanish again |
| Nothing of a refused batch is applied | `refusals`, `graph` |
| A batch sent after another was acknowledged gets a greater position | `order` |
| Each call leaves the window at its end, and no sooner | `graph`, in the tests with a window |
| Results equal one machine's at the cutoff, and are never partial | `results`: scores, 404s, rings, suspects, lookups and counts |
| An export that cannot be finished never looks complete | `results`, `graph` |
| Each vertex and its edges have exactly one owner | `owners`: every vertex once, on the worker that the subscribers' export names. `graph`: every edge once |
| Every read names its superstep, in headers and body alike; a pin holds one still | `refusals` |
| A superstep always means the same cutoff, and a later one never a lower | `tags` |
| One gateway never goes back, even across its restart | `monotonic`, over all clients of the gateway |
| A read with no floor is not older than any gateway's earlier answer | `monotonic`, over all clients of all gateways |
| `min_superstep` and `min_cutoff` are honoured | `monotonic` |
| Each alert is told once, in order, or covered by a gap | `alerts`. With several replicas, each event is also held to the reference at its own cutoff, up to about a million recomputed edges between two exports |
| Trouble gives silence, 503, or 429 with `Retry-After` | `refusals` |
| A fault costs only time | `progress`: in the end every batch is acknowledged, exported and visible on every gateway |

The faults that the tests cause are in [crates/tidewater/tests/faults](../../crates/tidewater/tests/faults). After each, the cluster must carry on with
no operator. Checkpoints are taken without a pause and vertices keep moving, so faults fall during both.

| Promise | Tests |
|---|---|
| Any worker may die, freeze, or return with an empty or old disk; survivors or a spare take over | `nodes` |
| A standby coordinator takes over; a stale coordinator, leader or gateway does no harm | `nodes`: they freeze in pairs and thaw epochs later |
| Scores and rings are served through the loss of any one machine | `nodes`: with every coordinator frozen, so that no recovery can help |
| With two replicas, either may be lost, and the feed of alerts moves to the other | `replicas` |
| The log survives the loss of any broker or controller; `up` replaces an empty or restored disk | `kafka` |
| Any one of three zones can be lost, and the cluster heals when it returns | `zones` |
| Under `kafka node`, no broker's or controller's disk erases anything after a full stop, be it old, empty or damaged | `disks`, which reads back every acknowledged record |
| `up` resumes after any death, on any number of workers; workers can be added and retired | `resizing`, with kills in between and a crash during the recovery from a crash |
| A corrupt or missing checkpoint costs only a longer replay | `checkpoints`: flipped bits, short files, swapped files, none |
| A slow or dead store does not stop supersteps | `checkpoints`: SeaweedFS frozen and killed, and workers wiped meanwhile |
| Trimming is safe; without the checkpoints, the cluster halts and serves nothing wrong | `checkpoints` |
| A partition may pause things, but never gives a wrong answer | `partitions`: fifteen network namespaces; one-way cuts, two halves, cuts inside Kafka |
| Writes get 429 once supersteps lag | `overload` |
| Near the memory limit inserts are refused, expiry frees memory, and no worker dies | `overload` |
| A full disk loses nothing | `full_disks`: every worker's, the store's, and a broker's |
| All of that holds when two things fail at once | `storm` |

## What it does not check

- **Three synced copies.** Killing a process leaves the page cache whole. That takes a power cut, on separate machines.
- **Every score at every superstep.** Each export is recomputed whole, and each flag of a batch is judged. Other single
  reads are recomputed at up to four cutoffs between exports, chosen around the longest pauses.
- **Conflicting writes that are under way together.** Nobody outside knows their order once an answer is lost. Writers
  insert the same edges at once, but take turns to expire them. The simulator, which sees the log, has no such limit.
- `suspicion`, `cdlp` and `pagerank`, explanations, contacts and ring members, imports, feeds, backups, TLS, and format versions.
  These have tests of their own, without the checker's faults. Nor does it change the log under a running cluster.
- **Speed.** It reports stalls, and sets no limit on them but three minutes.

It lets stream time move without a call only while inserts are refused for want of memory: no faster than real time, never past the
present, and never back. Its own calls never leap, so one that [waited](../finer-rules/writes.md#leaps) would count as lost. On a cluster that
already holds a graph, it takes that graph on the cluster's word. With a window, it refuses a graph that has edges of several calls, since
an export says only when the latest will end.

## The soak

    cargo build --release && benchmarks/machine/soak.sh 3600

This is the long test, for what builds up slowly. A million subscribers send 25,000 updates a second to six workers on Kafka,
under a window of a week, which passes in about 13 minutes, so the graph is replaced four times or more. About once a minute a node of any role is killed or frozen,
or a worker loses its disk. A restart would hide a leak, so one worker, one gateway and one coordinator are only ever frozen.

- **No difference:** `tidewater verify` runs every six minutes, and at the end. It holds the cluster to its log; that the log
  has all that clients sent is for the checker to show.
- **No drift:** after a quarter of an hour of warming up, the median of the last third may exceed that of the first by 10% for
  the cut and workers' memory, and by 25% for freshness, disks and other nodes' memory. The log grows by design, about 7 GB
  in the hour, and is only reported.

It draws each of these in `target/benchmarks/soak.svg`. It needs about 4 cores, 8 GB of memory and 10 GB of disk. Leave
the machine to it, since other work shows as a drift in freshness. For a shorter run, give fewer `SUBSCRIBERS`.

These are all its runs, each with some 58 faults and 90M updates. **None found a difference. The first two failed on drift,**
and each led to a mend. The last three were on machines with no other work. The workload has changed since, and no whole soak has run on it or on the present code.

| Commit | Seed | Verifications | Gateways' memory | Workers' | The store | Cut | Freshness | Its ninth decile |
|---|---|---|---|---|---|---|---|---|
| `db6798e` | 8801 | 8 exact; 2 broke off | **+67%** | 0.1% | 2.8% | -1.3% | Improved, as a busy machine grew quieter | |
| `e70023d` | 8801 | All 10 exact | +7.7% | 0.0% | +0.7% | +1.0% | **+26%,** from 58 to 73 ms | **+30%** |
| `6271ca2` | 8801 | All 10 exact | +0.9% | +2.7% | +0.6% | -0.8% | -2.6%, from 59 to 57 ms | -17% |
| `6271ca2`, on a slower machine | 8802 | All 10 exact | +2.9% | +0.4% | +0.6% | -1.1% | +9.4%, from 110 to 121 ms | +2.7% |
| `2a6b085`, before the second mend, likewise | 8802 | All 10 exact | +6.8% | +0.6% | +1.8% | +0.3% | +11%, from 151 to 167 ms | -12% |

The first failure was [a gateway's memory while `verify` read the log](../running-out.md). In the second, `verify` slowed the cluster and
came to run all the time. It is now eight to ten times as quick. That [explains under half of the drift](../soak.md), since the old
code also passes when left alone; other work on the machine is the likely rest.

![The third run's memory, disk, cut and freshness](soak.svg)

## Verdicts

All ran on one machine of 32 cores that other work kept far overloaded, which tests safety but says nothing of speed. The runs on
`a940497` repeat the check after both findings were mended. Each was made once, by someone who wrote neither Tidewater nor the checker.
The *acceptance check* is another test from outside, which is kept outside this repository.

| Commit | Run | Verdict |
|---|---|---|
| `0e2d7ad` | The first 15 fault tests | **Broken:** finding 1. One false alarm, below |
| `000dabc` | All 17 fault tests, in 348 s | **Broken:** finding 2, in one test. The other 16 held |
| `000dabc` | 8 minutes, 50,000 subscribers, 2.5 million updates, a window, and 64 random faults in pairs | Held. 99.8% of plain reads were answered; the longest silence was 1.4 s, and the longest stall 46 s. The checker took 300 MB and 68 s of user CPU time |
| `7e82cfd`, `000dabc` | The acceptance check on Kafka: five minutes, eleven faults | Passed both times |
| `a940497` | The same acceptance check on a new seed, with 20,000 subscribers and 2,000 updates a second | Passed. Freshness was 10.4 s at worst, with a crash of the whole cluster among the faults |
| `a940497` | `storm` on two new seeds: 5481 for 65 rounds (220 s), and 5540 for 110 rounds (368 s) | Held both times, over 1.3 million updates and 350 faults. 99.5% of plain reads were answered; the longest silence was 2.0 s, and the longest stall 5.5 s |
| `a940497` | The freezes that reproduced finding 2, for 80 s | Held. Each of 1,472 acknowledged requests is in the log once, at the position that it was told. Another 62 failed |
| `77e9f44` | All 19 fault tests; `storm` on seed 8812 for 268 s; the acceptance check with eleven faults, on a new seed | All held |

1. **A broker that was cut off from the rest of Kafka, but not from Tidewater, stopped supersteps** for as long as the cut
   lasted. Nothing wrong was served. Mended in `7acf80f`; the test is unchanged.
2. **A batch showed at a cutoff before its position.** When Kafka stalls for about five seconds, one request can enter the
   log twice and be told the later position. With all of Kafka frozen and then thawed in two steps, that happened to 19 of
   1,357 acknowledged requests. None was lost or applied twice. The failed test kept no history, so that this was its
   cause is inferred from its one whole extra batch. Mended in `2154a7a`.

The checker itself was wrong twice. It let a refused insert move stream time only while its batch was in doubt, and it ended a
run before the later position of a batch sent to two gateways had been exported. The partition tests also failed to restart
nodes that gave up on a Kafka that was slow to start. A second reader has since checked these changes to the checker, and
tightened the partition tests' rule for restarting a node.
