# Admission at the log's leader

## The problem

Whether a write may be logged was decided by gateways that could not see each other, so each question had a protocol of its own.

| Question | It was answered by | Its cost |
|---|---|---|
| Whose is this source, and has it too many gaps? | A cache of *grants* from the workers' leader, and a count of the log's tail | A new source waited for a worker |
| Has it been handed over since? | *Leases* in the control log. A handover waited them out, and padded the update log up to their reach | 1.1 s and up to 4,096 empty records a handover, and a control record a second from each gateway |
| Have the workers the memory? | An eighth of the room on trust, and *bookings* with most coordinators | A second majority protocol. Forty gateways could still overdraw by one write each |
| Do the supersteps keep up? | Each gateway's own oldest write, and 16M updates | A flag was refused like any call, and `Retry-After` was always 1 |

## The options

| Option | Why not |
|---|---|
| The voters keep the `Sources`, and the leader judges each record | The leader's one thread would decompress and decode the whole stream. A new leader needs the state at once, so all five would, and a trim would need a snapshot of it. A voter would know what a record means |
| The same, with a new leader fetching the state from the workers | No write during a recovery that follows an election |
| Each frame stores what its record costs | Exact with no second attempt, but a new format on disk, for a sum that matters for a second |
| **What the log's order decides is read from the log. The leader adds up only what is in flight** | Chosen. None of the others was built |

## The design

**Ids, owners and spans** were already decided by the log's order, and each gateway already [follows the log](spans-and-exact-answers.md) with its own `Sources`.
It now judges by that copy, and confirms a refusal at the log's proven end. An old owner's record that comes after a handover is void, and its gateway reads that before it answers, so leases had no job left.
A token may have 20,000 runs of ids on their way through one gateway, which is by how much it can pass a budget of gaps there.

**Memory** is a conditional append. A record carries a `Quota`: its cost, the position up to which its gateway has counted, and how much later records may have taken.
The leader keeps running totals for its own term, and compares. That is 30 lines without I/O, which the log's simulation runs. If it says no, the gateway reads the log, charges those records more closely, and tries again or refuses.

**It is exact through a change of leader because nothing is handed over.** A new leader knows nothing before its first entry, and says no to any quota that begins earlier. The gateway then counts those records itself.
So the first write of each gateway after an election costs three more round trips, and a read of what it has not counted. That is little, since a gateway counts twice a second while supersteps are behind. The test has eight writers share room for 150 records through three elections. They take 150, and 287 if a new leader takes the past to be free.

**The time to drain** is the updates that wait, from all gateways, over the supersteps' pace. Supersteps that keep up go as fast as updates come, so a burst after a quiet hour would seem to need days. The pace therefore counts only after two seconds of being behind, and until then the oldest update's age stands in.
Imports are refused from 5 s, streams from 30, and marks and reservations never. A stall refuses no chunk, since the supersteps may be waiting for that very import.

A reader (a model) found three faults in the first version. A quota named no term, so a deposed leader could refuse for good what a later one had taken. After an election each gateway read the whole backlog, however long. And with the figures of a slower replica no count could satisfy a new leader.

## A stall is not an overload

In [a tenth of the drill](a-tenth-of-the-drill.md) no replica was at work for 156 s, and streams were refused for 129 s of that. Refusing gains nothing then: results are no fresher for it, and a switch may have nowhere to keep its calls.

| Option | Why not |
|---|---|
| Refuse only by a measured pace | The catching up is measured, and would be refused until 30 s were left |
| Refuse only while the backlog grows | Under a lasting overload nothing would bring it back down |
| Go by the control log's word on which replicas are in step | A lone replica whose workers are frozen still counts as in step |
| **What waits at the end of a stall is excused, and the excuse shrinks by a tenth of what is applied** | Chosen. A stream of up to nine tenths of the supersteps' pace is never refused |

A stall is a wait of over 5 s that is also four times the shortest of the last three, so supersteps that are all slow are still an overload. Imports get no excuse. A gateway's bound went from 1 GiB to 8, since at 37 bytes an update the former was 145 s of the full stream. The log's margin and the charges against `memory_limit` still apply.

## What remains

- Every gateway reads and decodes the whole stream. It reads from a follower, so that costs the leader nothing, but it is a leg more for each acknowledgement.
- The whole-cluster simulator has its own gateway, so it runs neither the charges nor the rule for draining. Those have tests of their own.
- A gateway that has heard of no superstep still takes only one batch of inserts on trust.
- With several replicas, the one whose figures decide may be a moment behind the one that decided before. The records between the two are then charged to neither, as before.
