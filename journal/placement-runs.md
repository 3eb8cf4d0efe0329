# Placement: the runs

All are from `benchmarks/placement/run.py`, on real clusters with 1M subscribers and `fraud` unless it says otherwise, and all
passed `tidewater verify`. The 32-core machine was shared, with a load average between 45 and 1,100, so seconds and freshness say
as much about the neighbours as about the policy. The engine was being made faster meanwhile: compare only rows of one seed and
letter. The reasoning is in [placement.md](placement.md).

Two runs are left out because the script was wrong. In one the relocation was set for after the stream's end; in the other, with
`pagerank`, a slow superstep was taken for an idle cluster, so building fell into the next stage (it ended at 0.97).

## Building from hash

5,000 updates a second flowed for the first 10 to 60 s (2,000 on the sparse graph), except where there is no freshness.

| Seed | Workers | Policy | Cut | Over KaMinPar | Passes | Seconds | Moves a vertex | Imbalance, end / worst | Freshness p99, s |
|---|---|---|---|---|---|---|---|---|---|
| 201a | 16 | hash | 0.938 | 5.60 | | | 0 | 1.018 | 0.11 |
| 201a | 16 | xDGP | 0.522 | 3.12 | 441 | 54 | 1.28 | 1.049 / 1.05 | 1.4 |
| 201a | 16 | Spinner | 0.469 | 2.80 | 257 | 142 | 14.37 | 1.037 / 1.05 | 3.1 |
| 201a | 16 | frozen | 0.166 | 0.99 | 22 | 49 | 2.73 | 1.034 / 1.14 | 2.1 |
| 201a | 16 | adaptive | 0.164 | 0.98 | 28 | 21 | 2.82 | 1.041 / 1.14 | 0.30 |
| 201b | 16 | hash | 0.938 | 5.60 | | | 0 | 1.018 | 0.22 |
| 201b | 16 | adaptive | 0.164 | 0.98 | 23 | 64 | 2.66 | 1.037 / 1.14 | 1.5 |
| 209 | 16 | adaptive | 0.165 | 0.96 | 25 | 34 | 2.74 | 1.037 / 1.14 | |
| 208, `pagerank` | 16 | adaptive | 0.157 | 1.04 | 26 | 62 | 2.75 | 1.033 / 1.14 | |
| 101 | 64 | adaptive, before mirrors counted | 0.214 | 0.96 | 42 | 80 | 3.49 | 1.044 / 1.14 | 2.1 |
| 203 | 64 | adaptive | 0.219 | 0.97 | 44 | 85 | 3.43 | 1.042 / 1.14 | 2.7 |
| 207 | 64 | adaptive | 0.219 | 0.97 | 38 | 32 | 3.32 | 1.040 / 1.14 | 2.2 |
| 210 | 64 | adaptive | 0.193 | 0.99 | 37 | 26 | 3.28 | 1.040 / 1.14 | 0.64 |
| 206 | 600 | adaptive | 0.380 | 0.99 | 38 | 394 | 3.10 | 1.040 / 1.14 | 13 |
| 202, sparse | 16 | adaptive | 0.124 | 1.00 | 64 | 62 | 3.21 | 1.042 / 1.14 | 0.66 |
| 202, sparse | 64 | adaptive | 0.155 | 1.01 | 52 | 26 | 3.48 | 1.034 / 1.14 | 0.95 |
| Enron | 16 | xDGP | 0.499 | 1.40 | 66 | 4 | 1.00 | 1.050 / 1.09 | |
| Enron | 16 | Spinner | 0.437 | 1.23 | 93 | 4 | 2.39 | 1.050 / 1.05 | |
| Enron | 16 | adaptive | 0.359 | 1.01 | 24 | 5 | 2.06 | 1.040 / 1.14 | |

Enron was also used while tuning. The worst imbalance is sampled four times a second, from when it first fell to 1.15.
Our Spinner moves real vertices at every step, where the paper's only relabels them, so its moves and bytes are not the paper's.

## Every edge replaced once

15M updates, at 200,000 a second (150,000 for seed 101). 201b and 210 have upkeep's final margin of 3; the others have 2. In 201a,
xDGP and Spinner went on moving after the stream had ended, and their last cut is the one shown.

