# Where the time goes

## The question

The core of lanes and the replicated log have run only on one machine, with up to 4M subscribers. These need more:

1. Do 400M subscribers with fields fit a dozen machines of 32 GiB, and how long does their import take?
2. At 200,000 updates a second, with machines a real distance apart, how much of a superstep is computing, and how much waiting? Who comes last, and why?
3. How far is the surge of a million a second from what such a cluster carries?

The smallest cluster that holds that graph has one replica. A tenth of it goes first, to try the scripts.

## The run

This is `b61d4704` with `--core lanes` and the replicated log, by `benchmarks/machines/machine.sh`. The tables are from `phases.py`.
There were 38 virtual machines, at least 2 ms apart through tunnels that use their own cores: 16 workers of 8 cores and 32 GiB, five coordinators and three gateways of 2 cores, ten for a store with one copy, and four loaders.
The graph had 463M vertices and 3.49 billion edges, with fields, a week's window and `suspicion`. It took 85 bytes an edge after the import, and 97 under the stream.

**Each part ran once, with one replica, no faults and no TLS, and the results were not verified.** Only 2,302 screenings were held against their homes, and were equal. The hosts took 0 to 3.2 of a worker's 8 cores.

| | Measured | The limit | How the limit was counted |
|---|--:|--:|---|
| The import | 2,768 s | 443 s | The 56,700 core-seconds that the workers were busy, over their 128 cores |
| A superstep at 200,000 updates a second, median | 712 ms | 14 ms | 13 barriers of one 1 ms leg each, and 20 ms of updates at 10 µs over 128 cores |
| Freshness, p50 / p99 | 2,456 / 5,145 ms | 36 ms | An append of two round trips, half the 20 ms between supersteps, that superstep, its completion, and a read |
| An acknowledgement, p50 / p99 | 504 / 1,905 ms | 5 ms | Two round trips and a sync |
| A screening, p50 | 177 ms; 7% refused | 2 ms | One round trip |
| Updates a second in a surge of 1M | 367,000 over the run; 41 s behind | 12M | 128 cores at 10 µs |

The stream's rows are of two minutes that began 45 s after the import, while its base was being written, with 20,000 screenings a second.
Half a minute that came later, with 1,000 plain reads a second, had a freshness of 679 / 1,183 ms, and acknowledgements of 177 / 641. Which of the two differences mattered is not known.

## The stream

Every phase ends at barriers, so a worker has *finished* one once it has only to wait. The first three columns are means, of the busy time of the median worker, the one at 90%, and the last.
The shares are of the thread that drives the lanes. A superstep had 215,000 updates on average.

| Phase, in ms | Half finished | 90% | The last | Wall, median | Wall, p99 | Computing | Sending | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Apply | 44 | 86 | 147 | 127 | 291 | 36% | 4% | 60% |
| Compute | 68 | 152 | 236 | 364 | 1,080 | 18% | 2% | 81% |
| Commit | 34 | 50 | 72 | 73 | 202 | 42% | 1% | 57% |
| Publish | 28 | 47 | 65 | 62 | 231 | 38% | 0% | 62% |
| Migrate | 15 | 25 | 34 | 66 | 213 | 17% | 1% | 81% |
| **The superstep** | 192 | 345 | 513 | 712 | 1,784 | 25% | 2% | 73% |

No phase uses a disk, and the workers' disks were writing for under 3% of the time. The waiting is for other workers. Each kept 1.0 to 1.8 of its 8 cores busy, tunnels included.

**The last ones were on slower machines.** Two workers were the busiest in 82% of the supersteps. They were the two whose hosts took most, 3.2 and 1.9 cores, where most lost 0.3. One of them was also the leader.
A lane that loses its core holds up its phase, and each phase holds up all 16. Even the last worker's 513 ms is well short of the wall, since another may be last at each barrier.

**The write path is the other half.** In the surge the supersteps stayed at 731 ms while acknowledgements took 18 s, so the updates had not reached the workers. One sender's 16 writers have few batches in flight, and a gateway's append took 42 to 84 ms where a control record's took 6.
The log's leader sent 170 MB a second by its interfaces, which count the tunnel twice, for a stream of 7: to four followers, and to witnesses and gateways, which all follow the log. Its host took a third of its two cores. TCP sent under 1% again, so that is not the cause. The true one is not known. This build did not yet compress records.

## The import

| Phase, in s | Half finished | 90% | The last | Wall | Computing | Sending | Waiting |
|---|--:|--:|--:|--:|--:|--:|--:|
| Preview (1,062), plan (539) and load (915) | 722 | 1,042 | 1,051 | 2,516 | 25% | 4% | 71% |
| The full run | 111 | 120 | 129 | 179 | 53% | 4% | 43% |
| Its commit | 49 | 60 | 61 | 71 | 66% | 4% | 30% |

Workers kept 1.3 cores busy on average. A wave is one chunk of about 39,000 rows for each worker, with several barriers, so each reading is about 5,600 waves. The preview also waited for the slower loaders. The plan sent 22 GB from the leader alone.

[A later entry](bulk-imports.md) corrects two of these: a chunk has 500,000 rows, so a reading was about 940 waves, and every worker sent as much as the leader.

## A tenth, on three workers

`3816547c` took 807 s to import 40M subscribers. At 200,000 updates a second a superstep took 470 ms, and freshness was 1,184 / 2,703 ms. There the driving thread computed for 65% of the time, yet only 2 to 3.5 cores of 8 were busy.
Commit and publish run on one thread, and cost 0.8 µs an update. After the import, empty supersteps spent up to 100 ms in commit. That looked like the arenas' evacuation, which has been bounded since.

A first try stopped at 156M edges. Its gateways had not been told that the log is trimmed, so they copied the import into the log, which filled the coordinators' 8 GB. The loader then waited until a stored chunk had been collected, and ended with 422 instead of storing it again. That is not mended.

## On one quiet machine

`5268c5a4` on Kafka with 20 workers, and `b338ec55` with `--core lanes --log replicated --coordinators 5`, took turns on 32 cores. Each passed the checksum and a small sample.
The command was `bench --fields --window 7d --programs suspicion --writers 8 --bulk --verify sampled --samples 2 --settle 2`. The new build's third turn ran out of time, on a host that was busy then, after its first scene.

| 4M subscribers, 200,000 updates and 20,000 reads a second, 15 s | Old | New, 4 workers of 5 threads | Target |
|---|---|---|--:|
| Freshness p50, ms | 221, 202, 147 | 81, 100 | 35 |
| Freshness p99 | 671, 440, 405 | 366, 375 | 80 |
| Acknowledgement p99 | 141, 132, 108 | 36, 29 | 15 |
| Resident bytes an edge | 148, 159, 149 | 97, 111 | 70 |

- **Offered 1.5M a second for 8 s,** two workers of 11 threads applied 722,000 a second, with a p99 of 10 s. The other two such runs were cut off while they were being verified.
- **200,000 screenings a second** beside that stream, on 1M subscribers, had a p99 of 26, 15 and 38 ms, and took 10 to 12 cores of gateways. Freshness p99 was 2.5, 1.8 and 6.1 s on two workers of four threads. [The fast path](screening.md) came later.

## What to do next, in order

1. **They mostly wait, so change how they coordinate.** Fewer barriers, and a worker that is only somewhat slow must be replaced. More lanes than threads would let the others take over from a thread that has lost its core.
2. Find what holds an append between machines. With admission at the log's leader and no witnesses, only the workers' leader would read the stream.
3. Commit and publish on lanes.
4. Many chunks in a wave, each read once.
