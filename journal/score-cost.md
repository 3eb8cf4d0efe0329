# What the learned score costs

At 10M subscribers and 200,000 updates a second, `suspicion` had a freshness p99 of 528 ms where `fraud` had 212, although its workers took only 1.05 times the CPU. It also kept a list on every worker
that grew with the whole graph, and some shapes of calls cost it 17 times what they cost `fraud`. This is how those were taken apart.

## Why it was late

We suspected the extra exchanges, or one worker holding up the rest. To tell, a temporary patch logged each worker's CPU between every two exchanges. Clusters of different builds then ran side by side, and were sent the same batches in turn:
1.6M subscribers of the usual workload on four workers, 2,400 updates a superstep, in the release profile on a busy machine. Runs of `tidewater bench` could not be compared there, because a slower build takes larger supersteps, and those are cheaper for each update.

| At first | `fraud` | `suspicion` |
|---|--:|--:|
| Exchanges in a superstep | 12.3 | 13.2 |
| The busiest worker's CPU over the mean, summed over the exchanges | 1.21 | 1.18 |
| Microseconds of computing for each update | 29.0 | 41.6 |

**Both guesses were wrong.** There was one more exchange, and no more imbalance, which was 1.34 against 1.37 on twelve workers too. The cause was that an update cost 1.4 to 1.5 times as much. The figure of 1.05 hid that: `fraud` ran twice as many supersteps, and spent the difference on their fixed costs.
A superstep lasts as long as the updates that arrived during the one before, so near a machine's limit a little more work for each update makes supersteps much longer.

Counting common neighbours took 7.7 of those microseconds, and the rounds 27. What was done, with the cost of computing as a multiple of `fraud`'s in the same sitting:

| Step | Times `fraud` |
|---|--:|
| At first | 1.43 |
| Counting rewritten, and only suspects keep a label | 1.07 to 1.11 |
| Fewer subscribers scored after round 1, and less work for each contact | 0.92 to 0.93 |

With supersteps of only 70 updates, on 100,000 subscribers and with a model trained for another network, it was 1.15 and 1.25. At 10M on a quiet machine, [`scores.sh`](../benchmarks/results/one-machine-8c285ae.txt) then gave a freshness p99 of 144 and 154 ms against `fraud`'s 138 and 137, with 0.96 and 0.98 times its computing.

- **Counting.** Each vertex's counts change in one pass, where each difference took three searches. Only the end that sends reads its list, and two ends on one worker look up no ids. The first exchange is shared with round 0, so there are as many as for `fraud`.
- **A change to a neighbour no longer carries its count.** Looking that up was a search for every neighbour of every changed vertex, and `suspicion` never read it. A program now hears once for each vertex that some counts have changed.
- **Labels.** Everyone but a suspect has their own id for a label, so their values now hold 0. That saves a cache miss in each round, and round 0's values shrink to a byte.
- **A stall.** A fifth of the time in scoring was one instruction, which loaded four bytes from where one had just been stored. A value's fields lay across the words in which the engine unpacks it, and a rare path returned it through memory.
- **Features** are summed by level, and worked out once for each level that occurs.

The trees were about a quarter of scoring. Vector shuffles could make them several times quicker, but need unsafe code for each kind of processor, and were not built.

### Who is scored

After round 1, a subscriber at level 0 is scored only if a repeated contact has reached some level. That was 4, which one subscriber in fifty has after round 1, so 37% of all contacts belonged to someone who was scored in round 2. At 5 it is 19%, and at 6 it is 13%.

