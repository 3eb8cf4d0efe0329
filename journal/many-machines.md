# Hundreds of machines

## The questions

The brief's cluster is 600 small workers, and nothing larger than 115 machines has run. On one machine 200 workers share 32 cores, so their times say nothing.

1. Do 600 workers, each on a machine of one core, form an epoch, load a graph, and keep it fresh and exact through the loss of one?
2. Does migration pay there? It should send at most half of hash's bytes, and have 0.7 of its freshness at p99.

A hundred machines go first, and the 600 follow only if those work.

## A hundred, with `20ab7c49`

Beside the workers were five coordinators, two gateways and two stores of two cores each. The graph had 10M subscribers with fields, and the stream 33,000 updates a second. Each part ran once, unverified.

| Route | A superstep, ms | Freshness p50 / p99, ms |
|---|--:|--:|
| Relays, in three legs | 310 | 634 / 1,072 |
| Grid, in two | 360 | 1,012 / 1,633 |
| Direct | About 1,800 | Not measured |

Workers were busy for 4% of the time. An eighth of the machines lost 15 to 45% of their time to their hosts, in pauses of 30 to 130 ms, so nearly every leg waited for one of those.
I had guessed that fewer legs would win. But a frame to each of 99 peers costs a core that also runs the tunnel far more than the legs save.

The import took 246 s with the workers nearly idle: 55 to preview, 150 to plan, 20 to load and 16 for the full run. All of that is barriers, at about 30 ms each. So 600 were not tried with this build.

With no spare left, the coordinator also threw out three workers for slow processors. That cost a new epoch, and 42 s.
