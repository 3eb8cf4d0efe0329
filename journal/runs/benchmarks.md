# Benchmarks

The number that matters is **freshness**: the time from when an update was due until a read shows it. `tidewater bench`
fixes every update's and read's time before a run, so a stall counts in full for all that it held up.

Every figure here was measured before writes and supersteps began to [wait for a put in the store](../finer-rules/storage.md#logs-that-went-back), which adds to acknowledgements and to freshness.

Without a window, the stream is half inserts and half `expire` rows. `tidewater bench --window 7d`, or a running cluster that has
a window, gets only calls. The graph starts as the last eight days of them, and stream time then runs as fast as the rate allows, from
2001 onwards: a week is about 16 calls a subscriber. The graph stays at about 7.5 edges a subscriber, half of them called on several
days, and the report gives both figures. Such runs are verified like any other.

[Placement](../../docs/concepts/placement.md) and [the comparison with differential dataflow](../peers.md) have their own pages.
`benchmarks/placement/run.py --seed 201 --build-seconds 50` draws this plot from the first:

![Cut over time for hash, frozen, xDGP, Spinner and Tidewater, against KaMinPar](../../docs/images/placement-cut.svg)

## One machine

A virtual machine with 32 AMD EPYC cores and 125 GiB runs everything: the workers, two gateways, five Kafka brokers, three
controllers and the load. Nothing else ran on it, but its host has other tenants. Build with `cargo build --release`, and run the
scripts in [benchmarks/machine](../../benchmarks/machine); each draws a new seed. Figures are of `db6798e` unless another commit is
named or they are marked as earlier, and latencies are in milliseconds.

The first three rows are [four runs of `8c285ae`](#two-replicas-and-the-learned-score). The next two are of `e70023d`: all its runs on three clusters of 24 workers, with up to eight batches in flight for each writer.

| Target | Measured | |
|---|---|---|
| 10M subscribers, 200,000 updates and 20,000 reads a second: freshness p99 at most 250 ms | 137 to 154 ms | Met |
| Acknowledgement p99 at most 50 ms | 44, 45, 46 and 51 ms | Missed in one of four |
| Read p99 at most 10 ms | 7.3 to 8.1 ms | Met |
| Workers at most 100 bytes an edge | 98 to 100 at the end of five runs, and 120 of the sixth; peaks of 120 under load, and earlier 240 while loading and placing | At the limit, and missed by peaks |
| The highest rate that holds one second; the aim was 1M a second | 600,000, at 700 to 774 ms, for 20 s | Missed |
| The fewest workers that carry 200,000 a second at one second | 6, on 5.7 cores and in 5.7 GB, at 827 ms | |
| A quarter of differential dataflow's CPU, at 500, 5,000 and 50,000 changes | `8c285ae`: 0.24, 0.15 and 0.24 of its better variant's, at worst over two seeds | Met |
| Half its latency, in less memory | `8c285ae`: 0.83, 0.25 and 0.27 at worst, in under half the memory | Missed at 500 |
| A full run for twice a plain loop's CPU | `8c285ae`: the rounds, 2.6 and 2.7 times; a whole restart, 3.9 and 4.0 | Missed |
| 600 and 1,000 workers start, migrate and stay exact | Verified in full | Met |
| Memory flat while the graph is replaced five times | Earlier: 0.80 GiB after once, 0.84 at the end | Met |
| 1M subscribers: fresh within 5 s of killing a worker or a coordinator | Earlier: 1.6 s at worst | Met |
| Fresh within 8 s of freezing any node | Earlier: 4.5 s at worst | Met |

### 10M subscribers and 75M edges: `target.sh`

Kafka, checkpoints every 3 s, and 20,000 Zipf reads a second throughout. The stream has bursts at twice its rate. Loading takes
17 to 25 s, and placement settles in a further 105 to 138 s, at a cut of 15 to 18%. Each cluster's runs are in order. After its last,
it was verified by the graph's checksum, which covers every run, and a sample of subscribers against the reference.

Two commits took turns on one machine, with the same seeds. Between them came the pacing of a base's encoding, smaller checkpoints,
and less work for the leader. Each cell is `67ab8bb` → **`e70023d`**.

| Seed | Updates/s × s | Supersteps | Freshness p50 | p99 | Worst | Ack. p99 | Read p99 | Bytes an edge |
|---|---|---|---|---|---|---|---|---|
| 8111 | 200,000 × 60 | 1,133 → **1,558** | 109 → **81** | 268 → **179** | 503 → **271** | 74 → **49** | 8.5 → **7.5** | 93 → **100** |
| | 200,000 × 45 | 1,004 → **1,421** | 91 → **68** | 375 → **147** | 498 → **187** | 79 → **39** | 11 → **6.8** | 93 → **100** |
| | 600,000 × 20 | 91 → **88** | 368 → **392** | 777 → **763** | 892 → **876** | 72 → **99** | 12 → **17** | 100 → **110** |
| | 800,000 × 20 | 28 → **32** | 1,512 → **1,318** | 2,478 → **2,114** | 2,650 → **2,304** | 231 → **120** | 34 → **27** | 107 → **134** |
| 8112 | 200,000 × 60 | 1,612 → **1,613** | 79 → **81** | 248 → **192** | 714 → **257** | 66 → **55** | 6.7 → **7.5** | 92 → **99** |
| | 200,000 × 45 | 1,206 → **1,345** | 79 → **72** | 224 → **170** | 463 → **266** | 75 → **42** | 9.7 → **6.8** | 94 → **120** |
| | 600,000 × 20 | 64 → **101** | 546 → **337** | 1,157 → **700** | 1,269 → **816** | 91 → **81** | 16 → **15** | 101 → **126** |
| | 800,000 × 20 | 24 → **31** | 1,788 → **1,251** | 3,093 → **2,474** | 3,279 → **2,591** | 455 → **122** | 36 → **25** | 107 → **117** |
| 8113 | 200,000 × 60 | 1,309 → **1,711** | 95 → **75** | 322 → **177** | 753 → **276** | 78 → **46** | 7.6 → **7.4** | 93 → **98** |
| | 200,000 × 45 | 1,128 → **1,431** | 83 → **68** | 213 → **153** | 380 → **223** | 58 → **41** | 7.5 → **6.3** | 93 → **99** |
| | 600,000 × 20 | 60 → **101** | 591 → **360** | 1,236 → **774** | 1,441 → **860** | 130 → **138** | 21 → **14** | 103 → **131** |
| | 800,000 × 20 | 23 → **32** | 1,921 → **1,206** | 2,931 → **2,413** | 3,062 → **2,562** | 320 → **203** | 31 → **30** | 110 → **115** |

At 200,000 a second, the median p99 of freshness fell from 258 to 174 ms, and that of acknowledgements from 74 to 44. **Some of that is
the host:** it kept the older commit's cores waiting for 103 to 288 core-seconds a cluster, and the newer one's for 37 to 73. On a quieter day
`db6798e` had 141 to 182 ms, as below. What is surely gone is the jump to 380 to 500 ms in each older cluster's second run, which was
[a base being encoded](../one-machine.md#the-jump-at-83-seconds). **Memory is worse,** by 6 bytes an edge, because
[compaction in the background leaves gaps in the allocator](../memory.md#six-bytes-that-came-back). With `MALLOC_CONF=narenas:1`, two runs
ended at 90 and 91 instead of 99 and 97; they were too few to show what that costs in latency.

One more run, of `f95e556` (seed 9301, 200,000 × 60, 2,785 supersteps, verified by checksum and sample), had a freshness of 47 / **212** / 532, an
acknowledgement p99 of 38 and a read p99 of 4.4, at 98 bytes an edge.

These are all the runs of `db6798e`, in which the leader logged each superstep's phases.

**The measurement has changed.** A writer may now have eight batches on their way, where it had one, so an update no longer waits
for the batch before its own. Rows marked † use `--in-flight 1`, as all earlier runs did. That adds about 7 ms to the median
acknowledgement.

| Workers, seed | Updates/s × s | Supersteps | Freshness p50 / p99 / max | Ack. p50 / p99 | Read p99 | Bytes an edge |
|---|---|---|---|---|---|---|
| 24, 7411 | **200,000 × 60** | 2,142 | 61 / **149** / 473 | 19 / 40 | 5.6 | 95 |
| | 400,000 × 20 | 255 | 140 / 634 / 775 | 25 / 106 | 15 | 96 |
| | 600,000 × 20 | 135 | 253 / 484 / 576 | 25 / 62 | 10 | 101 |
| | 800,000 × 20 | 44 | 814 / 1,805 / 1,945 | 31 / 161 | 25 | 105 |
| | 1M × 20 | 24 | 1,700 / 2,994 / 3,228 | 37 / 183 | 33 | 113 |
| 24, 7412 | **200,000 × 60** | 1,969 | 65 / **182** / 625 | 20 / 51 | 5.8 | 92 |
| | **200,000 × 60** | 2,132 | 61 / **146** / 296 | 19 / 43 | 5.5 | 94 |
| | 200,000 × 15 † | 503 | 72 / 177 / 221 | 27 / 48 | 5.7 | 93 |
| | 600,000 × 20 | 86 | 432 / 944 / 1,060 | 31 / 229 | 16 | 100 |
| | 800,000 × 20 | 33 | 1,166 / 2,154 / 2,316 | 33 / 136 | 21 | 107 |
| | 1M × 20 | 29 | 1,418 / 2,390 / 2,574 | 32 / 123 | 23 | 113 |
| 24, 7414 | **200,000 × 60** | 2,149 | 62 / **182** / 660 | 20 / 57 | 5.8 | 94 |
| | **200,000 × 60** | 2,345 | 57 / **141** / 367 | 18 / 45 | 5.9 | 95 |
| | 200,000 × 15 † | 583 | 64 / 152 / 197 | 25 / 45 | 4.7 | 95 |
| | 800,000 × 20 | 38 | 1,084 / 1,803 / 1,931 | 34 / 294 | 22 | 108 |
| | 1M × 20 | 26 | 1,588 / 2,734 / 2,927 | 36 / 466 | 23 | 112 |
| 16, 7413 | 200,000 × 60 | 2,768 | 51 / 157 / 612 | 19 / 44 | 5.4 | 85 |
| | 200,000 × 60 | 2,810 | 50 / 211 / 398 | 18 / 43 | 5.2 | 86 |
| | 200,000 × 15 † | 750 | 55 / 200 / 254 | 25 / 46 | 5.1 | 86 |
| | 600,000 × 20 | 105 | 320 / 709 / 815 | 21 / 206 | 8.9 | 93 |
| | 1M × 20 | 22 | 2,126 / 3,498 / 3,748 | 25 / 122 | 11 | 108 |

The rate is the stream's mean; with bursts drawn at random, the runs at 600,000 carried 567,000 to 614,000.

- **Acknowledgement.** At 200,000 a second, the misses of `db6798e` and `e70023d` are all a cluster's first run. The graph is loaded in bulk, so
  Kafka has done no work until then. [Other options for its Java](../one-machine.md#a-cold-kafka) did not help.
- **The highest rate** is limited by computing, and by waiting in each round for whichever worker is slowest, which is a quarter of a
  superstep. The workers then use 16 of their 24 cores. [The journal](../one-machine.md#where-a-supersteps-time-goes) has the figures.

Earlier, at 200,000 a second and with one batch in flight:

| Commit | Workers | Runs × s | Freshness p99 | Ack. p99 | Read p99 | Bytes an edge | At higher rates, freshness p99 |
|---|---|---|---|---|---|---|---|
| `8ccb80b`, unsettled | 20 | 1 × 60 | 1,471 | 286 | 12.6 | 189 | 4,092 at 600,000; 9,110 at 1M |
| `2f64555`, not verified | 24 | 3 × 12 to 40 | 401, 370, 676 | 76 to 91 | 9 to 24 | 124 to 131 | |
| `a584876` | 24 | 1 × 60 | 262 | 79 | 6.9 | 133 | Not verified: 1,585 at 400,000; 3,725 at 1M |
| `8f315e0` | 24 | 1 × 60 | 414 | 79 | 8.1 | 133 | 434 at 300,000; 650 at 400,000 |
| `8f315e0` | 12 | 1 × 25 | 321 | 77 | 7.2 | 137 | |

### The fewest workers: `fewest.sh`

The same graph and load, for 40 s. One run each, verified by checksum and sample. `TIDEWATER_PLACEMENT=hash` gives the last two.

| Workers, placement, seed | Freshness p50 / p99 / max | Ack. p99 | Read p99 | Workers' cores | Workers' GB |
|---|---|---|---|---|---|
| 6, adaptive, 7306 | 98 / **827** / 1,246 | 323 | 6.3 | 5.7 | 5.7 |
| 6, hash, 7456 | 720 / 1,423 / 1,634 | 55 | 9.6 | 6.3 | 8.9 |
| 4, hash, 7454: falls ever further behind | 7,229 / 12,984 / 13,410 | 65 | 13 | 4.4 | 8.1 |

So about 10 cores carry the load: 5.7 for the workers, 2.3 for the gateways, and 2.3 for Kafka, which adds 2.8 GB. The first cluster was
restarted, Kafka included, partway through placing, and then left to settle at a cut of 13%. Its p99 is its first second; no later
one was worse than 581 ms. Four workers with adaptive placement were not measured: they had not settled after four minutes, and
after their restart `bench` gave up before they had recovered.

### The slow cases

The last run of `target.sh`: seed 7411, 200,000 updates a second, verified by checksum and sample. No write or read was refused.

![Each second's worst freshness through the four slow cases](slow-cases.svg)

| At | What | Worst freshness | Earlier, `8f315e0` | |
|---|---|---|---|---|
| 5 s | Five times the rate, for 5 s | 1.6 s | 3.0 s | Under a second again 1 s after it ended |
| 20 s | 500,000 subscribers call one number, in 10 s | 0.50 s | 0.48 s | |
| 35 s | Every edge is exported: 3.0 GB in 11 s | 0.27 s | 0.35 s | |
| 65 s | A worker is killed, with no spare | 6.5 s | 7.4 s | Fresh again after 7.8 s; the run's slowest read took 233 ms |

In an earlier run, `churn.sh` replaced a graph of 3.8M edges 5.8 times, on 8 workers. Their memory was 549 MiB before the stream,
and then 804, 836, 822, 835, 827 and 865 at every twentieth second and at the end, with peaks of up to 1,090.

### A greedy reader

`--greedy` sets a reader with a token of its own on the cluster, which asks for all that it can and ignores refusals. `--help` lists its abuses.
To see what [the budgets](../finer-rules/writes.md#budgets) leave of them, compare each with `none`:

    for abuse in all reads waits pins exports inquiries queries abandoned unread feeds anonymous; do
      for greedy in none $abuse; do
        tidewater bench --workers 8 --subscribers 1000000 --rate 50000 --duration 20 --settle 30 --greedy $greedy
      done
    done

The aim is that freshness p99 at most doubles. It has not been measured on a quiet machine, and on an overloaded one it was missed ([the runs](../budgets.md)).

`benchmarks/queries DIR` times [queries](../../docs/tasks/query.md) on a loaded cluster. Those too have [been measured](../queries.md#measurements) only on an overloaded machine.

### Recovery: `recovery.sh`

1M subscribers, 50,000 updates a second, Kafka, 8 workers and a spare; verified in full. Seconds from the fault until no
update takes over a second; 0 means that none did. Each node stays frozen for 9 s.

| | Killed | Frozen |
|---|---|---|
| The leader; another worker | 0.9; 1.0 | 3.0; 3.2 |
| Each coordinator | 0, 0 | 0, 0 |
| A gateway | 0 | 1.6 |
| Each broker | | 3.5, 3.7, 2.3, 2.2, 4.5 |
| Each Kafka controller | | 0, 0, 0 |

That is `a584876`, seed 32574. Of 191,000 reads, each tried once, 262 went unanswered. An earlier run (`8ccb80b`, seed 4023)
gave 1.6 for a killed worker, 3.1 for the frozen leader, 2.8 for a frozen broker, and 0 for a coordinator and a controller.

### Two replicas, and the learned score

Single runs of `8c285ae` with Kafka, 200,000 updates and 20,000 reads a second, on a quiet host. Nothing was refused, and each run was verified by checksum and sample.
The first four are `scores.sh`. The five harms are those of `replicas.sh`: a worker killed, frozen, slowed and wiped, and then a whole replica killed. [The summaries](../../benchmarks/results/one-machine-8c285ae.txt) have the commands and the other figures.

| | Seed | Freshness p50 / p99 / worst, in ms |
|---|--:|--:|
| 10M on 24 workers, `fraud`, first and last | 61811 | 73 / 138 / 205, and 74 / 137 / 220 |
| `suspicion`, twice between those | 61811 | 75 / 144 / 210, and 80 / 154 / 205 |
| 5M, two replicas of 8, in calm | 61822 | 88 / 265 / 349 |
| The same through five harms, in 160 s | 61822 | 101 / 369 / 1,110 |
| 10M, two replicas of 12, in calm | 61833 | 97 / 227 / 289 |
| The same through five harms, in 220 s | 61833 | 153 / 894 / 2,090 |

For each update, `suspicion` took 0.96 and 0.98 times `fraud`'s CPU, in 0.96 and 0.94 times its memory.

| The worst freshness after each harm | Killed | Frozen | Slowed | Wiped | A replica killed |
|---|--:|--:|--:|--:|--:|
| 5M | 560 | 325 | 495 | **1,110** | 359 |
| 10M | 989 | 755 | 821 | **2,090** | 549 |

The aim of a second was missed in one second of the smaller run and two of the larger. Both times the other replica, which had not been harmed, fell out of step just as the wiped one came back into it. [The journal](../hiding-placement.md#on-one-machine) has the likely cause.

Earlier, `96a8c84` ran on a host for which up to five cores were waiting. Its worst through the five harms was 1,447 ms at 5M and 5,653 at 10M, where it was late even in calm, and `suspicion` had a p99 of 528 ms against `fraud`'s 212.
Three of its measurements have not been repeated. At 10M, a killed worker made one replica of 12 late by 10.2 s, and a kill in each of two replicas made them late by 22.1 s. And `brokers.sh` gave a worst freshness of 71 to 185 ms over five planned restarts, and 2.5 to 4.0 s over ten kills and freezes.

### Against earlier commits

Each line is three alternating pairs of an earlier commit and `8c285ae`, from [the same sitting](../../benchmarks/results/one-machine-8c285ae.txt), with the earlier figures first.

| | Freshness p50 | p99 | Workers' cores | Gateways' cores |
|---|---|---|---|---|
| `cost.sh`, against `1638789`: 10M on 8 workers, 100,000 a second | 18–22; 33–38 | 45–75; 95–122 | 7.1–7.2; 3.7–3.8 | 0.7–0.8; 0.8–0.9 |
| `against.sh`, against `1638789`: 2M on 24 workers, Kafka, 200,000 a second | 111–121; 87–105 | 236–265; 158–235 | 12.3–12.4; 10.6–10.8 | 2.5; 3.4–3.5 |
| Against `15e7778`: 1M on 16 workers, 20,000 a second | 15–19; 53–54 | 34–47; 93–94 | 13.8–15.2; 1.4–1.6 | 0.8–0.9; 0.6–0.7 |
| The same at 200,000 a second | 25–31; 38–43 | 66–89; 121–189 | 11.4–12.4; 5.8–5.9 | 0.8–0.9; 0.9 |

On 8 and 16 workers, the workers now take half the CPU or less, and freshness is worse. In the second line `1638789` was still moving vertices, while an import now arrives placed.

### Kafka's brokers: `brokers.sh`

The worst freshness of any update, in seconds, as each of the five brokers is harmed in turn. The aims are under 1 s for a planned restart and under 5 s for a loss.
This is a development build with `RATE=2000 WORKERS=2 GAP=18` and seed 24270, on a machine that other work had overloaded.

| | Each broker | Load average, on 32 cores |
|---|---|---|
| Restarted on purpose | 0.65, 0.78, 0.38, 0.26, 0.27 | 107 |
| Killed | 4.98, 4.97, 3.12, 3.96, 3.83 | 175 |
| Frozen for 8 s | 4.72, 4.66, 2.97, 4.38, 4.20 | 167 |

A loss meets its aim with almost no margin. An earlier run of planned restarts, at 20,000 updates a second and a load of 189, missed by far: the worst was 8.5 s, and
the median update of that whole run took 0.7 s. None of this has been measured on a quiet machine.

### Many workers: `floor.sh` and `many-workers.sh`

The floor is a superstep with almost nothing to do: a run's length over its supersteps, in milliseconds. These use the default
route (`ROUTES=auto`), and seed 7441. All were verified in full.

| Workers | 8 | 16 | 32 | 128 | 1,000 |
|---|---|---|---|---|---|
| Route | Direct | Direct | Grid | Relays | Relays |
| Floor | 3.4 | 5.6 | 8.2 | 21 | 242 |
| Freshness p99 | 15 | 21 | 25 | 51 | 546 |
| Earlier floor, direct | 3.4 | 5.5 | 15.6 | 190 | |
| Earlier floor, grid | 4.5 | 6.2 | 8.3 | 53 | 830 |

[The journal](../routes.md) compares the routes at other sizes. Beyond 32 the workers share cores, and the floor is the
whole cluster's frames divided among 32 cores; it says little about separate machines.

With 300,000 subscribers and 5,000 updates a second, 600 workers moved 900,106 vertices in 20 s at a freshness p99 of 561 ms,
and 1,000 moved 684,005 at 1,053 ms. Both were verified in full. On the grid, those p99s were 1.5 and 2.5 s.

They were run again at `6a76bb8`, with seed 8808, as a development build on an overloaded machine, so the times mean little. 600 workers moved 75,546 vertices after an import that took 295 s.
1,000 were given only 100,000 subscribers, which are too few to be planned. They loaded those in 20 s and moved 40,709. Both were verified in full.

### Against the baseline: `against.sh`

2M subscribers, 200,000 updates and 20,000 reads a second, Kafka and 24 workers, for 10 s after only 10 s of placing, so
both were still moving vertices. Both had one batch in flight. They ran alternately, and each was verified by checksum and sample.

| Seed | Commit | Freshness p50 / p99 | Ack. p50 / p99 | Read p99 | Cut | Bytes an edge |
|---|---|---|---|---|---|---|
| 7421 | Baseline, `1bfe66f` | 425 / 887 | 50 / 105 | 12.4 | 55% | 278 |
| | `db6798e` | 107 / **226** | 36 / 108 | 11.4 | 17% | 180 |
| 7422 | Baseline | 324 / 623 | 47 / 97 | 12.1 | 55% | 280 |
| | `db6798e` | 105 / **300** | 37 / 104 | 14.9 | 18% | 155 |
| 7423 | Baseline | 341 / 658 | 47 / 94 | 11.7 | 53% | 254 |
| | `db6798e` | 102 / **292** | 37 / 94 | 8.5 | 17% | 174 |

The median p99 of freshness fell from 658 to 292 ms. The p99s of acknowledgements and reads are no better. Earlier, on a busy host
and seeds 9921 to 9923, the baseline's freshness p99 was 1,552, 1,217 and 834 ms, and that of `a940497` was 473, 340 and 382.

## Separate machines

Virtual machines on shared hosts, 2 ms apart, whose traffic passes through tunnels that use their own cores. Their processors
differ by up to a factor of two. Real Kafka, and SeaweedFS as the S3 server. [benchmarks/machines](../../benchmarks/machines) has
the commands. Each line is one run, and latencies are in milliseconds.

### Two replicas of the full size

400M subscribers and 3.05 billion edges with `fraud` and `--window 7d`, half of the edges called on several days. Each replica had 56 workers on seven machines of 8 cores and 32 GiB. **There was no spare,** since nothing was harmed
under the stream. Beside them were four machines for Kafka, the coordinators and the gateways, sixteen small ones for the store, and one for the load. Fifteen machines generated the import's 6.4 billion rows.
This is the only attempt, with `4a1f2f2`, after a rehearsal of the commands at 8M. It was verified by the graph's checksum, by a sample of communities and risks, and by the replicas' digests.

```sh
export WORKERS_EACH=8 REPLICAS=2 STORE_COPIES=2 STORE_ON=apart STORE_HOSTS="…" LOADERS="…"
export TIDEWATER_MEMORY_LIMIT=5GiB TIDEWATER_WINDOW=7d TIDEWATER_TRIM_AFTER=2m TIDEWATER_FAILURE_TIMEOUT=4s
run=(--url "$(./machine.sh urls)" --subscribers 400000000 --seed 1612 --rate 200000 --writers 8 --duration 620)
./machine.sh start && ./machine.sh load --subscribers 400000000 --seed 1612
fingerprint=$(tidewater bench "${run[@]}" --fingerprint-only)    # meanwhile, on another machine
tidewater bench "${run[@]}" --loaded --reads 5000 --verify sampled --fingerprint "$fingerprint"
```

**The import.** The aim was to serve within 600 s, so it is **missed.** Nothing was refused, and no epoch was lost.

| Seconds | Preview | Plan | Loading | Ordering slots | The full run | Serving after | The first cut | The settled cut |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| The quicker replica | 150 | 243 | 332 | 26 | 112 | **865** | 19.1% | 18.8% |
| The other, whose hosts stole four times as much time | 150 | 307 | 377 | 32 | 123 | 990 | 18.6% | 18.2% |

Planning sent 101 bytes an edge. The first checkpoint was whole about 40 s after the first result. The workers computed for about half of the time, and [otherwise waited for each other](../full-size-import.md#the-run).
Placement then moved half a percent of the vertices, and the stream began when it had finished, 1,109 s after the import had.

**[620 s at 200,000 updates and 5,000 reads a second](../../benchmarks/results/replicas-400m-seed-1612.json),** with a checkpoint every 3 s and one base for each replica. The aim was a freshness p99 of 500 ms, so it is **met.** Nothing was refused.

![Each second's worst freshness at the full size](../../benchmarks/results/replicas-400m-seed-1612.svg)

| | |
|---|--:|
| Freshness p50 / p99 / worst | 107 / **222** / 1,273 |
| Acknowledgement p99 / worst | 42 / 1,037 |
| Read p99 | 10 |
| Bytes that a replica's workers sent for an update: results, updates, values and control | 168 + 101 + 101 + 44 = 415 |
| Microseconds of its workers' CPU for an update, and so cores | 84 and 89; 17 and 18 |

Three seconds had an update over 400 ms. In the worst two, the host had taken 8 core-seconds from the machine that sent the load.

| Workers' anonymous resident memory | Bytes an edge, for each replica | Over the settled size | The same for the worst single worker |
|---|--:|--:|--:|
| Settled, before the stream | 55.5 and 55.3 | | |
| The peak while planning | 31 | 0.57 | 0.68 |
| The peak of the whole import | 58.4 | **1.05** | 1.10 |
| While placement balanced it afterwards | 57.4 and 55.7 | 1.03 | 1.32 |
| The peak under the stream, during a base | 63.0 and 63.7 | **1.15** | 1.23 |
| At the end of the stream, and still falling after that base | 58.5 and 60.6 | 1.10 | |
| The peak of a recovery | 67.1 | **1.21** | |

The aim of 50 bytes an edge is missed. Settled workers took 2.3 to 3.3 GiB, and the fullest peaked at 4.1. **A limit of 4 GiB would not have done,** since inserts are refused from 80% of it. Even with 5 GiB, the status said for a few seconds of
the balancing that memory was full. The limits of a machine's workers add up to more than it has, and the least that any machine had left was 1.6 GiB, in the recovery. So twelve machines would not hold this graph.

**A recovery.** After the stream, one worker was killed and came back with its cache. Its replica was in step again after 136 s: 47 to load, 63 to compute and 24 to publish. The other served meanwhile, and their digests agreed afterwards.

The store held 75 GB after the chunks, 138 after the first bases and 193 at the end, in two copies. Each broker held 3 GB.

### Two replicas through five harms

40M subscribers and 304M edges with `fraud` and `--window 7d`, half of the edges called on several days. Each replica had 42 workers on six machines of 8 cores, and there was one spare machine.
For 620 s, 200,000 updates and 5,000 reads a second were sent, while a machine was added, one delayed by 100 ms, one cut off, one frozen and one destroyed. Nothing was refused.
The delay, the cut and the freeze each lasted a minute. These are all three runs, and each was verified by checksum, by sample and by the replicas' digests. The commands are the last one's.

```sh
export WORKERS_EACH=7 REPLICAS=2 SPARE_MACHINES=1 STORE_COPIES=2 STORE_ON=apart STORE_HOSTS="…" TIDEWATER_MEMORY_LIMIT=4GiB TIDEWATER_WINDOW=7d TIDEWATER_TRIM_AFTER=2m
./machine.sh watch && ./machine.sh start && ./machine.sh load --subscribers 40000000 --seed 4303
load=(--url "$(./machine.sh urls)" --loaded --subscribers 40000000 --seed 4303 --rate 200000 --reads 5000 --writers 8)
tidewater bench "${load[@]}" --settle 25 --duration 40 --verify none
tidewater bench "${load[@]}" --after 200000x40 --settle 0 --duration 620 --verify sampled
```

![Each second's worst freshness through five harms](../../benchmarks/results/replicas-40m-seed-4303.svg)

| | [`60d770c`](../../benchmarks/results/replicas-40m-seed-4101.svg), with the store on Kafka's machines | [`ac6e3e3`](../../benchmarks/results/replicas-40m-seed-4202.svg), with its volumes apart | [**`af3d5b8`**](../../benchmarks/results/replicas-40m-seed-4303.json), with all of it apart |
|---|--:|--:|--:|
| Freshness p50 / p99 / worst | 184 / 657 / 2,916 | 173 / 701 / 1,168 | 123 / **291** / 580 |
| The same in [40 s of calm](../../benchmarks/results/replicas-40m-seed-4303-calm.json) beforehand | | | 97 / 167 / 245 |
| Acknowledgement p99 / worst | 150 / 1,798 | 367 / 716 | 36 / 316 |
| Seconds until in step after a delay, a cut, a freeze, a destruction | 36, 22, 29, 30 | 31, 49, 20, 43 | 32, 36, 23, 36 |
| The import, in seconds | 356 | 239 | 112 |
| Bytes an edge that planning it sent | 1,308 | 201 | 93 |
| The first result's cut | 14.2 and 14.9% | 16.0 and 16.7% | 15.1 and 15.6% |
| Bytes an edge in memory, for each replica | 74 to 110 | 60 to 73 | 54 and 58 after the import, then 56 to 80 |

In the first run the added machine only stood by. In the last run's calm, a replica sent 379 bytes for each update: 165 of results, 95 of updates, 77 of values, 33 of control and 9 of migration.
A machine's workers peaked at 1.15 to 1.35 times their later size in a recovery, the most when the replica changed its size, and at about 1.1 times during the import.

**The last run may also have had quieter hosts,** which one run cannot tell apart from the changes. [The journal](../hiding-placement.md#the-third-run) says what it does show, and where the slow seconds were.

### From hash under the full stream

40M subscribers and 305M edges with `fraud` and `--window 7d`, half of the edges called on several days. One replica had 42 workers on six machines of 8 cores, and no memory limit.
The graph was imported with migration paused, and migration was resumed 8 s into a stream of 200,000 updates and 5,000 reads a second. The run was verified by checksum and by sample.
Its code was `d701282`, with the order of moves and the pacing of `af7f7fe`.

```sh
export WORKERS_EACH=7 STORE_COPIES=2 STORE_ON=apart TIDEWATER_WINDOW=7d TIDEWATER_TRIM_AFTER=2m
./machine.sh start && tidewater migration pause && ./machine.sh load --subscribers 40000000 --seed 8202
(sleep 8 && tidewater migration resume) &
tidewater bench --url "$(./machine.sh urls)" --loaded --subscribers 40000000 --seed 8202 --rate 200000 --reads 5000 --writers 8 --duration 490 --verify sampled
```

| | |
|---|--:|
| Seconds from resuming until the plan was made, the last vertex had moved, and compaction was over | 136, 335, 365 |
| The cut at first, after the last move, and at the end | 97.6%, 17.3%, 16.8% |
| Moves for each vertex, and the worst imbalance | 0.98, 1.048 |
| [Freshness](../../benchmarks/results/from-hash-40m-seed-8202.svg) p50 / p99 / worst | 426 / **1,032** / 1,730 |
| Bytes an edge in memory by hash, and at most while planning and while moving | 124, 148, 158 |
| The same afterwards, between bases and during one | 70, 79 |
| Bytes an update afterwards | 444 |

The aim was 1.15 times the settled cut within 480 s, at a p99 under a second, so **the time is met and the freshness is missed by 3%.** No other method was run on this
seed's graph. On other seeds, building by passes settled at 16.6%, and imports arrived at 14.2 to 16.7%. So 16.8% is 1.01 times the first figure, and 1.18 times the best of the others.
An earlier run, before the pacing was changed, was stopped halfway because its p99 was certain to be over a second. [The journal](../planning.md#at-40m-subscribers) has both.

### The full size

This earlier run had one replica of many small workers, and no window. [The latest](#two-replicas-of-the-full-size) is above.

400M subscribers and 3.01 billion edges on 600 workers, fifteen to a machine of 8 cores, with 4 more machines for Kafka, the
gateways and 16 spares. The store's two copies shared the workers' disks. Seed 911, 200,000 updates and 2,000 reads a second, and a failure
timeout of 4 s. The first results came 229 s after loading began. Building the placement took 13 minutes, 55 passes and 3.4 moves a
vertex, and ended at a cut of 26% and an imbalance of 1.04. These are all of that cluster's runs, in order.

| | Commit | Seconds | Freshness p50 / p99 / max | Ack. p99 | Read p99 | Bytes an edge |
|---|---|---|---|---|---|---|
| Straight after the import, while building | `667ef43` | 40 | 822 / 1,640 / 1,895 | 212 | 30 | 227 |
| Straight after building, as a base is written at full speed | | 90 | 527 / 7,148 / 8,098 | 180 | 29 | 105 |
| **Placed** | | 60 | 397 / **891** / 1,113 | 249 | 31 | 105 |
| A machine of workers is destroyed | | 90 | 700 / 31,425 / 32,391 | 1,986 | 63 | 105 |
| **Placed,** seconds after all workers were restarted, when a base is due | `f95e556` | 60 | 442 / **760** / 955 | 303 | 23 | 91 |

The last two runs were each verified by the graph's checksum, which covers all before them, and by a sample of subscribers against the
reference. After the fourth, the results' digest also equalled that of a run from scratch.

- **The stall in the second run** came with 600 bases being written at full speed, in what had been an idle spell. They are now always paced, which the last run
  tried. For the minute after the stall, many seconds' worst was between 1 and 1.5 s. [The journal](../stalls.md) has the story.
- **Losing a machine** took 32 s to the first result and 35 s to be fresh, against a target of 10: 4 to notice, 7.4 to load, 14 to replay and compute, 5.7 to
  publish and 3 to catch up. Every read was answered. Gateways refuse writes once results are 30 s behind, so 4,175 requests had to be sent again. Afterwards about one
  second in six had a worst between 1 and 1.4 s.
- **Workers were busy for 4% of the time,** which is about 24 cores' worth, and held 316 GB, after a peak of 880 while placing. The rest of a superstep's 0.2 s is its twelve exchanges, on
  machines 3 ms apart. So placement saves memory here, and not time.

Earlier, at `0890d4f` with seed 506:

| Placement | Freshness | Verified |
|---|---|---|
| By hash, 60 s, beginning 45 s after the load | p50 287; p99 **523**; worst 607 | Checksum, sample, and digest from scratch |
| Late in building, 30 s | p50 1,186; p99 8,368 | By the next run's checksum |
| Built, 60 s. It began with a stall of 9.3 s. Then the store filled the workers' disks, and [machines fell silent](../running-out.md#full-disks) | p50 6,279; p99 32,522 | The graph's checksum only |

By hash, acknowledgement p99 was 73 ms and read p99 16, and workers held 188 bytes an edge and were busy 6% of the time. That was on other
machines, whose acknowledgements were three times as quick, so it does not show that hash is the fresher. Earlier still, on the grid route, 300M
subscribers on 608 workers by hash had a p99 of 1,484 ms, and took 13 minutes to load.

One run at 110M subscribers on 165 workers (`e70023d`, seed 922, not verified) had a p99 of 1,993 ms in the first 40 s of building.

### A tenth of the full size, at the full rate

40M subscribers and 301M edges on 60 workers, fifteen to a machine of 8 cores as at the full size, with 4 machines of 4 cores for Kafka, the
gateways and 16 spares. `1cbb0a2`, seed 921, 2,000 reads a second, and a failure timeout of 3 s. The first results came about two minutes after
loading began, and building took 7.5 minutes, to a cut of 17%. These are all the runs, in order. The last two were verified by the graph's checksum, which covers
all four, and by a sample; the third also by the digest from scratch.

| | Updates/s × s | Freshness p50 / p99 / max | Ack. p99 | Read p99 | Bytes an edge |
|---|---|---|---|---|---|
| Straight after the import, while building | 200,000 × 40 | 583 / 1,292 / 1,704 | 244 | 21 | 223 |
| Straight after building | 200,000 × 40 | 114 / **966** / 1,328 | 97 | 12 | 94 |
| A machine of workers is destroyed | 200,000 × 100 | 271 / 21,053 / 22,102 | 197 | 37 | 90 |
| The disks of two of the three that are left are filled | 100,000 × 50 | 145 / 262 / 461 | 65 | 12 | 85 |

The second run's p99 is its first second; no later one was worse than 572 ms. In the last, the workers gave up their caches, and the epoch went on.

**After the loss, the first new result took 22 s, and freshness was under a second after 26,** against a target of 10. No read or write was refused.
Seconds, beside an earlier loss at 26.8M subscribers, where each worker had a core to itself:

| | Noticing | Fetching, reading and indexing | Replaying and computing | Publishing | Catching up | In all |
|---|---|---|---|---|---|---|
| 40M, `1cbb0a2` | 3 | 6.4 | 7.8 | 4.2 | 4 | **26** |
| 26.8M, `0890d4f` | 2 | 22 | 8 | 3 | 13 | 48 |

Every worker computes its whole share again, so even an instant store would miss the target. [The journal](../recovery.md) says what was
tried, and why that was kept.

### Earlier, with a core for each worker

670,000 subscribers a worker, a worker to a core, 200,000 updates and 5,000 reads a second. In the first row, one machine of 8 cores
ran all of Kafka, the store, the gateways and the load, and was nearly saturated.

| | Loading; building | Freshness p50 / p99 / max | Ack. p99 | Read p99 | Bytes an edge |
|---|---|---|---|---|---|
| 26.8M on 40 workers, built, 45 s (`0890d4f`, seed 507) | 95 s; 5 minutes to a cut of 18% | 360 / **662** / 857 | 201 | 104 | 101 |
| Earlier: 21.3M on 32 workers, by hash, 40 s (seed 502) | 83 s | 276 / 526 / 698 | 181 | 18 | 207 |
| Earlier: the same, with building paused, 30 s | 9 minutes to 19% | 266 / 1,206 / 1,367 | 58 | 15 | 134 |

Then one of the five machines was destroyed at that rate, which gave the 48 s above, 35 of them to the first result. All reads were answered;
writes were refused for the last few seconds of the outage. The checksum, the sample and the digest from scratch all agreed afterwards.
Earlier, the same loss at 21.3M took 44 s to the first result.

### More workers, each with the same share

By hash, at 330 updates a second for each worker, on machines of 8 cores. One run each.

| Subscribers a worker | 16 workers: p50 / p99 | 256 workers | Ratio of p99s | |
|---|---|---|---|---|
| 50,000, eight workers to a machine (seed 508) | 85 / 137 | 239 / 407 | **3.0** | Verified by checksum and sample |
| 15,600, both on the same 16 machines (seed 601) | 133 / 219 | 92 / 161 | 0.7 | Not verified |

The target is 2.5, and the first pair, which is the fairer, misses it. A superstep there waits twelve times for the slowest of 32
machines and not of 2, which is the likely cause. Earlier, on the grid and with nine workers to a core, the ratio was 9.4.
[The journal](../routes.md) compares the routes.

### Links of 100 Mbit/s

These runs are from before checkpoints were compressed to a third or a half of their size.
1M subscribers on 15 workers, three to a machine, with each of those five machines' links capped. One more machine, not capped, ran
Kafka, the store, the gateways and the load. Adaptive placement was built first, and but for seed 711 before the links were capped. Each cluster was verified in full after its last run.

| Freshness p50 / p99 with `fraud` | Updates/s | Hash | Adaptive |
|---|---|---|---|
| No checkpoints (seed 712, 15 s each) | 75,000 | 148 / 411 | 112 / 277 |
| | 100,000 | 268 / 798 | 132 / 313 |
| | 125,000 | 12,567 / 19,104 | 181 / 475 |
| | 150,000 | | 224 / 593 |
| Checkpoints every 3 s (`0890d4f`, seed 714, 35 s each) | 75,000 | 5,317 / 8,905 | 316 / 1,629 |
| | 100,000 | 17,957 / 32,342 | 1,863 / 3,637 |
| The same with shorter rests for bases (`db6798e`, seed 711, 10 to 20 s) | 30,000 | 712 / 1,988 | 134 / 428 |
| | 50,000 | 107 / 340 | 144 / 300 |
| | 75,000 | 206 / 8,053 | 399 / 3,789 |
| | 100,000 | 5,173 / 9,765 | 1,597 / 7,090 |
| | 125,000 | | 3,555 / 8,462 |

Placement halves the bytes. Without checkpoints it holds one second at 150,000 a second, the most that was tried, and hash at 100,000.
With them it keeps up at 75,000 where hash falls behind, but neither holds one second there:
[checkpoints cost a slow link dearly](../recovery.md#pacing-bases).

A superstep of `pagerank` took 4.9 to 5.6 s with placement, and 25 s by hash (seed 713).

### Faults

[The checker](checker.md) ran for 7 minutes against 13 machines: five with a broker each, and eight with two workers each. Meanwhile:

- one broker's machine lost power, then two at once, and then all 13, each having first been cut off so that nothing more was acknowledged;
- the machines were split in two for 15 s;
- a broker's and the leader's disks were slowed, and four clocks were moved by hours, and the leader's machine was frozen;
- a workers' machine was destroyed; then one with a gateway, a controller and a broker, which was replaced; then one with the
  active coordinator, a controller and a broker.

Every promise held, over 2.2M updates, and `tidewater verify` agreed afterwards. The longest stall was 27 s. That was `2f64555`.