| Seed | Workers | Policy | Cut | Over KaMinPar | Moves an update | Supersteps | GB sent | of them migration | Busy, s |
|---|---|---|---|---|---|---|---|---|---|
| 201a | 16 | hash | 0.937 | 5.20 | 0 | 161 | 5.71 | 0 | 842 |
| 201a | 16 | xDGP | 0.466 | 2.58 | 0.052 | 195 | 5.23 | 0.36 | 752 |
| 201a | 16 | Spinner | 0.345 | 1.92 | 0.77 | 294 | 10.81 | 5.06 | 1,992 |
| 201a | 16 | frozen | 0.238 | 1.32 | 0 | 54 | 2.73 | 0 | 676 |
| 201a | 16 | adaptive | 0.168 | 0.93 | 0.0036 | 532 | 2.88 | 0.018 | 658 |
| 201b | 16 | hash | 0.937 | 5.20 | 0 | 66 | 4.80 | 0 | 651 |
| 201b | 16 | adaptive | 0.171 | 0.95 | 0.0031 | 97 | 2.49 | 0.016 | 668 |
| 101 | 64 | adaptive, before mirrors counted | 0.227 | 1.03 | 0.0042 | 383 | 5.59 | 0.039 | 2,047 |
| 203 | 64 | adaptive | 0.239 | 1.06 | 0.0038 | 71 | 4.80 | 0.034 | 1,815 |
| 210 | 64 | adaptive | 0.207 | 1.04 | 0.0032 | 413 | 5.99 | 0.030 | 874 |

Fewer, larger supersteps send fewer bytes, which is why `frozen` sent less than `adaptive` despite its cut. Building sent 1.24 GB
of migration in 201a, and 1.19 in 201b.

When a tenth of all subscribers relocated at once (seed 207, 64 workers), single-vertex upkeep and two passes left a cut of 0.260,
1.01 of KaMinPar's, for 0.06 moves a vertex. The imbalance stayed under 1.048.

## The very same supersteps

Batches of 5,000 updates, each awaited, on 16 workers. Megabytes sent, and the workers' memory at the end.

| | Values | Results | Updates | Control | All | Migration to build | Mirrors | Resident | Busy, s |
|---|---|---|---|---|---|---|---|---|---|
| `fraud`, 100 batches, hash | 129 | 43 | 25 | 10 | 207 | | 6.99M | 1,855 | 26 |
| adaptive | 24 | 47 | 27 | 11 | 108 | 1,210 | 1.48M | 1,568 | 53 |
| `pagerank`, 10 batches, hash | 9,857 | 165 | 3 | 2 | 10,030 | | 6.96M | 2,178 | 138 |
| adaptive | 1,685 | 309 | 3 | 2 | 1,998 | 2,105 | 1.40M | 1,640 | 120 |

The machine was busier during the adaptive `fraud` run than during hash's, which may or may not be all of that difference in time.

