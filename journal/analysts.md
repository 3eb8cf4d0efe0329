# Serving analysts without slowing the supersteps

Rings' members, suspects, explanations and alerts all need more than a point read. The aim was to add them without
making a superstep publish anything more.

The figures come from `tidewater demo --subscribers 1000000 --rate 20000` with four workers, in the dev profile, on a
32-core machine whose load average was 95 to 585 because of other work. They compare; they are not the system's speed.

## Explanations

Risk comes from what contacts held before the last round, and that is not published. Publishing it would widen every
value on the wire. The gateway works those rounds out again instead, from a pin. Risk never falls between rounds, so the
walk stops at anyone whose risk is 0, and at the flagged. It then checks its sum against the published score. Publishing
was not built. One explanation of a top suspect took a median of 22 ms, pin included.

## Pins and scans

The first version (`4e8f362`) kept its newest pin for up to a second, in case another request could use it, and scanned
by unpacking every row and collecting every candidate. The guess was that work on other threads would be free. It was
not: with ten simulated analysts, each asking for an explanation, a ring and the suspects once a second, median freshness
tripled. The computing threads used no more time than before, which points at the scans' taking their cores.

Now (`72d7748`) a scan reads two columns and keeps only the best so far, requests that share a pin share one scan for suspects, and
a pin goes with its last user. Both versions ran side by side with `--placement hash`, for four spells of 8 s with the
analysts and four without. The three changes were not measured apart.

| Ranges over the four spells | First | Now |
|---|---|---|
| Median freshness without analysts | 30 to 46 ms | 31 to 39 ms |
| Median freshness with ten | 136 to 139 ms | 51 to 104 ms |
| p99 of a typical second, without | 79 to 124 ms | 53 to 81 ms |
| p99 of a typical second, with ten | 213 to 285 ms | 146 to 179 ms |
| Workers' other threads without analysts, in cores | 0.19 to 0.26 | 0.20 to 0.26 |
| The same with ten | 0.99 to 1.21 | 0.49 to 0.67 |
| Requests to a pin | 7 to 8 | 9 to 10 |

So analysts still cost freshness on a machine with no core to spare. It was not measured on an idle one. The next step
would be to ask a group's home for its members, which it already keeps, and so to drop the scan for rings.

## Alerts

| Option | |
|---|---|
| Gateways compare exports | Reads everything each time, and misses a score that rises and falls between two |
| Homes keep old tables and compare pages | Holds a whole page for each changed row |
| Workers are told the thresholds | Puts clients' state into the superstep, and cannot resume with a new threshold |
| **Homes keep recent changed rows** | 34 bytes a change, appended while the row is in hand |

Only the last was built. In a 10 s profile of one worker, the functions that write and keep the history had under 0.1% of
the samples, not counting their calls to the allocator and to `memcpy`. Its 16 MiB held 133 s of that stream; more workers
hold proportionally more. ([It has since shrunk.](memory.md)) Under the same load, an export plus the alerts after it gave exactly the subscribers that a
later export had above the threshold, in each of four runs (168 to 448 alerts).

The history dies with its table, so a recovery or a superstep computed from scratch leaves a gap. Closing it would take
a comparison of two whole tables, laid out over different workers. The feed says that there is a gap instead.

## The console's bundle

Building it from `build.rs` would make Node a requirement of `cargo run`, or leave some builds without a console. So
`console/dist` is committed, at about 700 KB since it [draws with Cytoscape](console.md), and `cargo xtask test` rebuilds it and fails if a byte differs.