These are recall at precision 0.9, in rings with a flag / without, on [the judges of the built-in model](training.md#the-judges) with two new sets of seeds. They are not comparable with that entry's figures, since sets of seeds differ by more than these rows do.

| Level, and trees | Scorings for each update in rounds 2 to 4 | Settings | Worlds | Crowds | Plantings |
|---|--:|---|---|---|---|
| 4 | 5.6 | .889 / .346 | .434 / .158 | .446 / .205 | .492 / .348 |
| **5, the same trees** | 2.8 | .890 / .346 | .433 / .157 | .446 / .203 | .496 / .348 |
| 6, the same trees | | .889 / .345 | .433 / .157 | .447 / .203 | .496 / .348 |
| 5, trained anew at 5 | | .891 / .346 | .429 / .161 | .444 / .204 | .459 / .333 |
| 6, trained anew at 6 | 1.7 | .895 / .349 | .423 / .154 | .437 / .202 | .476 / .340 |
| 4, on the second seeds | | .917 / .318 | .497 / .212 | .451 / .128 | .471 / .268 |
| **5, the same trees** | | .917 / .317 | .498 / .210 | .452 / .127 | .470 / .267 |
| 5, trained anew at 5 | | .921 / .321 | .494 / .209 | .441 / .122 | .448 / .245 |
| 6, trained anew at 6 | | .924 / .321 | .491 / .205 | .455 / .125 | .462 / .281 |

The plan was 6, with a model trained for it. That model failed a test on the usual workload, and trained from flags it found .562 of 15 worlds' flagged rings, against .593. Both new models were a little worse on most judges, which may be the luck of one training, or may be because they
no longer saw the near misses. So training still takes 4 for the level, the built-in trees are the same, and scoring takes 5. Trained from flags that way, those worlds gave .592 / .298 against .593 / .292, six crowds .526 / .207 against .528 / .223, and the BUPT calls an average precision of .44 as before.

The price is in the order of low scores. Average precision falls by up to .01 on the synthetic judges, and by up to .014 on Bitcoin OTC, where recall at precision 0.9 fell from .12 to .09. At 6 the loss in order doubles, and eight small networks of the usual workload lost .017 of recall.

## The list of large vertices

Only vertices of up to 64 contacts are in triangles, so every worker listed all the larger ones, at 17 bytes a bucket. That is one vertex in 900 of the usual workload, and a few in a hundred of a real network.

| At 400M subscribers, by arithmetic | The list, on each worker | Beside a partition of | Now |
|---|--:|--:|--:|
| The usual workload | 9 MB | | |
| 3% large, on 56 workers | 285 MB | 3 GB | 4 MB |
| 3% large, on 600 workers | 285 MB | 0.3 GB | Under 1 MB |

A full run also sent the whole list to everyone. Now a worker has two bits for each of its slots. A new mirror is taken to be small, and a large vertex tells only the workers where it gains a neighbour, or has one when it crosses the limit. The bits travel with a migrating vertex.
A bit in each vertex's place, like a hub's, would have needed no messages of its own, but every crossing would have gone to a home as well, and every cluster would have paid for it.

A trained model once took 1.20 times `fraud`'s memory, on a network so small that two runs of `fraud` differed by 8%. These are ratios to `fraud` after the batches above, from one run each. Each trained model learned from the flags of a smaller network with the same seed.

| Network | Computing, as shipped | Trained | Workers' memory, as shipped | Trained |
|---|--:|--:|--:|--:|
| The usual workload, 1.6M | 0.92 | | 0.95 | |
| `--varied`, seed 9103, 1.6M | 0.64 | 0.55 | 0.93 | 0.91 |
| `--varied`, seed 72, which is dense, 800,000 | 1.10 | 0.63 | 1.00 | 0.95 |

## Costly shapes

`benchmarks/machine/shapes.py` disturbs 40 shapes in four ways each. These are the worst, as the workers' CPU over `fraud`'s. The machine was busy and `fraud`'s side is often 10 ms, so one ratio can be off by a third.

| Shape and disturbance | Before | Now, in two runs |
|---|--:|--:|
| Cliques of 65, in which one member crosses 64 contacts | 8.9 to 10.9 | 7.4 to 10.0 |
| The same, in which all do | 11.6 to 13.5 | 4.3 to 6.8 |
| Blocks of 64 by 1,024, at worst | 4.6 | 4.9 to 5.6 |
| Blocks of 128 by 1,024, at worst | | 6.5 to 8.1 |
| Cliques of 32 with single calls, in which an edge comes and goes | 13.8 | **15** |
| Fans, at worst | 11.6 | **11.6 to 12.4** |

The 17 times of earlier studies did not come again, even on the old build. By the script of one of them, crossings in cliques of 65 fell from 6.7 and 9.4 to 2.1 and 4.3, and those blocks from 3.3 to 3.0.
Every other case is under ten. The ratios in the last two rows have not moved, and they would be higher in a larger graph, since a third or so of `fraud`'s side is the fixed cost of a superstep.

**Ten times cannot be promised for every shape.** `suspicion` sees things that `fraud` does not, so there is always an update that `fraud` drops at once and that has `suspicion` score a neighbourhood again. One edge in a clique of 32 changes a count at every member, and that is 160 scorings, or a tenth of a millisecond.
In a *fan*, a number at a threshold has contacts who each have hundreds more, and who are all read again. What does hold is that a superstep scores no subscriber twice in a round, so no disturbance costs more than a full run of the shape, however many updates it has.

We thought of keeping running sums for each busy subscriber, which would make a contact's change cost the same at any degree. It would take about 3 kB for each, and half of a fan's cost would remain, since that is the busy subscribers' own changes of level going to their contacts. It was not built.
Hiding size classes from busy subscribers fails for the same reason.
