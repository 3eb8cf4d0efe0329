# Speed against the release

Release builds of 0.1.0 (`4e79d53`) and of `ab0b7253` took turns, three times each, on a 32-core machine that ran nothing else.

```sh
run() { tidewater bench --log kafka --window 7d --programs suspicion --writers 8 --bulk --verify sampled --seed 73109 "$@"; }
run --workers 20 --subscribers 5000000 --settle 15 --rate 200000 --reads 20000 --duration 20 --out full.json
run --workers 8 --subscribers 1000000 --settle 5 --rate 28000 --reads 2000 --duration 15 --out thin.json
```

Each cell has every run, in order. All twelve passed the sampled verification, which leaves out the ring list. In the full runs of `ab0b7253` it also reported two hubs left out.

| | Full, 0.1.0 | Full, `ab0b7253` | Thin, 0.1.0 | Thin, `ab0b7253` |
|---|---|---|---|---|
| Freshness p50, ms | 124, 108, 118 | 94, 107, 86 | 53, 52, 53 | 57, 70, 64 |
| Freshness p99, ms | 291, 222, 364 | 235, 251, 185 | 91, 85, 86 | 86, 102, 94 |
| Acknowledgement p50, ms | 27.2, 25.3, 25.7 | 27.9, 30.3, 26.6 | 17.4, 17.3, 17.6 | 20.0, 23.3, 21.2 |
| Read p99, ms | 18.8, 10.8, 17.2 | 13.4, 14.4, 56.1 | 3.3, 3.5, 4.1 | 3.5, 3.5, 3.8 |
| Supersteps | 293, 347, 304 | 419, 367, 467 | 515, 521, 517 | 511, 458, 488 |
| Workers' CPU, s | 182, 178, 195 | 149, 143, 145 | 26.0, 25.5, 26.2 | 21.6, 21.2, 21.9 |
| Gateways' CPU, s | 77, 73, 73 | 81, 80, 79 | 20.8, 19.8, 19.4 | 20.3, 20.6, 19.6 |
| Brokers' CPU, s | 31, 31, 26 | 46, 39, 46 | 28, 29, 29 | 39, 33, 33 |
| Coordinators' CPU, s | 1.2, 1.3, 1.2 | 15.4, 14.4, 15.6 | 1.0, 1.0, 1.0 | 12.0, 11.4, 11.4 |
| Controllers' CPU, s | 1.0, 1.0, 1.0 | 1.9, 1.9, 1.9 | 0.6, 0.7, 0.7 | 1.2, 1.4, 1.4 |
| Workers' µs an update | 45.4, 44.4, 48.7 | 37.2, 35.8, 36.4 | 63.3, 62.0, 63.5 | 52.4, 51.5, 53.1 |
| Resident bytes an edge | 78, 78, 75 | 78, 78, 78 | 91, 90, 95 | 92, 91, 111 |
| Loading, s | 28.5, 25.2, 25.4 | 27.3, 26.2, 27.1 | 8.9, 8.4, 8.5 | 10.2, 9.8, 10.3 |
| Cut, % | 12.5, 12.6, 12.6 | 12.7, 12.7, 12.7 | 11.4, 11.5, 10.8 | 11.5, 11.2, 10.8 |

**At the full rate,** median freshness and the workers' CPU each fell by a fifth. The change in p99 is within the noise.
The other roles took what the workers saved: the whole cluster used 288 s of CPU, against 292.

**At the thin rate, the newer build is slower.** Median freshness and acknowledgement each rose by a fifth, and the cluster used 87 s of CPU, against 77. These runs do not show why.

## With overlapping supersteps, repairs and the new model

The same commands, with seed 86423, on 0.1.0 and `9852ed7f`. All twelve runs passed the sampled verification. The host was contended during the third pair.
Each build ran its own `bench`, and the newer one's load took half the CPU on the same cores, which favours it.

| | Full, 0.1.0 | Full, `9852ed7f` | Thin, 0.1.0 | Thin, `9852ed7f` |
|---|---|---|---|---|
| Freshness p50, ms | 128, 112, 193 | 76, 64, 88 | 63, 55, 65 | 48, 63, 55 |
| Freshness p99, ms | 447, 227, 470 | 169, 129, 217 | 97, 85, 110 | 74, 94, 79 |
| Read p99, ms | 15, 20, 20 | 34, 53, 70 | 3.5, 4.3, 5.2 | 3.5, 4.1, 4.1 |
| Supersteps | 289, 339, 192 | 839, 999, 737 | 490, 518, 482 | 563, 527, 556 |
| Workers' µs an update | 45.6, 44.7, 48.8 | 37.6, 39.9, 45.2 | 63.3, 58.2, 70.0 | 49.4, 58.0, 52.8 |
| Gateways' CPU, s | 77, 76, 90 | 68, 70, 77 | 20, 19, 22 | 17, 18, 19 |
| Brokers' CPU, s | 31, 31, 29 | 41, 51, 52 | 25, 24, 34 | 40, 35, 43 |
| Coordinators' CPU, s | 1.3, 1.3, 1.4 | 12.6, 14.1, 13.9 | 1.1, 0.9, 1.1 | 9.9, 9.7, 10.5 |
| Resident bytes an edge | 93, 92, 93 | 114, 114, 118 | 91, 89, 90 | 112, 119, 113 |

Freshness at the full rate is better in every run. **The p99 of reads and the workers' memory are worse.** The memory is about what [pieces](repairs.md) take. The reads' tail is not explained.

