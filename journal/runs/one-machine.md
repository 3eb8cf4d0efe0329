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
