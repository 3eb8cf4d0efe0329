# The replicated log and the core of lanes on one machine

## Against Kafka and the paged core

`5268c5a4` with Kafka as its log and 20 workers took turns with `54914616`, on a machine of 32 cores that ran nothing else. [The manual](../../docs/performance.md#one-machine) has the command. The seed was 73019, and the graph had 34.9M edges.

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

## Failures, a surge and screenings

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
