# The replicated log and the core of lanes on one machine

## Verified runs against the last release

`5268c5a4` took turns with `f66b35f5`, three times each, on a virtual machine of 32 cores that ran nothing else. [The manual](../../docs/performance.md#one-machine) has the command. The seed was 88104, and the graph had 34.9M edges.
The old build had `--workers 20` and its log in a folder. The new one had five coordinators, and `--workers 4 --threads 5`. It predates the built-in model of version 5.

**Every run was verified in full:** the graph's checksum was the generator's, and every result equalled one machine's.
**The host was busy in the third turn.** The first row says how long the machine's cores waited for it. For the new build that covers the scenes further down too, which ran straight after.

| | Old, 1 | New, 1 | Old, 2 | New, 2 | Old, 3 | New, 3 |
|---|--:|--:|--:|--:|--:|--:|
| Waiting for the host, core-seconds | 4 | 14 | 5 | 4 | 237 | 378 |
| Loading, s | 38 | 21 | 36 | 23 | 36 | 27 |
| Thousands of updates a second | 196 | 196 | 196 | 196 | 181 | 196 |
| Supersteps | 632 | 787 | 651 | 656 | 396 | 378 |
| Freshness p50, ms | 100 | 91 | 85 | 103 | 151 | 363 |
| Freshness p99 | 435 | 432 | 365 | 343 | 5,026 | 930 |
| Freshness, worst | 552 | 526 | 449 | 424 | 5,370 | 1,082 |
| Acknowledgement p50 | 9 | 9 | 9 | 10 | 14 | 34 |
| Acknowledgement p99 | 29 | 26 | 25 | 27 | 218 | 93 |
| Read p99 | 8 | 7 | 7 | 7 | 53 | 22 |
| Resident bytes an edge | 149 | 106 | 153 | 105 | 175 | 132 |
| Workers' CPU, µs an update | 61 | 34 | 61 | 35 | 58 | 33 |
| Coordinators' cores | 1.8 | 1.8 | 1.9 | 1.8 | 1.3 | 1.5 |
| Gateways' cores | 4.3 | 3.3 | 4.4 | 3.4 | 4.1 | 3.7 |

No write was refused. The new build takes 0.56 to 0.57 of the workers' CPU, 0.69 to 0.75 of their memory, and 0.55 to 0.75 of the time to load. **It is no fresher:** on a quiet host the two builds differ by less than two runs of one do.

### A lost worker, a surge and screenings

Each command is `tidewater bench --window 7d --programs suspicion --bulk --settle 1 --seed 88104 --coordinators 5`, with these options:

- **A lone replica:** `--subscribers 5000000 --workers 20 --threads 1 --spares 1 --writers 8 --rate 200000 --reads 20000 --duration 12 --faults kill:worker-9@4 --verify none`
- **A surge:** `--fields --subscribers 1000000 --workers 2 --threads 11 --writers 16 --rate 1500000 --duration 8 --verify full`
- **Screenings:** `--fields --subscribers 1000000 --workers 2 --threads 4 --writers 8 --rate 200000 --reads 200000 --screenings 1 --duration 8 --verify full`

| Each cell has the three runs | A lone replica | A surge | Screenings |
|---|--:|--:|--:|
| Thousands of updates a second | 202, 200, 201 | 1,276, 1,265, 1,257 | 195, 200, 189 |
| Thousands of reads a second | 20, 20, 20 | 0.8, 0.8, 0.8 | 192, 197, 186 |
| Supersteps | 301, 300, 299 | 8, 7, 7 | 32, 57, 41 |
| Freshness p50, ms | 89, 93, 98 | 5,628, 5,734, 5,804 | 645, 298, 1,025 |
| Freshness p99 | 2,798, 2,687, 2,509 | 9,265, 9,372, 9,437 | 1,165, 854, 1,361 |
| Freshness, worst | 2,875, 2,767, 2,583 | 9,372, 9,478, 9,544 | 1,256, 929, 1,424 |
| Acknowledgement p99 | 20, 21, 21 | 100, 91, 98 | 75, 67, 85 |
| Read p50 | 1, 1, 1 | 2, 2, 2 | 1, 1, 1 |
| Read p99 | 8, 8, 9 | 9, 10, 11 | 26, 10, 28 |
| Workers' CPU, µs an update | 46, 48, 47 | 4.8, 5.0, 5.1 | 18, 19, 19 |
| Gateways' cores | 3.9, 4.0, 4.0 | 2.0, 2.0, 2.0 | 8.9, 9.3, 8.6 |
| Verified | No | In full | In full, and over 600 screenings a run equalled their homes' answers |

No write was refused. The surge's rate is that at which updates were acknowledged. They were applied in only seven or eight supersteps, and far later.

### Against differential dataflow

This is `benchmarks/peers` with `--cores 0-7 --seed 88104`: ten rounds of label propagation on 7.5M edges. All results were equal in every run. Each figure of differential dataflow is that of its better variant.

| | CPU, ms | Differential's | Share | Latency, ms | Differential's | Memory, MiB | Differential's |
|---|---|---|---|---|---|---|---|
| From nothing | 75,220, 72,160, 53,230 | 37,550, 38,270, 33,980 | 2.00, 1.89, 1.57 | 11,590, 11,113, 8,322 | 5,539, 5,876, 4,593 | 3,110, 3,404, 3,160 | 1,899, 1,837, 1,906 |
| 500 changes | 71, 90, 101 | 270, 295, 243 | 0.26, 0.31, 0.42 | 34, 30, 33 | 41, 46, 36 | 2,118, 2,131, 2,130 | 1,890, 1,908, 1,884 |
| 5,000 | 343, 427, 529 | 1,810, 1,912, 1,942 | 0.19, 0.22, 0.27 | 63, 75, 88 | 289, 281, 302 | 2,216, 2,196, 2,194 | 2,431, 2,433, 2,440 |
| 50,000 | 3,151, 3,031, 4,280 | 9,635, 9,395, 9,520 | 0.33, 0.32, 0.45 | 524, 460, 676 | 1,505, 1,497, 1,468 | 2,305, 2,464, 2,352 | 3,035, 3,079, 3,032 |

The plain loop, which computes everything again, took 2,126 to 2,390 ms of CPU in every phase. So at 50,000 changes it beats both. A restart took 5.9 to 7.0 times its CPU.

**These shares are worse than [those of earlier builds](../speed-against-the-release.md#against-differential-dataflow),** which were 0.18 to 0.30 for CPU, and [under half for memory](../peers.md#where-it-stands). Memory is now 0.76 to 1.13 of differential's.
Those builds did not run in turn with this one, and the cause was not looked into.

## Earlier, unverified runs against Kafka and the paged core

`5268c5a4` with Kafka as its log and 20 workers took turns with `54914616`, on a machine of 32 cores that ran nothing else. The command was that of the verified runs above, with `--duration 15 --verify sampled --samples 1`. The seed was 73019, and the graph had 34.9M edges.

**No run was verified.** Each was given 125 s, and all six were still verifying then, after their streams had ended. Why a checksum and one sample took so long was not looked into.
**The host was busy,** except in the new build's first run. The first row says how long the machine's cores waited for it, over the whole run. So the times of the two builds cannot be compared fairly.

| | Old, 1 | New, 1 | Old, 2 | New, 2 | Old, 3 | New, 3 |
|---|--:|--:|--:|--:|--:|--:|
| Waiting for the host, core-seconds | 111 | 1 | 461 | 299 | 204 | 187 |
| Loading, s | 51 | 21 | 55 | 34 | 48 | 35 |
| Thousands of updates a second | 194 | 199 | 153 | 190 | 193 | 199 |
| Supersteps | 38 | 514 | 18 | 128 | 63 | 213 |
| Freshness p50, ms | 901 | 61 | 4,997 | 284 | 1,253 | 239 |
| Freshness p99 | 1,610 | 343 | 8,938 | 1,679 | 3,502 | 803 |
| Freshness, worst | 1,818 | 408 | 9,224 | 1,784 | 3,748 | 875 |
| Acknowledgement p50 | 140 | 9 | 317 | 27 | 152 | 23 |
| Acknowledgement p99 | 254 | 28 | 1,099 | 140 | 438 | 80 |
| Read p99 | 21 | 7 | 162 | 41 | 31 | 15 |
| Resident bytes an edge | 164 | 115 | 144 | 104 | 159 | 103 |
| Workers' CPU, µs an update | 54 | 35 | 47 | 34 | 52 | 36 |
| Coordinators' cores | 0.5 | 1.8 | 0.5 | 1.5 | 0.6 | 1.6 |
| Kafka's cores | 1.8 | | 1.3 | | 1.8 | |
| Gateways' cores | 3.9 | 3.2 | 3.2 | 3.6 | 3.8 | 3.7 |

No write or read was refused. In the quiet run the slowest update was in the stream's first second.
[On a quieter day](../where-the-time-goes.md#on-one-quiet-machine) the old build's freshness was 147 to 221 ms at p50, and 405 to 671 at p99.

## Earlier runs of failures, a surge and screenings

This is `b281567d`. **Each scene ran once, and the host was busy:** the cores waited 99 to 132 core-seconds for it in each 43 to 50 s.
Each command is `tidewater bench --window 7d --programs suspicion --bulk --settle 1 --seed 73020 --coordinators 5`, with these options:

- **Two replicas:** `--fields --subscribers 1000000 --replicas 2 --spares 1 --workers 4 --threads 2 --writers 8 --rate 100000 --duration 20 --faults kill:worker@3,freeze:log-leader@9+3,kill:log-follower@16 --verify sampled --samples 1`
- **A lone replica:** `--subscribers 5000000 --workers 20 --threads 1 --spares 1 --writers 8 --rate 200000 --reads 20000 --duration 12 --faults kill:worker-9@4 --verify none`
- **A surge:** `--fields --subscribers 1000000 --workers 2 --threads 11 --writers 16 --rate 1500000 --duration 8 --verify none`
- **Screenings:** `--fields --subscribers 1000000 --workers 2 --threads 4 --writers 8 --rate 200000 --reads 200000 --screenings 1 --duration 8 --verify none`

| Times are p50 / p99 / worst, in ms | Two replicas | A lone replica | A surge | Screenings |
|---|--:|--:|--:|--:|
| Thousands of updates a second | 97 | 190 | 861 | 164 |
| Freshness | 149 / 634 / 837 | 322 / 4,084 / 4,164 | 9,527 / 13,484 / 13,591 | 2,572 / 4,428 / 4,489 |
| Acknowledgement | 22 / 74 / 261 | 14 / 55 / 85 | 94 / 327 / 383 | 41 / 292 / 432 |
| Read | 2 / 14 / 43 | 2 / 21 / 59 | 4 / 19 / 36 | 24 / 202 / 1,055 |
| Workers' CPU, µs an update | 75 | 41 | 6.7 | 18 |
| Coordinators' cores | 1.5 | 1.6 | 1.6 | 1.1 |
| Gateways' cores | 1.1 | 4.6 | 1.4 | 7.0 |
| Verified | Checksum and one sample | No | No | No; 502 screenings equalled their homes' answers |

No write or read was refused. With two replicas, the worst delay was 836 ms around the killed worker, 481 around the frozen leader of the log, and 457 around the killed follower. The lone replica was fresh again after 5.3 s.
