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
