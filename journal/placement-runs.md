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

15M updates, at 200,000 a second (150,000 for seed 101). 201b and 210 have upkeep's final margin of 3; the others have 2. The plot
in the docs is 201a. xDGP and Spinner went on moving after the stream had ended, and their last cut is the one shown.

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
