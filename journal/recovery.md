# Recovery at full size, imports, and pacing bases

With 670,000 vertices on each worker, losing a machine took 44 s to the first result, 34 of them in loading. The target is
to be fresh in 10. Every figure below is from six cores of a machine that was busy with other work (load average 55 to 280),
and from single runs, so differences of a fifth mean little. "Before" is `88e0563`. A recovery now logs where its time went.

## The 34 seconds

I suspected the deltas of building. The store alone explains as much. With one of SeaweedFS's three volume servers cut off,
a third to a half of all reads hung before their first byte, a different set each time, for half a minute.

| Fetching about 135 objects, with that server cut off | |
|---|---|
| Slow reads repeated at the same S3 gateway | 30.7 s |
| Repeated at up to seven other gateways, with pauses that kept the longest latency seen | 5.8 s |
| The same, with pauses that follow the latest latency | 1.0 s, and 0.7 s more for the other worker |

The first was my wrong guess: a gateway lets every request for an object wait on the one download that it has begun. So
**hedging helps only if the store is given several endpoints,** and `machine.sh` now names twelve. A repeat (`61b3ad5`) waits three times the
last latency, so that a busy store is not given more to do. Objects are fetched in any order, so a slow one holds up no other.

## The rest of a recovery

2.68M subscribers on 4 workers and a spare, placed, at 25,000 updates a second; one worker is frozen. Seconds:

| | Noticing | Loading | Computing | Publishing | Next superstep | Fresh again after |
|---|---|---|---|---|---|---|
| Before | 2 | 2.2 | 2.3 | 1.1 | 0.7 | 8.3 |
| After | 2 | 1.6 | 2.8 | 1.0 | 0.3 | 7.8 |

That is a small gain, and the profile is now flat. Computing took 2.3 s in another run after. What changed:

- A base is read from its parts. Counting, rehashing and checking prefetch.
- Replay prefetches. Alternating on the same deltas (13 MB on one worker), two workers took 0.52 and 0.59 s without, and 0.40
  and 0.31 s with. I had hoped for a third of the time.
- Placement sits out the catching up, and the first superstep does not renumber in the foreground. Before that, the first three spent 0.8 s
  on moves, and in one recovery during building the first spent 3.1 s after it had published.
- The first superstep goes back to the log until what has arrived meanwhile is small.
- **A recovery just after building lost the placement:** it came back with a cut of 65%. A journal that had overflowed was noticed
  only at the next cut, and a base came one cut later. It is now noticed at once, and the same run kept its 12%.

**Under hash placement a spare reshuffled the graph.** It shifts the ranks, and every vertex went to its new home. Partitions now stay
whole unless the cluster grows. With 2.4M subscribers on 24 workers, the first result came 6.8 s after the claim and not 12.2,
for 37 s of CPU and not 60. Likewise, the vertices of a partition that had no heir were sent to their homes, which for one placed by hash are one
or two workers; they are now scattered by another hash.

That run also says that ten seconds is out of reach under hash: it costs 10 s of CPU and 400 MB of values for each 5M edges, on only
24 workers.

## The 48 seconds

