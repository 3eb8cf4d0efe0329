# What the other replica hides

## The problem

In the second run of two replicas at 40M subscribers, a machine of replica 0 was delayed by 100 ms. Freshness rose to 1.2 s for 12 s, although replica 1 was in step
throughout. Every other harm to replica 0 showed the same for a few seconds.

We first suspected the readers: a gateway staying with the slow replica, or a floor that only the slow one could serve. The timeline cleared them. No read of those
seconds took over 35 ms, and the spell ended just when the coordinator found replica 0 absent, which readers do not wait for.

The statuses that had been saved every five seconds had the answer. Replica 1 had been given a machine a hundred seconds earlier, and was still sharing the graph out.
It ran 3 supersteps a second where replica 0 ran 13, because each was followed by a migration step as long as itself. So it had been about a second late all along, and
replica 0 had hidden that. The rule that the last replica in step puts placement off was right, but it learned of the harm from a record that took 3 to 12 s to come.

## The options

| Option | Why, or why not |
|---|---|
| Shorter migration steps, always | Steps of 60 ms would keep 350 ms by themselves, but about half of such a step is its four exchanges. Placement would take several times as long, to protect seconds that are rare |
| Meetings every second | The coordinator would know in 2 s and not 6, and [meetings cost freshness](meetings-and-shadows.md#being-in-step-with-no-clock) all the time |
| Heartbeats that tell workers of the other's pace | A new message, and a quarter of a second later than the next option |
| **The leader looks at the other replica's declarations** | Chosen. It reads them already, to number its own supersteps |

A leader remembers a cutoff that it has declared and no other replica has. If that is still so after 250 ms, and after one and a half of its own supersteps, it leaves
migration steps out until the other has been punctual for three seconds. The second condition is for the full size, where every superstep takes longer than 250 ms.
A plan that is being made or carried out is kept meanwhile, or one hiccup a minute would keep it from ever being finished.

It follows that two replicas which both have much to move tend to take turns: the first to pause becomes the quicker, and then finds the other late for as long as that goes
on moving. So that a replica which stays slow cannot stop the other's placement for good, the wait ends after two minutes.

The scenario `exposed-placement` slows one worker's links and looks at the other replica's moves a second later. It failed in 8 seeds of 10 without the rule, and in none of 100 with it.

## Slow acknowledgements

The second run also had 75 s in which acknowledgements took 300 to 700 ms, from about when a frozen machine thawed. Point reads, which never touch Kafka, were slower in the same
seconds, so the cause was probably on the gateways' machines, which are also the brokers'. Parts of the store were still there: its master and filer, and the S3 gateways to which a
worker sends repeats of slow reads, and all its requests for good once its own has timed out. `STORE_HOSTS` now moves those away too, and `machine.sh watch` notes each machine's
stolen time and disk, and the gateway's wait for the log.

**That spell did not come again, so its cause is still not proved.** It may as well have been the hosts' other tenants.

## The third run

The same five harms at about the same times gave a p99 of 291 ms, and a worst of 580. The scene was the same too: replica 1 was sharing the graph out at 3 to 6 supersteps a second when
replica 0 was delayed, and again when it was frozen.

| Worst freshness, in ms, in each second from about the harm | 0 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| The delay, in the second run | 418 | 642 | 754 | 834 | 1,168 |
| The delay, now | 428 | 235 | 210 | 176 | 290 |
| The freeze, in the second run | 548 | 570 | 580 | 482 | 228 |
| The freeze, now | 286 | 142 | 149 | 189 | 228 |

Within two seconds of each harm, replica 1 was running 12 to 20 supersteps a second. Of the 620 seconds, 27 had an update over 340 ms:

- Most came between seconds 73 and 195. Replica 1 was placing or the only one at work, and from second 70 the host took two to three of the eight cores of one of replica 0's machines in its worst seconds.
- Two came just as the brokers deleted the segments that had been trimmed, when acknowledgements took 300 ms. Probably the next sync waits for the deletion, and every record is synced. It happened once in the run.
- The worst, 580 ms, was one superstep that spent 349 ms in publishing, which includes the wait for the control log. We do not know why.

A recovery that shares out a lost machine's partitions loads in 17 s, where others take 5 to 9. Seven workers each read a second partition and then pack all of it, while the rest wait.
Its peak is 1.3 times the later size, and comes at the end of the full run. Neither was changed.

## On one machine

[At `8c285ae`](../benchmarks/results/one-machine-8c285ae.txt), four of the five harms of `replicas.sh` kept every update within a second, at 5M subscribers and at 10M. After the wipe the worst was 1.1 s and 2.1 s.
Those updates were due in seconds 76 and 93. At 77 s and 94 s the wiped replica came back into step, and the other fell out of it for as long as a recovery takes, though nothing had been done to it.

That other replica's worker had been slowed in the harm before. So it was probably waiting for its turn to take the worker back, and was given the turn while the wiped replica still had a backlog.
This is read from the timeline, since the logs were not kept. If it is right, a turn should wait until the other replica has been fresh for a few seconds.

## What was tried and dropped

A replica that has been given more workers than `workers` says goes on with fewer when it loses a machine, though a spare stands by. That recovery took 45 s and not 25, since
the lost partitions must be shared out. We had spares make up the last epoch's number instead. The storms then found spares that stayed at work for good after an added worker
had been switched off, which is the documented way back. Only the operator knows which was meant, and says so by raising `workers`, so the rule stayed as it was.
