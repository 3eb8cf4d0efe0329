# Label propagation against differential dataflow and a plain loop

The aim: a quarter of differential dataflow's CPU and half its latency in less memory, and a full run for at most twice
the CPU of a plain loop. `benchmarks/peers` has the command and says what each figure includes.

## Where it stands

[Later runs](speed-against-the-release.md#against-differential-dataflow) were no better than these.

`8c285ae`, 1M subscribers, 7.5M edges, ten rounds, on eight cores of a quiet machine, with [seeds 61877 and 61899](../benchmarks/results/one-machine-8c285ae.txt). All labels were equal after every phase.
These are Tidewater's shares of the better variant's figures. The aim for CPU has since been lowered to 0.15.

| Changes | CPU | Latency | Memory |
|---|---|---|---|
| 500 | 0.236, 0.233 | **0.83, 0.66** | 0.45, 0.43 |
| 5,000 | 0.147, 0.153 | 0.20, 0.25 | 0.35, 0.33 |
| 50,000 | 0.189, 0.237 | 0.21, 0.27 | 0.29, 0.29 |

A quarter is now met at every size, and 0.15 only once. Two things have got worse. A batch of 500 takes 30 to 34 ms where it took 17, because it is too small to end [the least interval](exchanges.md#a-least-interval) of 36 ms.
And a restart takes 3.9 and 4.0 times the plain loop's CPU, and its rounds 2.6 and 2.7 times. That was not profiled.

## Before replicas

`e70023d`, 1M subscribers, 7.5M edges, ten rounds, on eight cores. All labels were equal after every phase. Tidewater's share of the
better variant's figure, and its multiple of the plain loop's CPU, in each run:

| | Aim | A quiet AMD machine, seeds 8131 to 8133 | A shared Intel one, 8121 to 8123 |
|---|---|---|---|
| CPU, 500 changes | 0.25 | **0.29, 0.25, 0.30** | 0.24, 0.19, 0.22 |
| 5,000 | 0.25 | 0.15, 0.14, 0.14 | 0.14, 0.14, 0.12 |
| 50,000 | 0.25 | 0.18, 0.17, 0.15 | 0.13, 0.17, 0.12 |
| Latency, 500 changes | 0.5 | 0.40, 0.34, 0.39 | 0.32, 0.24, 0.28 |
| 5,000 | 0.5 | 0.20, 0.18, 0.20 | 0.19, 0.15, 0.16 |
| 50,000 | 0.5 | 0.19, 0.23, 0.16 | 0.16, 0.17, 0.14 |
| A full run's rounds | 2 | **2.1**, 1.4, 1.6 | 1.3, 1.0, 1.0 |
| A whole restart | 2 | **3.4, 2.4, 2.9** | **2.3**, 2.0, 1.9 |

The quiet machine is the one to go by, and on it nothing has moved since the runs below. On the shared one, a further run just before gave
0.26 at 500 changes (seed 8108), and was profiled. Of the CPU there, a fifth was outside the computing threads, mostly receiving frames; no function
had over a tenth. So I found no one thing to remove.

## Before checkpoints were compressed

`db6798e`, 1M subscribers, 7.5M edges, ten rounds, on eight cores of a quiet machine. The median of three runs, seeds 7431 to
7433. All labels were equal after every phase. [Margins](recomputation.md) and [smaller ties](memory.md) came since the runs below.

| CPU ms / latency ms / MiB | Tidewater | Differential | Differential, hubs split | Plain loop |
|---|---|---|---|---|
| From nothing | 37,630 / 5,740 / 1,868 | 37,567 / 5,685 / 1,889 | 37,085 / 5,940 / 1,901 | 2,186 / 277 / 203 |
| 500 changes | 82 / 17 / 848 | 371 / 58 / 1,892 | 276 / 42 / 1,901 | 2,217 / 279 / 224 |
| 5,000 | 291 / 59 / 926 | 1,939 / 299 / 2,447 | 1,950 / 299 / 2,475 | 2,161 / 271 / 223 |
| 50,000 | 1,718 / 291 / 999 | 11,022 / 1,580 / 3,054 | 10,528 / 1,519 / 3,085 | 2,236 / 280 / 221 |

Tidewater's share of the better variant's figure, in each run:

| Changes | CPU: at most 0.25 | Latency: at most 0.5 | Memory |
|---|---|---|---|
| 500 | **0.30, 0.30, 0.29** | 0.39, 0.40, 0.40 | 0.45 to 0.46 |
| 5,000 | 0.15, 0.15, 0.15 | 0.21, 0.20, 0.20 | 0.36 to 0.38 |
| 50,000 | 0.17, 0.17, 0.16 | 0.21, 0.20, 0.19 | 0.32 to 0.33 |

So the CPU is missed at 500 changes; against the variant that is not told its hubs, it is 0.22, 0.26 and 0.21. Margins halved
`cdlp`'s computing in a replay, yet this ratio did not improve. I suspect that on idle cores the workers spend it waiting for each
other, but did not profile it then.

A full run's rounds took 1.9, 1.4 and 2.0 times the plain loop's CPU, which is at the limit, and a whole restart 3.2, 2.5 and 3.2
times. Both are worse than on shared cores, and so is the CPU from nothing, which is now level with differential's. At 50,000 changes
the plain loop, rerun in full, is as quick as Tidewater.

## First figures

1M subscribers, 7.5M edges, ten rounds, eight cores, seed 22. All labels were equal after every phase. The cores were shared
with other work (load average 60 to 140 on 32), so the latencies say little; the CPU times are steadier.

| CPU ms / latency ms / MiB | Tidewater | Differential | Differential, hubs split | Plain loop |
|---|---|---|---|---|
| From nothing | 40,950 / 9,768 / 1,531 | 49,712 / 10,904 / 1,831 | 46,169 / 9,532 / 1,898 | 2,908 / 1,020 / 206 |
| 500 changes | 169 / 83 / 1,113 | 435 / 157 / 1,898 | 331 / 163 / 1,909 | 3,041 / 1,378 / 217 |
| 5,000 | 836 / 310 / 1,143 | 2,437 / 650 / 2,499 | 2,312 / 1,197 / 2,481 | 3,314 / 1,167 / 216 |
| 50,000 | 4,340 / 1,705 / 1,173 | 12,851 / 3,000 / 3,067 | 11,332 / 4,435 / 3,035 | 2,954 / 873 / 220 |

That is a miss. Tidewater takes 0.34 to 0.39 of differential's CPU, and 0.36 to 0.51 of the variant's. A restart from a
checkpoint took 13.5 s of CPU, and 4.7 s with one round, so the ten rounds cost about 3.3 times the plain loop. An earlier
run (seed 21, an older commit, a load average of several hundred) gave 0.39 to 0.45, and 5.7 times.

## Making the peer stronger

A reduction rereads all of a hub's votes when one changes. I expected that counting them in two stages would win
everywhere. In three alternating pairs of runs it cut the CPU of 500 changes from 353, 357 and 414 ms to 278, 298 and 296,
but made 5,000 changes slower every time (428, 324 and 434 ms against 712, 1,073 and 603), presumably because it doubles the
exchanges. Neither variant is the better, so both run, and Tidewater should be held to the best of each column.

## After prefetching and cached audiences

The same command at `913dd30`, seed 31, one run, again on shared cores (load average about 150).
[storage.md](storage.md) and [checkpoints.md](checkpoints.md) say what changed.

| CPU ms / latency ms / MiB | Tidewater | Differential | Differential, hubs split | Plain loop |
|---|---|---|---|---|
| From nothing | 24,600 / 8,494 / 1,680 | 39,317 / 11,735 / 1,900 | 40,997 / 28,492 / 1,905 | 2,992 / 958 / 205 |
| 500 changes | 76 / 54 / 1,092 | 345 / 129 / 1,898 | 276 / 239 / 1,907 | 3,088 / 957 / 215 |
| 5,000 | 310 / 149 / 1,127 | 1,588 / 523 / 2,427 | 2,004 / 1,241 / 2,413 | 2,898 / 986 / 216 |
| 50,000 | 1,647 / 726 / 1,199 | 9,310 / 8,511 / 2,899 | 10,527 / 5,776 / 2,932 | 3,183 / 1,239 / 217 |

Against the better variant, that is 0.28, 0.20 and 0.18 of the CPU, and 0.42, 0.28 and 0.13 of the latency. A whole restart took
2.1 times the plain loop's CPU, and its rounds alone about 0.9 times.