## Against older builds, and with a slow store

"New" is `97d3d2ae` with five commits aimed at the reads' tail. The rounds had seeds 52811 to 52813, each build ran its own `bench`, and all 18 runs passed the sampled verification.
`7669cd4` is from before receipts and witnesses, and ran the full command above. The host was contended during its third run.
`1bfe66f` has neither a window nor `suspicion`, so that pair ran the workload of `against.sh`.

| | `7669cd4` | New | `1bfe66f` | New |
|---|---|---|---|---|
| Freshness p50, ms | 93, 61, 205 | 65, 61, 83 | 442, 592, 508 | 80, 77, 81 |
| Freshness p99, ms | 277, 156, 691 | 152, 136, 213 | 1,085, 1,087, 1,000 | 133, 187, 154 |
| Acknowledgement p99, ms | 89, 59, 207 | 53, 62, 81 | 125, 158, 163 | 60, 66, 62 |
| Read p99, ms | 14, 13, 54 | 6.4, 5.2, 6.7 | 31, 49, 44 | 4.9, 5.7, 4.7 |
| Workers' µs an update | 49.5, 50.6, 46.3 | 42.2, 40.6, 45.0 | 75.9, 78.1, 77.9 | 53.1, 51.9, 52.2 |
| Gateways' CPU, s | 76, 69, 82 | 74, 72, 80 | 24, 24, 24 | 38, 36, 37 |
| The load's CPU, s | 56, 52, 59 | 33, 32, 34 | 18, 19, 18 | 14, 13, 14 |
| Bytes sent for an update | 100, 106, 96 | 151, 157, 152 | 383, 382, 381 | 217, 216, 213 |
| Resident bytes an edge | 72, 72, 88 | 99, 99, 114 | 277, 369, 312 | 157, 158, 157 |

Freshness is no worse than that of `7669cd4` in any pair, though in the second the medians are level. **Memory is a third higher, and workers send half as much again.**

Four workers then took 20,000 updates a second for 15 s, with 200,000 subscribers, Kafka, a window and `suspicion`. The store was in turn a folder, and a mock of S3 that takes 30 ms over every request.

| | Folder | Slow S3 |
|---|---|---|
| Freshness p50, ms | 55.6, 43.8, 54.3 | 47.6, 55.4, 50.9 |
| Freshness p99, ms | 83, 64, 76 | 71, 80, 74 |
| Acknowledgement p99, ms | 32, 28, 34 | 33, 36, 33 |
| Puts a second | | 5.0, 4.3, 4.1 |

The medians' ratio is 0.94, against a limit of 1.15. Single pairs gave 0.86, **1.26** and 0.94, so the noise is wider than that limit. Puts are averaged from the cluster's first to its last, and not over the stream alone.

## Against differential dataflow

The same new build ran [label propagation](peers.md) on 1M subscribers, with seeds 52821 to 52823. For lack of time the three ran at once, each on eight cores of its own, so they shared the memory's bandwidth.
All results were equal. Each figure of differential dataflow is that of its better variant.

| | CPU, ms | Differential's | Share | Latency, ms | Differential's |
|---|---|---|---|---|---|
| From nothing | 77,200, 76,680, 89,550 | 43,410, 44,640, 43,620 | 1.78, 1.72, 2.05 | 12,098, 11,929, 13,717 | 6,254, 6,253, 6,178 |
| 500 changes | 87, 98, 90 | 326, 326, 316 | 0.27, 0.30, 0.28 | 34, 31, 30 | 47, 47, 46 |
| 5,000 | 424, 446, 432 | 2,334, 2,294, 2,297 | 0.18, 0.19, 0.19 | 71, 79, 72 | 333, 323, 314 |
| 50,000 | 2,857, 2,795, 2,722 | 12,488, 12,245, 11,893 | 0.23, 0.23, 0.23 | 459, 443, 448 | 1,912, 1,840, 1,803 |

The targets were 0.1, and 0.5 from nothing. **All are missed, and the shares are no better than before.** At 50,000 changes the plain loop takes less CPU than Tidewater: 2,627, 2,337 and 2,090 ms.

## The last runs against the release

The full command on 0.1.0 and `4bee29ab`, with seeds 64931 to 64933. That commit lacks the changes to reads above, and the last change to the score and its model.
All six runs passed the sampled verification, which left out the ring list, and up to four hubs in the newer build. The host was contended during the first run of 0.1.0.

| | 0.1.0 | `4bee29ab` |
|---|---|---|
| Freshness p50, ms | 174, 117, 116 | 83, 81, 60 |
| Freshness p99, ms | 665, 211, 269 | 263, 135, 146 |
| Acknowledgement p99, ms | 189, 59, 68 | 76, 60, 76 |
| Read p99, ms | 31, 12, 13 | 63, 18, 52 |
| Workers' µs an update | 46.0, 46.9, 47.3 | 40.5, 40.9, 40.2 |
| The whole cluster's CPU, s | 293, 297, 297 | 285, 287, 294 |
| The load's CPU, s | 54, 51, 53 | 23, 23, 23 |
| Resident bytes an edge | 93, 92, 79 | 115, 114, 99 |

Freshness is better in every pair, and **the reads' p99 and memory are worse in every pair.** Brokers and coordinators take nearly all the CPU that workers and gateways save.

There was no time to measure on this machine the highest rate that holds a p99 of 1 s, the price of call fields, or adaptive placement against hash, nor to repeat the thin rate, `brokers.sh` and `zones.sh`.
