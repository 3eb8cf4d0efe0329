# Who comes last, and who relays

## The problem

On 100 real machines of one core, at 33,000 updates a second, the workers computed for 4% of the time and a superstep took 310 ms. Machines were 2 ms apart, and a packet cost about 100 µs of CPU.
An eighth of them lost 15 to 45% of their time to their hosts. We first took that for pauses that come at random. But a machine lost time in proportion to its work, and the three that were most often the busiest in a phase were all relays.
Those were simply the last three ranks of each ten, and had six times the others' frames. Nothing recorded whom an exchange had waited for.

Control was 120 MiB of the 644 that were sent. About half of that was every worker's report to every other (*estimated*), which at 600 workers would be 18 MB a superstep.

## Telling who is late

| Option | Why not |
|---|---|
| Each worker reports its own busy time | A worker that loses its core while it waits cannot tell. In [the large run](where-the-time-goes.md) the last worker's busy time was well short of the wall |
| Time stamps in frames | Clocks differ by more than an exchange takes |
| The last sender of each leg | After the first leg that is a relay, which has only been waiting for someone else |
| **The last sender, for the time since half had come, less what it says that it waited itself** | Chosen |

A receiver that has lost its core finds all frames at once, and so charges nobody. Each charge is divided by the sender's number of receivers, and goes to the late worker with the commit, which adds it to its report.
The status shows it as `late_ms`. In 49 namespaces, with every seventh worker stopped for 30% of the time, those seven had 1,480 to 4,210 ms and the others 105 to 550.

It has two blind spots. On 8 to 16 machines small exchanges pass through the leader, and nobody can then compare it with another sender. And only the last of a leg is charged, so two slow workers hide some of each other's time.

## Relays

Where each worker is a machine, a group has one relay, and one more for each 20 workers. By count, a relay of ten workers has 36 frames an exchange where each of three had 28, but every other worker has 2 and not 6, and only a third as many machines must be quick.
Exchanges in bulk keep the old number, since there the bytes matter.

All workers have the same reports, so they replace a late relay alike, with no message. It must have been waited for twice as long as the median relay, and for 10 ms a superstep. Its substitute must have had under half of its lateness in the epoch.
Without those limits the role would wander, and connections between all pairs would pile up. If most relays are slow, none is replaced.

The leader's waves and the word that all have staged take a tree above 64 workers: two legs each way, where both took three. A wave was also cut into instalments of 1.3 MB at 600 workers, each a barrier, by a limit that is meant for many senders.

## Reports

Sending them to the leader alone was the plan. But any worker may be asked for the summary, a gateway that has left the leader does not go back, and placement's controller runs alike on all workers from those figures.
A follower's summary would have had stale counts under a fresh stamp. So each report still goes to all, as its difference from the last: about 12 bytes for 55. A sum of hashes shows that everyone has the same ones.

## What it came to

All of these changes landed together, so none has a gain of its own. The runs were in namespaces 2 ms apart on a busy machine, at 2,000 updates a second, unverified, and the new build was one for development.

| Two runs each | Superstep, ms | Freshness p99 | Control, bytes an update |
|---|---|---|---|
| 14 workers that each lose 5% of their time, before | 50, 50 | 204, 235 | 179, 165 |
| After | 55, 53 | 203, 203 | 140, 132 |
| 49, of which seven lose 30%, before | 207, 203 | 539, 497 | 494, 487 |
| After | 193, 170 | 524, 461 | 286, 284 |

**The aim for 14 machines was a p99 of 150 ms, and was missed.** A superstep there is eleven exchanges of two legs each, and pauses stretch it by two thirds. In the run of 49 the slow seven were by chance all the relays, so it does not show what replacing one gains.

## Migration does not pay in bytes under `suspicion`

These are bytes for an update, on 16 workers of one machine at 20,000 updates a second, before the changes above.

| | Updates | Values | Results | Control | In all | Freshness p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Adaptive, with a cut of 22% | 91 | 23 | 3 | 92 | 210 | 93 |
| Hash, 94% | 74 | 66 | 2 | 82 | 224 | 87 |

Only values depend on the cut, and `suspicion` sends few. Updates are cheaper under hash, where a vertex's home is its owner. Control is 3,100 frames a superstep of 33 bytes each.
Freshness is set by the 72 ms between the supersteps of a thin stream, in which the workers are busy for 14.

Not built: the leader could send the homes only the two ids, get the places back, and send each update and its fields straight to the owners. That would take about 48 bytes an update and one barrier less (*estimated*).
The leader would then have to place new vertices, since a caller joins its callee's worker and no home would know both.
