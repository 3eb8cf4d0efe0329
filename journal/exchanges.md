# What a superstep and an update cost on the wire

**Partly superseded by [superstep-size](superstep-size.md).**

## The problem

At 20,000 updates a second, 16 workers ran 150 supersteps a second and used 15 cores. Four fifths of what they sent was frames that
said nothing. At the other end, 42 workers sent 607 bytes for each update of a graph of 40M subscribers.

Unless it says otherwise, every figure is from a quiet machine of 32 cores, with `fraud`, a settled graph and a new seed for each
round of runs. Each run was verified by the graph's checksum and a sample. The runs lasted only 5 to 10 s, so their p99s are rough.
Bytes count every leg of a route. *Control* is frames, message headers, sums and reports.

## A least interval

Updates wait until there are 128 for each worker, or until 4.5 ms for each worker (at most 72) have passed since the last superstep
began. It is a token bucket, so the first five supersteps after a lull never wait, and nor does a request for a pin
(`leader/cadence.rs`).

1M subscribers, 16 workers, the local log and 20,000 updates a second. Cores are the workers', and bytes are for each update.

| | Supersteps/s | Freshness p50 | p99 | Cores | Control bytes | Other bytes |
|---|---|---|---|---|---|---|
| `15e7778` | 147, 153, 157 | 15, 14, 14 | 26, 24, 24 | 15.5, 15.7, 15.8 | 633, 718, 733 | 196 to 203 |
| `0f3f463`, just before this work | 114, 96, 146 | 18, 21, 15 | 30, 44, 23 | 13.7, 12.7, 15.3 | 519, 461, 592 | 197 to 207 |
| No interval | 106 | 18 | 27 | 9.9 | 416 | 151 |
| 24 ms, or 1,024 updates | 48 | 27 | 42 | 5.3 | 213 | 151 |
| 48 ms, or 1,024 | 27, 25, 25 | 37, 40, 39 | 66, 66, 65 | 3.4, 3.1, 3.1 | 112, 116, 116 | 147 to 151 |
| The same on the grid | 27, 25 | 35, 38 | 64, 65 | 2.6, 2.5 | 72, 74 | 224, 229 |
| The same through relays | 25 | 39 | 65 | 2.1 | 74 | 348 |
| **72 ms, or 2,048** | 17, 17, 18 | 53, 54, 51 | 93, 93, 93 | 2.5, 2.4, 2.5 | 77, 79, 71 | 154, 144, 143 |

The aim was a third of the bytes for control, at a p99 under 100 ms. The last row has 33, 35 and 33%. The grid would have got there with
a shorter wait, but only by sending everything else twice. Most of the CPU is already saved at 48 ms.

The same clusters at 200,000 updates a second:

| | Freshness p50 | p99 | Cores |
|---|---|---|---|
| `15e7778` | 23, 25, 28 | 76, 90, 49 | 12.6, 11.8, 11.4 |
| `0f3f463` | 42, 40, 34 | 84, 138, 84 | 10.9, 11.5, 10.9 |
| No interval | 38 | 102 | 9.0 |
| 48 ms, or 1,024 | 40, 41, 39 | 111, 107, 92 | 9.1, 9.3, 9.0 |
| The same on the grid; through relays | 40, 47; 47 | 107, 136; 135 | 7.5, 7.5; 6.5 |
| **72 ms, or 2,048** | 49, 40, 38 | 117, 100, 114 | 9.2, 9.1, 9.1 |

So at this rate freshness is worse than `15e7778`'s. Most of that came before this work, and its cause is not known. The profile is flat,
and the packed values are a suspect. This work may have added a few milliseconds, which three runs cannot tell.

## Exchanges in which only the leader speaks

The first exchange of a superstep carries only the leader's wave, and the last only two sums. With 8 to 64 workers both go to the
leader and back: 30 frames instead of 240 for 16 workers, and one leg for a wave's updates instead of up to three. It is still a barrier
with one path between any two workers, so nothing else had to change. The other ten exchanges remain, and a superstep's fixed cost fell by
only about an eighth. Leaving out empty rounds was not built, since a superstep of a thousand updates should hardly ever have one.

## Packing

