# What the later checks cost

Between `bdc9d2bb` and `e2539d5a`, every replica gained [seals and a checked index](bugs/spoilt-memory-beyond-the-seals.md), edges came to be checked as they are read and scrubbed between supersteps,
and bulk imports gained [a copy in the update log](bugs/import-lost-with-a-copy-of-the-store.md). Release builds of the two took turns on a machine of 32 cores that ran nothing else, three times each.

    TIDEWATER_PROGRAMS=fraud BENCH_IN_FLIGHT=1 tidewater bench --log kafka --workers 24 --subscribers 2000000 --seed 4711 \
        --bulk --settle 10 --rate 200000 --reads 20000 --writers 8 --duration 10 --verify sampled

These are the medians, and the ranges, with latencies in milliseconds. All six runs passed their sampled verification.

| | `bdc9d2bb` | `e2539d5a` |
|---|--:|--:|
| Import, in seconds | 8.2 (8.0–8.6) | 9.6 (9.0–10.4) |
| Freshness p50 | 125 (112–204) | 106 (103–171) |
| Freshness p99 | 245 (208–529) | 187 (185–656) |
| Acknowledgement p50 | 39 (35–60) | 34 (33–52) |
| Acknowledgement p99 | 80 (78–204) | 66 (61–199) |
| Read p50 | 1.9 (1.9–3.6) | 1.8 (1.7–3.3) |
| Read p99 | 36 (35–37) | 48 (40–49) |
| The workers' cores | 9.1 (8.0–9.2) | 8.9 (8.2–9.1) |
| The workers' memory, in GiB | 1.55 (1.52–1.71) | 1.55 (1.50–1.91) |

So an import takes about a sixth longer, and the slowest reads a third longer. The other ranges overlap. The host was short of CPU in the second round, which gave every greatest latency.
Which change cost what was not measured. Nor were tokens, an audit file or a store on S3, which the runs did not have.

## Parity, and the index of imports

Between `7bafea57` and `b48adb87`, workers came to [check parity at every reading](bugs/spoilt-memory-is-computed-with.md), and imports of files to [store an index](bugs/rows-from-the-middle-count-twice.md).
Release builds of the two took turns at the same command, again alone on 32 cores, five times each. All ten runs passed their sampled verification.

`bench` imports no file, and so stores no index. Each run was therefore followed by `tidewater import --bulk` of two CSV files in turn, into a new cluster of four workers with the local log.
Each file had 3M random calls among 500,000 subscribers, sorted by time, over the same week.

| | `7bafea57` | `b48adb87` |
|---|--:|--:|
| The workers' CPU for an update, in µs | 50.1 (47.7–50.8) | 51.5 (49.9–52.7) |
| Freshness p50 | 127 (120–145) | 126 (116–140) |
| Freshness p99 | 215 (201–267) | 249 (202–263) |
| Acknowledgement p50 | 38 (35–46) | 39 (35–42) |
| Acknowledgement p99 | 77.2 (62.5–87.5) | 78.5 (68.5–125.1) |
| Read p50 | 2.0 (1.9–2.1) | 2.0 (1.9–2.2) |
| Read p99 | 40 (21–52) | 56 (40–63) |
| The workers' memory, in GiB | 1.55 (1.52–1.87) | 1.59 (1.56–1.94) |
| Moves during the stream | 1,606 (1,128–5,570) | 4,607 (1,668–7,344) |
| Cut, in % | 16.2 (16.0–17.0) | 16.7 (16.2–17.3) |
| `bench`'s import, in seconds | 10.2 (10.0–13.0) | 10.4 (9.4–11.5) |
| The first file's import, in seconds | 1.7 (1.6–1.8) | 2.6 (2.5–3.1) |
| The second file's import, in seconds | 2.2 (1.7–2.2) | 4.2 (3.9–4.4) |
| The importer's CPU for the second, in seconds | 2.1 (1.7–2.2) | 5.8 (5.3–5.8) |
| The importer's peak memory for the second, in MiB | 152 (141–158) | 160 (152–168) |

So the first file takes half as long again, and the second, whose times meet the first's, twice as long. All other ranges overlap, though the medians of CPU for an update, 3% higher, and of read p99, two fifths higher, lie above the earlier commit's ranges.

The runs did not all start alike. `bench` reported placement as settled at once in one run of `7bafea57` and four of `b48adb87`, and after 6 s in the others. The former made 4,392 to 7,344 moves and took 50.5 to 52.7 µs for an update,
and the latter 1,128 to 1,683 and 47.7 to 50.8. So the differences in moves and CPU cannot be put down to parity. The commits are 34 apart, and which change cost what was not measured.