Memory misses its target of 0.65. After building it was 1.26 GB against hash's 1.76 in 201a, and 1.60 against 1.79 in 201b, with a
later engine. (After the churn of 201a it was 0.51 of hash's, but that cluster had fallen behind.) Mirrors fall to a fifth, but ties
and published results do not shrink, and 16 nearly empty workers already take 0.34 GB.

## After building was made quicker

These have [the larger rounds](building.md), on new seeds. Updates flowed for the first 5 to 50 s, and after that rounds grew.

| Seed | Workers | Cut | Over KaMinPar | Passes | Seconds | Moves a vertex | Imbalance, end / worst | Freshness p99, s (hash's) |
|---|---|---|---|---|---|---|---|---|
| 311 | 16 | 0.161 | 0.98 | 24 | 54 | 2.67 | 1.037 / 1.14 | 0.32 |
| 313 | 16 | 0.157 | 1.05 | 24 | 25 | 2.73 | 1.040 / 1.14 | 0.26 |
| 316, the plot in the docs | 16 | 0.162 | 0.98 | 38 | 52 | 2.87 | 1.040 / 1.14 | 0.16 (0.08) |
| 316, `frozen` | 16 | 0.161 | 0.97 | 43 | 53 | 2.80 | 1.040 / 1.14 | 0.17 |
| 316, xDGP | 16 | 0.517 | 3.11 | 1,364 | 50 | 1.30 | 1.050 / 1.05 | 0.90 |
| 316, Spinner | 16 | 0.454 | 2.73 | 215 | 71 | 12.30 | 1.038 / 1.04 | 1.03 |
| 317 | 16 | 0.178 | | 28 | 25 | 2.79 | 1.040 / 1.14 | 0.26 (0.04) |
| 322 | 16 | 0.154 | **1.06** | 27 | 44 | 2.66 | 1.037 / 1.14 | 0.21 (0.05) |
| 318, 5M, beside its hash run on 8 cores | 16 | 0.148 | | 32 | 121 | 3.04 | 1.040 / 1.14 | 1.26 (1.23) |
| 314, beside other clusters on 8 cores | 64 | 0.232 | 0.97 | 31 | 35 | 3.15 | 1.041 / 1.14 | 1.58 |
| 323 | 64 | 0.237 | 0.99 | 36 | 42 | 3.09 | 1.041 / 1.14 | 0.51 |
| 325 | 64 | 0.233 | 0.96 | 37 | 24 | 3.37 | 1.041 / 1.14 | 0.76 |
| 321 | 600 | 0.386 | 0.99 | 37 | 21 | 3.14 | 1.040 / 1.14 | 0.95 |
| 312, sparse | 16 | 0.124 | 0.99 | 50 | 41 | 3.04 | 1.041 / 1.14 | 0.93 |
| 312, sparse | 64 | 0.153 | 1.00 | 50 | 20 | 3.38 | 1.042 / 1.14 | 0.51 |
| Enron | 16 | 0.358 | 1.00 | 21 | 3 | 1.86 | 1.042 / 1.14 | |

Seed 322 misses, so I ran the earlier code on it too: 0.155, or 1.06 again. With only 5 s of updates, old and new gave 0.151 and
0.157 on that seed, and 0.152 both on 313. Runs of one seed differ by 3%, so a loss of a percent or two would not have shown.

| Every edge replaced | Workers | Cut | Over KaMinPar | Moves an update | Undone | Imbalance, end / worst | GB sent |
|---|---|---|---|---|---|---|---|
| 311 | 16 | 0.167 | 0.96 | 0.0031 | 30 of 46,244 | 1.041 / 1.041 | 3.14 |
| 316 | 16 | 0.169 | 1.03 | 0.0031 | | 1.047 / 1.048 | 3.07 |
| 316, `frozen` | 16 | 0.229 | 1.40 | 0 | | 1.040 / 1.040 | 3.21 |
| 316, xDGP | 16 | 0.429 | 2.63 | 0.060 | | 1.050 / 1.050 | 4.14 |
| 316, Spinner | 16 | 0.255 | 1.56 | 0.54 | | 1.048 / 1.048 | 7.46 |
| 316, hash | 16 | 0.937 | 5.74 | 0 | | 1.013 / 1.014 | 5.67 |
| 325 | 64 | 0.259 | 1.06 | 0.0035 | 81 of 52,577 | 1.049 / 1.049 | 10.05 |
| 321 | 600 | 0.443 | 1.144 | 0.0049 | 168 of 73,751 | 1.051 / 1.056 | 19.07 |

Undone moves are counted from outside, by exporting the owners every few seconds. That saw as many moves as the engine counted, to
within half a percent, so few can have hidden between exports. A move that reverses one of building's is not counted.

| Event | Workers | Cut | Over KaMinPar | Passes | Seconds | Moves a vertex | Imbalance, end / worst |
|---|---|---|---|---|---|---|---|
| A tenth relocate, 311 | 16 | 0.190 | 0.96 | 12 | 14 | 0.11 | 1.039 / 1.07 |
| A tenth relocate, 325 | 64 | 0.259 | 0.95 | 15 | 14 | 0.26 | 1.043 / 1.14 |
| A tenth relocate, 321 | 600 | 0.405 | 0.99 | 19 | 17 | 0.61 | 1.042 / 1.14 |
| 200,000 call one number in 5 s, 311 | 16 | 0.190 | 0.97 | 0 | | 0 | 1.039 / 1.04 |
| 600,000 do, 313 | 16 | 0.220 | 0.92 | 4 | 8 | 0.04 | 1.036 / **1.17** |

A relocation is 3M updates in one second, and its freshness p99 was 2.7 to 3.3 s.

| `--hard`, 16 workers, no updates | Vertices | Cut | KaMinPar's | Passes | Moves a vertex | Imbalance, end / worst |
|---|---|---|---|---|---|---|
| `blocks` | 1M | 0 | 0 | 12 | 1.17 | 1.025 / 1.14 |
| `one-block` | 2,000 | 0.938 | 0.935 | 8 | 0.12 | 1.040 / 1.14 |
| `hubs` | 50,048 | 0.941 | 0.936 | 54 | 0.70 | 1.040 / 1.14 |
| `pairs` | 1M | 0 | 0 | 11 | 0.54 | 1.034 / 1.14 |
| `grid` | 1M | 0.015 | 0.005 | 37 | 3.05 | 1.022 / 1.13 |
| `chain` | 1M | 0.008 | 0.00002 | 19 | 2.69 | 1.017 / 1.14 |
| `large-town` | 1M | 0.179 | 0.191 | 33 | 2.37 | 1.056 / 1.13 |

Memory on 16 workers, after half a minute at 50,000 updates a second: 1.04 GB against hash's 1.54 at 1M subscribers (0.67, a miss),
and 3.47 against 6.12 at 5M (0.57). At the moment that building ends it is higher: 1.73 and 3.91 GB.

On 600 workers the busiest was busy for 3.7 times the mean, and on 64 for up to 1.8, with ordinary loads. Their ranks were often equal
modulo the number of cores, which is also about the side of the grid. Whether that is the scheduler or the route was not found out.
