# Sick workers

## The problem

A heartbeat said only that a process was alive. A worker that ran for 10 ms in every 1.5 s was kept for ever, with a spare standing by.
On separate machines, 100 ms of delay on one worker of eight took freshness p99 from 0.4 to 3.2 s. A worker that could not reach the store
stalled an import for good, and one with a wrong `--advertise` was let in every 30 s and stopped results each time. The audits had missed all
this because their faults were total and then healed, and they judged the cluster after the healing.

## The options

Only the last was built, so the others have reasons and no figures.

| Option | Why not |
|---|---|
| Blame whoever is last at the barrier | That is also the worker with a hub, and the lead. With relays the last sender is seldom the cause. An idle worker cannot be judged, so each test of one that was left out would cost two epochs |
| Time heartbeats at the coordinator | It measures the way to the coordinator, which supersteps do not use, and takes one node's word |
| Let each worker fall silent when it thinks itself sick, as the lead did when it lost the logs | Nobody could back off, count how many were leaving, look at memory, or say why |
| The kernel's count of time spent waiting to run | On a crowded machine the busiest worker waits longest, and one that is left out waits for nothing |
| **Every worker makes the same small checks, and the coordinator compares them** | Chosen. No check grows with load, so a hub cannot look like a sickness, and they are the same in an epoch and out of one |

The lead's watch on the logs became one of the four checks. The comparison is a pure function of heartbeats (`coordinator/diagnosis.rs`).

A worker that cannot work at all is left out as a dead one is, spare or no spare. A slow one is left out without a spare too, since losing one of
eight costs a seventh and keeping it cost eightfold. But that is a choice where a death is not, so it is not made if it would fill the others' memory.

## What the simulator found

Each of these was a fault of the first version, and the drill was kept as it was.

| Seen | Cause | Now |
|---|---|---|
| 3 of 100 sick workers were kept for a minute | With uneven delay, the quickest of four single calls was often under the limit | A call that is not quick is repeated, and its mean counts |
| 7 of 300 runs with nobody sick left somebody out | Each worker decided for itself whether supersteps were slow enough to try its processor. Those that were waiting for an agenda did not, and looked well | The coordinator asks all or none |
| The survivor of a lost machine was found unreachable | All the peers that it asked were dead, and it was compared with a spare | Nobody is judged while a member is silent |
| A slow machine's two workers left in two epochs | One was not yet, or not just then, failing enough checks | Whoever has lately shown the same symptom for a quarter of the time needed goes too |

Seven bugs are planted in the checks and the comparison, and the three drills caught them in between 1 and 36 seeds of 100. The one
caught only once, a machine's workers vouching for each other, has a unit test too.

## On separate machines

Eight workers on a virtual machine of one core each, no spare, Kafka and SeaweedFS on four more, a million subscribers and 30,000 updates a second.
The build was the optimised development one, and the machines' processors and tunnels vary. Each fault was tried once, and both runs passed sampled verification.
Freshness here is the worst of each second.

| | Before | While it was kept | Left out after | Afterwards, with the fault still there | Back after healing |
|---|---|---|---|---|---|
| 100 ms of delay on one | 0.23 s, median | 1.8 s, median; 4.3 s at worst, in the recovery | 12 s | 0.27 s, median | 11 s |
| Twelve busy loops beside the lead | About 0.2 s | 0.3 to 2.2 s; 4.5 s in the recovery | About 35 s | 0.2 to 0.4 s | 11 s |

The second took longer, probably because supersteps stayed under half a second at first, and until then no processor is tried. A first attempt at it
evicted nobody, and rightly: the loops shared one scheduling group, so the worker kept half of its core and freshness did not move.

## False evictions

None, in six runs of `tidewater bench` of 100 s each on 6 to 16 workers, with a flash crowd or a fourfold surge in four of them. Others were using
the 32-core machine, whose load average was between 29 and 162. Three of the runs were confined to eight of its cores, and in two of those supersteps took
seconds, so processors were being tried throughout. That is ten minutes of evidence, and says nothing of a rate below that.

## What is left

The limits, 80 ms and four times, were chosen and not tuned. What the checks cannot find is in [operations](finer-rules/workers.md#sick-workers).
A coordinator that takes over starts the backing off afresh. A worker under a CPU quota may look well once it is idle, and is then kept out only by that
backing off. A worker whose store is not the cluster's still falls silent by itself, and the status calls it `foreign_store`.

## A quarantine for what everyone did

Doubling the quarantine broke an older fault test, which kills all three workers eight times over. Each time the first worker to be noticed
took the blame, and it stayed out for 30, 60 and then 120 s. Capping the term would have brought back the loop that the doubling ends.
Instead, absences are pardoned whenever most workers have just started. The test is unchanged.
