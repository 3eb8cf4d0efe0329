# Healing calmly

**Partly superseded by [ordering-refills](ordering-refills.md).**

## The problem

The first run of two replicas at size (40M subscribers, 42 workers each on six machines) hid four harms from clients, but healed badly. Each worker that
returned restarted a recovery: four epochs in 1.5 s, and later ten in 37 s. The harmed replica was out of step for 20, 45, 70 and 81 s, where a recovery takes
15 to 20. The frozen machine also served part of the store, so 14 sound workers were left out as `no_store`, and the replica went on with 21 of 42. Apart
from that run, three frozen workers of four cost 22 s, where the manual said 2.

The simulator had missed all this. Its recoveries take no time, its faults ended for all their victims at once, and it allowed six epochs after a storm.

## When to start an epoch

| Cause of a wasted epoch | Rule |
|---|---|
| The first worker of a machine to be missed ended the epoch, and the next one counted on the others | An epoch is claimed only once each of its workers has been heard since the fault. That costs up to one heartbeat, a quarter of a second |
| Workers return, or pass their checks, seconds apart | A short replica grows at once when that makes it whole, and otherwise 30 s after the last arrival |
| A return ended a recovery, however far that had come | Only a recovery under four seconds old is given up, and only to make the replica whole |

I considered gathering workers by machine. Counting towards the replica's size is simpler, and also covers a replacement with new names. I also considered
estimating how nearly done a recovery is from the last one's length. A fixed four seconds needs no history, and the worst case is the same: two recoveries.

My first version still spent two epochs on the end of one harm. A replica that had been too small for the graph started as soon as it was large enough, and
again for the last worker. It now waits for stragglers too, if another replica serves meanwhile.

## Who stands in

With one spare machine and several harms, the question is what becomes of a machine that returns after the spare has taken its place.

| Option | Recoveries at the end of a harm | Why, or why not |
|---|---|---|
| It idles, as before | 0 | The spare stays with one replica, and the other has none. In the simulator the other's next harm left it 4 workers of 6, with a whole machine idle |
| The spare is always given back | 1 | Each harm's end costs a recovery, during which the cluster has one replica. Not built |
| It becomes a spare for good | 0 | `--replica` would stop saying where a machine works, and upgrading "replica 1's machines" could stop both. Not built |
| **It stands in for any replica, and another gives it back** | 0, or 1 if it was borrowed | Chosen. Whenever all machines are well, none works for another replica than its own |

Spares used to be drawn from as many machines as possible, to spread the fetching. With replicas that took a part of every spare machine, and left none for the
other replica. They are now drawn from as few as will do, and a replica gives back a partly used machine when its own workers have returned.

## The store, or the worker

A worker cannot tell whether the store or its own way there has failed, and comparing with the majority is wrong for a store that fails by parts. But a fault of
a worker stays within its machine. So failures on several machines, or beside a worker that is silent, are laid to the store. They still count, at a twelfth of
the rate, since two machines can really lose their route, and checkpoints wait meanwhile. Supersteps do not need the store, so the two minutes cost no freshness.

While the store is down, a worker that returns is not taken in. A fault test had assumed that it would be, and failed when a restart was slow. Taking it in means
a recovery with no checkpoint: a replay of the whole log, or a wait without end if the log is trimmed or names a bulk import. The survivors' caches do not
suffice, since only the former leader has the sequencer. Going on without the worker keeps results fresh, so the rule stayed, and the test now begins each
outage with all its workers at work. The simulator's `dead-store` has the scene that failed.

## Too few workers

A coordinator knew each worker's memory only as it was just then, which says nothing once an epoch has ended and the workers have dropped the graph. Each worker now
reports what all the workers of its last completed superstep used. Any one survivor can therefore tell even a new coordinator how many workers the graph needs.
While another replica is in step, they must stay under 80% of their limits. A lone replica goes up to 100%, since refusing inserts is better than having no results.
Without `memory_limit`, or once every worker has restarted, nothing is known, and there is no floor.

## Most workers lost

The wait of ten failure timeouts was for a coordinator that is itself cut off. The standby already asks the active coordinator how many workers it hears, and now says
how many it hears itself. If that is no more, supersteps have stopped, and no member has restarted, the loss is real and the rest go on at once. A lone coordinator still waits.

## What was checked

Ten bugs were planted in these rules, and each was caught: the six about returns and stand-ins in between 1 and 6 of 15 seeds of `returning-machine`, and the others
in half or more of their scenarios' seeds.

`benchmarks/machines/machine.sh` ran twelve network namespaces on one overloaded computer, with Kafka, SeaweedFS, two replicas of nine workers and a spare machine. The graph
had only 100,000 subscribers, so this shows the decisions and not the speed. The run was verified. A delay was tried only in the simulator.

| Harm | Epoch claimed after | Epochs | Epochs at its end |
|---|--:|--:|--:|
| A machine of replica 0 frozen, and its processes thawed one by one | 2 s | 1, with the spare | 0 |
| A machine of replica 1 cut off | 3 s | 1, with the machine that had thawed | 1 |
| A machine of replica 0 destroyed | 2 s | 1, with that machine again | |
| A machine added to replica 1 | 3 s | 1 | |

## At 40M subscribers

[The benchmarks](runs/benchmarks.md#two-replicas-through-five-harms) have three runs on separate machines. In all, each harm cost one epoch and its end at most one more. The first two missed the aim of 350 ms at p99, and [the third](hiding-placement.md#the-third-run) met it.

**The first run, 657 ms.** Its slow seconds came about every five, while one replica was alone in step or just after. Each matched a migration step of 170 to 320 ms. We first took those for
routine maintenance, and they were mostly the survey that follows every recovery. The survey now takes a sample and short steps, and a replica that is the last in step puts placement off for up to two minutes.
The worst update, 2.9 s, was an acknowledgement of 1.8 s while the store shared Kafka's disks. The store filled those disks just after the stream ended.

**The second run, 701 ms.** The store had machines of its own, and the five-second pattern was gone. Two other things made the tail:

- From second 455 to 530, the slowest acknowledgement of most seconds took 300 to 700 ms. The spell began as the frozen machine thawed, but no epoch was claimed and both replicas were in step, so the delay lies in Kafka or the gateways.
  **We did not find its cause,** and did not keep those machines' logs.
- While one machine's delay went unnoticed, for about 12 s, freshness rose to 1.2 s, though the other replica was in step. That replica was [busy moving vertices](hiding-placement.md), which the harmed one had been hiding.

The replica with 49 workers took 49 and 43 s to heal, since it went on with 42 and had to hand a machine's partitions over. One of its machines peaked at 1.7 times its final size.

A simulated seed later showed that two workers behind one slow link could be found sick one after the other, if one of them had a few lucky checks. A worker that has shown the same symptom
within the last ten seconds is now left out with the one on its machine that was proved slow.

## What is left

- A slow machine is still noticed only after 10 s of bad checks. Halving that would risk needless recoveries, which now cost a replica, for a gain of 5 s.
- A replica that waits for workers keeps the stand-ins of its last epoch. Two replicas that are both too small do not pool their machines.
- Quarantine and probation are still two records. They share only the doubling: one is a term that runs out and stops during recoveries, and the other is evidence that a
  worker must earn back and that a restart clears. One record would have needed both sets of fields.