This has since [given way to packing by words](update-cost.md#bytes).

Values, members, rows, updates and expiries are items of one size. A message sends them in blocks of 16, and leaves out each column of
bytes that is the same as in the item before (`peers/packing.rs`). It knows nothing of programs. It costs about 2% of the workers' CPU.
An id shrinks from eight bytes to five for the benchmark's numbers, which span 36 bits. Hashed 64-bit ids would not shrink.

Bytes for each update, with 42 workers through relays, 2M subscribers, `--window 7d`, backups and 200,000 updates a second. One run each:

| | Updates | Values | Results | Control | Migration | In all | Freshness p50 / p99 |
|---|---|---|---|---|---|---|---|
| `0f3f463` | 167 | 195 | 283 | 56 | 10 | 711 | 62 / 120 |
| Packed, with waves from the leader | 101 | 128 | 169 | 61 | 6 | 465 | 52 / 123 |

That misses the aim of 300. Relays pass each byte about 2.5 times, though at most once over the network. With `--route direct`, a run of
420,000 subscribers at 10,000 updates a second on a busy machine sent 180 bytes an update, and 0.67 MB of control for each superstep. At the
rate above that would come to about 280 in all, at the price of ten times the frames. That is an estimate, and the default is unchanged.

I had expected packing to halve updates. Without a window it gained nothing on them (52 bytes against 51), because they were already written
in variable-length numbers. An import's rows now go directly between up to 128 workers, as the planner's messages do. That was not measured.

Still open: a row is sent whole when one column changes, and once more for the backup; a new mirror's values have no fixed size, so they
are not packed.

## Against `1638789`, and the gateway

2M subscribers, 24 workers, Kafka, 200,000 updates and 20,000 reads a second, after 10 s of placing, as in `against.sh`. The earlier
commit was still moving vertices then, while an import now arrives placed, which accounts for some of the difference.

| | Freshness p50 | p99 | Gateways' cores |
|---|---|---|---|
| `1638789` | 117, 121, 113 | 232, 253, 272 | 2.5, 2.5, 2.5 |
| This work, with 4 threads to a gateway | 98, 89, 87 | 198, 164, 189 | 3.2, 3.2, 3.2 |
| With 2 | 82 | 159 | 2.6 |
| **With 32**; the second on another machine, with the longer interval | 100, 102 | 192, 250 | 3.2, 3.2 |

The gateways still take over a quarter more CPU. In a profile on a busy machine, 46% of it was in the kernel, 20% in switching and waking threads
alone, and 10% in axum's layers. The four outer layers are now applied together, which spares some boxes; the gain was not measured apart.
Two threads reach the old figure, probably because they are seldom idle, and would cap what a gateway can serve. Four gained nothing, so
the limit was removed again.

## Looked at again

These are of `af3d5b8`, on quiet machines of 8 cores, so at a quarter of the sizes above. The commits ran alternately, each run for 8 or 10 s, and each was verified by checksum and sample.

| 50,000 updates a second, on the local log | Freshness p50 | p99 | Supersteps/s | Workers' cores |
|---|---|---|---|---|
| 250,000 subscribers on 4 workers, `15e7778` | 8.0, 7.2 | 13, 16 | 318, 373 | 3.1, 3.2 |
| Now | 13.7, 12.8 | 22, 22 | 95, 95 | 1.8, 1.6 |
| 500,000 on 8 workers, `15e7778` | 20, 20, 16 | 51, 45, 35 | 102, 102, 141 | 4.6, 4.5, 4.6 |
| Now | 23, 24, 26 | 39, 41, 44 | 51, 50, 50 | 2.1, 2.1, 2.4 |

On 4 workers a superstep now takes 4.5 ms for 530 updates, where it took 2.5 for 160, so the packed values are not to blame. The difference is the wait for a full batch, which
costs about 6 ms and saves half the CPU, and we kept it. On 16 workers at 200,000 a second, a batch fills in 10 ms, which is about as long as a superstep. That case is [below](#at-the-full-sizes-again).

| 500,000 subscribers, 6 workers, Kafka, 50,000 updates and 5,000 reads a second | Freshness p50 | p99 | Acknowledgement p99 | Gateways' cores |
|---|---|---|---|---|
| `1638789` | 202, 190, 186 | 450, 380, 507 | 121, 114, 117 | 0.61, 0.63, 0.61 |
| Now | 173, 162, 148 | 336, 326, 322 | 117, 116, 110 | 0.77, 0.77, 0.78 |
| With two threads to a gateway | 134 | 404 | 123 | 0.71 |

The gateways still take a quarter more, for reads and for writes alike. Making one layer of the four outer ones gained about 3%, which is within the noise. No function of the gateway
has over 2% of its profile: the budgets, the audit log's counts and the cluster's identity each add a little to every request.

The largest part is not new. Two fifths of the profile of writes is threads waking each other, and 10,000 reads a second took 2.0 cores with eight threads to a gateway, 1.6 with two, and 0.97 with one
(`TOKIO_WORKER_THREADS`; `1638789` took 1.4). One thread would cap a gateway at about 20,000 requests a second. Several runtimes of one thread each, with links of their own to the workers, should have both, and were not built.

## At the full sizes again

`8c285ae` alternated with `15e7778` [on a quiet machine of 32 cores](../benchmarks/results/one-machine-8c285ae.txt), with 1M subscribers on 16 workers.

| | Freshness p50 | p99 | Workers' cores | Control's share of the bytes |
|---|---|---|---|---|
| 20,000 a second, `15e7778` | 15, 16, 19 | 34, 35, 47 | 15.2, 14.9, 13.8 | 70 to 77% |
| `8c285ae` | 53, 53, 54 | 93, 93, 94 | 1.4, 1.4, 1.6 | 11% |
| 200,000 a second, `15e7778` | 25, 31, 26 | 66, 86, 89 | 11.6, 11.4, 12.4 | 15 to 16% |
| `8c285ae` | 38, 43, 43 | 136, 189, 121 | 5.9, 5.8, 5.9 | 4% |

The thin stream meets its aims. The full one does not: its median is 12 to 18 ms worse and its p99 32 to 103, which is more than the wait for a batch explains. Its CPU has fallen from 9.1 cores to 5.9 since the runs at the top, and its p99 has risen.
[Sending small exchanges through the leader](update-cost.md#small-exchanges-go-through-the-leader) came between them and is the suspect, but was not tried apart.

In three pairs of `against.sh`, freshness was better than `1638789`'s each time, at a p99 of 195, 158 and 235 ms against 244, 236 and 265. The gateways took 3.5, 3.4 and 3.4 cores against 2.5.
