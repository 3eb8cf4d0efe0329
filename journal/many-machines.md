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

## A hundred again, with `402fb2ca`

This build has [refills](refills.md), [chosen relays](relays.md) and a plan of fewer exchanges. The import took 171 s, of which the plan took 76. A superstep still took about 260 ms, and each second's worst update 0.54 to 1.1 s.
One worker's machine was destroyed, and the spare took its rank in the same epoch. Results stood still for 11 s, of which computing the lost share took 8.5. The graph's checksum was the generator's.

## 475, with `402fb2ca`

**600 were not run:** no more than 500 machines could be had. So there were 475 workers and two spares, each on a machine of one core and 4 GiB. Beside them were five coordinators and four gateways of four cores, eight stores of two with one copy, and four senders.
The graph had 48M subscribers with fields and 419M edges. No larger one was tried. `suspicion` ran under 200,000 updates a second for 75 s, and a worker's machine was destroyed near second 50.

Each placement ran once, on the same machines, adaptive first. Both ended with the generator's checksum of the graph. **No score was checked,** since the samples were stopped before they had finished.

| | Adaptive | Hash | Ratio | Target |
|---|--:|--:|--:|--:|
| The import, s | 227 | 151 | | |
| The cut | 34.1% | 99.8% | | |
| Resident bytes an edge | 221 | 324 | | |
| Sent during the stream, GiB | 15.9 | 14.9 | 1.07 | 0.5 |
| Of that: values | 2.2 | 3.9 | 0.56 | |
| Updates | 3.7 | 4.7 | | |
| Tails | 6.9 | 5.0 | | |
| Migration | 1.8 | 0.05 | | |
| Control | 1.1 | 1.1 | | |
| Each second's worst update before the loss, s | 2.7 to 6.7 | 1.4 to 3.1 | | |
| Freshness p50 / p99 with the loss, s | 5.5 / 26.8 | 2.1 / 25.4 | 1.06 | 0.7 |
| Acknowledgement p50 / p99, ms | 60 / 357 | 39 / 1,910 | | |
| Moves an hour, at that pace | 82M | 0 | | |

Freshness and acknowledgements are one sender's, and the other senders' were alike. Under hash, that sender had 1,308 batches refused for a while.

So hundreds of workers form an epoch, load a graph, and refill a lost one with no new epoch. **But migration did not pay, except in memory.**

- The stream began about a minute after the import, while placement was still moving vertices to mend a plan whose imbalance was high; it was still 1.15 at the end. Those steps took 0.3 to 1.8 s of a superstep. A settled cluster was not measured.
- Only values depend on placement, and they are a quarter of hash's bytes. Tails were the largest part in both. They have been compressed since.
- Placement had sent 175 GiB by second 48, nearly all of it before the stream, which is over 400 bytes an edge.
- Workers were 7 to 10% busy. As with a hundred, the rest is waiting at barriers.
- Three of the adaptive cluster's workers were still not protected at its end. The cause is not known.