On separate machines a loss then took 48 s to be fresh: 2 noticing, 17 fetching, 5 reading, 8 computing, 3 publishing and 13 catching
up. I took the causes apart on one shared machine (load average 20 to 230), with 2.68M subscribers placed on 4 workers and a spare,
seed 9101. "Before" is `67ab8bb`. Afterwards, [separate machines](runs/benchmarks.md#a-tenth-of-the-full-size-at-the-full-rate) took 26 s, with
half the cores for each worker. Ten is still out of reach there: noticing, computing and publishing alone are 15.

### Bytes (`7d47629`)

| | Before | zstd over the same bytes | Chosen |
|---|---|---|---|
| One worker's base, placed | 95 to 101 MB | 75 MB | 29 to 31 MB, or 5.9 bytes an edge |
| Bases by hash, 9M edges on 24 workers | 26.9 bytes an edge | | 13.4 |
| A delta of the stream | 652 kB | 290 kB; 279 at level 3 | zstd, level 1 |
| The deltas of an import | 48 bytes an edge | 35 | the same |

A compressor alone does little for a base, whose fields take turns. So a tie between two vertices of one worker is written once,
neighbours are steps from each other, and each byte of each kind of number is compressed by itself.

With SeaweedFS behind 100 Mbit/s, which is about what each of those spares got, and 20,000 updates a second, in seconds:

| One run each, both verified by sample | Fetching | Reading the base | Full run | Fresh again after |
|---|---|---|---|---|
| Before | 7.9 | 0.33 | 3.8 | 15.5 |
| After | 2.6 | 0.48 | 2.3 | 8.0 |

The full run's difference is mostly the machine's mood. Reading did get dearer. It first took 0.70 to 0.84 s of CPU, with a list for each
vertex of the ties that earlier ones pass on, and 0.48 to 0.53 with those kept by blocks (`a7973de`).

A base is now replaced when the deltas, before compression, are as large as it is. By those sizes, that is about 1.6 times as often
as before, for half of the bytes. I suspected that a base from before placement was kept too long. It stays until three newer ones have replaced it, but the
peak is the same either way, and keeping fewer would take away what trimming the log relies on.

### Catching up (`448ff5c`)

I expected a fault, and found a geometric series. Each superstep takes in what arrived during the last, and a large one is a sweep that
costs half a full run. Those 40 workers each had fifteen times the updates that they have at full size. On top of that came the epoch's first
base, and from the fourth superstep a survey of the placement. Both now wait until supersteps stop getting shorter. Seconds for each superstep, from
the full run on, at 80,000 updates a second, in the order run:

| Cores for the whole cluster | | | | | | |
|---|---|---|---|---|---|---|
| 5 | Before | 3.8 | 1.3 | 0.6 | 0.3 | 0.2 |
| | After | 3.4 | 0.9 | 0.3 | 0.2 | 0.1 |
| 2 | Before | 7.0 | 5.2 | 4.1 | 3.4 | 2.9 |
| | After | 6.7 | 3.3 | 2.2 | 1.4 | 1.1 |
| | Before | 8.6 | 6.2 | 4.3 | 3.6 | |
| | After | 8.2 | 3.9 | 2.2 | 1.7 | 1.3 |

Two cores cannot carry that stream and a base too: once it began, supersteps rose to 1.9 s again. The price is that a second failure in
those seconds replays that much more of the log.

### What gained little or nothing

- Survivors now index their partitions, and the lead starts on the log, before they wait for the spares (`4e48837`). That takes their 0.4 s off the
  path, which helps only where they are slower than the spares, as with fifteen to a machine.
- The full run's profile is flat. From a restart to its first result a worker used 3.2 to 4.0 s of CPU, about a quarter of it in the program's own
  rounds and a tenth in the kernel. Huge pages cut the faults from 170,000 to 20,000, and used 4.2 and 5.3 s and more memory.
- Parsing parts while others are fetched could hide 0.5 s of the 8. It would make the reader a state machine, so I did not build it.
- With no spare, one worker reads the lost partition besides its own. That took 1.4 to 2.2 s more, and taking in a third of it 1.0 to 1.4 s,
  with prefetching or without. Among many workers only the first remains.

## Why not rebuild only what was lost

The spare must fetch, read and index a partition, compute every round for it, and fill a home's table, on one core. The
survivors do the same at the same time on theirs. So if they kept their graph or their values, they would save CPU and
traffic, and then wait for the spare. To save *time*, the lost partition would have to be split among many workers, the homes
would have to stay as they were, and every survivor would have to roll back its values, tallies and groups to the last cut. That is a second
engine, which would run only when things are going wrong. I built neither it nor the smaller idea of a pinned graph.
Behind the slow link above, the spare alone was busy for 3.6 s of loading and 2.3 of the full run, which with noticing is all of the 8.

The one design that I can see meeting ten seconds at this share is not to recover in the foreground at all. Results depend only on the log, so a second
set of workers could follow it and be read from meanwhile. That doubles the memory, and both sets would have to agree on supersteps' numbers. It was not built.

Also left undone: sending ids only in a full run's first round; and keeping groups together when there are too few spares, which needs one more
exchange to tell mirrors of the new owners.

## Imports

Loading 300M subscribers alternated with computing, because gateways refused chunks after 16M rows or 30 s. Chunks may now run 4M
rows ahead for each worker. A superstep that computes afresh waits for more of them, for about as long as computing would take, and
holds results back for at most 15 s, or 5 minutes if the import outweighs the graph. Flags between chunks no longer cost a wave each.
18M edges on 24 workers took one superstep and 21 s, against three and 25 s. 20M on 4 workers, through one gateway, still take two.

I expected computing afresh to win from one update in fifty edges. Seconds of computing and publishing, with 14M edges placed by hash:

| Updates for each edge | 1/360 | 1/180 | 1/90 | 1/46 | 1/16 | 1/14 | Afresh |
|---|---|---|---|---|---|---|---|
| 4 workers | 0.2 | 0.4 | 0.7 | 1.2 | 1.4 | | 3.1 |
| 32 workers | | 0.4 | | 0.8 | | 1.4 | 2.8 |

Incremental work turns into sweeps and levels off, so it never lost here, and the 219 s that it once took at 1/8 on 608 workers is
not explained. A wave for each batch of flags may have been the cause. The line is now at 1/16, which costs about twice at worst and
keeps clear of that case.

## Pacing bases

A base goes up in parts of 2 MiB. After each, a worker rests so that its machine spends a quarter of the time on bases, but for at most
four seconds. (At first it did not rest while no updates came, which [caused a stall](stalls.md#the-full-size-again).) This (`cace60d`) replaced both the workers' turns and the rest between bases. The price is that under a stream a
full-sized base can take minutes, and a second failure before an epoch's first one replays more of the log.

Freshness p99 in milliseconds, with 800,000 subscribers on 4 workers behind two links of 100 Mbit/s, and one base in each run:

| TCP, and the link's queue | BBR, 100 ms | BBR, 800 ms | Reno, 300 ms | BBR, 30 ms |
|---|---|---|---|---|
| In one piece | 483 | 505 | 66 | 130 |
| Paced | 382 | 415 | 93 | 63 |

Network namespaces did not reproduce the stalls of seconds that separate machines had, and on those pacing only eases them.
With 1M subscribers on 15 workers behind five such links, placement built, one run each:

| Freshness p99, ms, at | 75,000 a second | 100,000 |
|---|---|---|
| Rests of at most 1 s (seed 711) | 3,789 | 7,090 |
| At most 4 s (seed 714) | 1,629 | 3,637 |
| No checkpoints (seed 712) | 277 | 313 |

So checkpoints are the cause, and the rest was raised to 4 s (`0890d4f`). One machine counted 1,773 TCP time-outs: a part overflows the link's
queue, and a superstep's small frames are dropped with it. So small a graph also wears out its base every few seconds at these
rates. The cure would be to pace the bytes within an upload, deltas included, and not only the pauses between uploads.

Namespaces do lose packets once the narrow queue is on a hop of its own; on the sender's own interface, the kernel holds TCP back instead. With
400,000 subscribers on 6 workers behind two such links (CUBIC, a queue of 10 ms), 40,000 updates a second and compressed checkpoints, one run of 30 s each:

| | Packets dropped | TCP time-outs | Freshness p99, ms |
|---|--:|--:|--:|
| As it is | 204 | 5 | 317 |
| The store's receive buffers held to 32 kB, which bounds what an upload has in flight | 1 | 0 | 138 |
| No checkpoints | 0 | 0 | 34 |

So a small send buffer would win back about two thirds. It was not built. The store's HTTP client has no such setting, so we would have to bring
our own, with its TLS and proxies; a distant store would be held to 32 kB a round trip; and it would not have helped the separate machines, where
a worker uploads over loopback to its machine's S3 gateway, and it is SeaweedFS that then fills the link.

## Claiming an epoch

The control state lists the members once for the epoch and once for each checkpoint. Each coordinator now compresses it once an epoch:
13 kB for 1,000 workers, from 176.
