# Refills: loading and computing only what was lost

## The problem

The core `lanes` had no repair, so every loss cost a recovery of all workers. The paged core repaired from [pieces](pieces.md), which cost 19 to 31 bytes an edge, served only a lone replica, and always moved the lost vertices, so that [the soak failed on the cut](soak.md).
[Ordering refills](ordering-refills.md) has the coordinator's half. This entry has the workers'.

## The design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the survivors go back to | The last superstep that all have staged, by undo records | The last saved barrier, held by a snapshot. All would replay seconds of log and make a full run, and a snapshot that is always open copies each list that changes |
| How a lane is undone | Each write of the store notes what it replaced, and undoing makes the opposite writes. Freed slots come back in reverse, so every vertex has its old slot, and the programs' tables need no translation | Undoing by ids, through the editor. It would not bring back counts of common neighbours, loud bits or slots |
| The ledgers | Counted again from the store, which also checks the undoing | Undo records for the timing wheel and the notes. The count runs while the lost share is loading |
| What a tail is | The journal's own entries, sent to one holder in the commit exchange | The calls themselves, which only a shard with its window and all homes could replay |
| What it follows | The owner's own *chain* of saved objects, which it names to the holder | The newest listed checkpoint. After a repair that needs a new base from every worker, and until then the tail would grow for minutes, or the next loss would take an epoch |
| A store that is out | The holder of a lone replica copies the chain to its disk, from its owner's cache or from the store | Nothing. Pieces had survived such an outage, and a scenario says so |
| Computing the lost vertices | The full run's own code, with a flag in the heads that leaves all others out. Their mirrors start from zeros, and end as they were | A second set of phases, as the paged core has |
| A full run that is under way, or a program that converges | The graph is undone all the same, and the refill computes every vertex and drops the rows | A new epoch, as on the paged core |
| Sharing without a stand-in | The holder loads the share into lanes, and sends it as migrating vertices | Each heir loading all of it to keep a part. The format has no parts by community |

Nothing that is a difference may leave a refill, since the survivors have it already. So it sends no totals, no members to groups that survive, and no votes to hubs that survive. A tie across the border takes its count of common neighbours from the end that survived.

**What is checked.** The survivors' counts and checksums must be those that they settled. The loaded share must have the seal that its tail ends with. Edges, owners and activities must balance, and equal the stable superstep's.
Each side of the border checks the other's places, which no checksum has. The last round now keeps a running checksum of the outcomes, which the refill must find again. Any failure takes a new epoch.

## How it is tested

The differential test of the rounds goes on for a part of a superstep or a migration, undoes that, and loses workers, at times twice over. Every later superstep must equal a plain run. The simulator plays the scenarios of repairs with their own limits, and two new ones: losses during full runs, and three losses in a row while the store is down.

The simulator found two faults of the whole, and none in undoing or computing:

- **A stand-in kept its rank's buckets even on the machine of their other holder,** so the loss of that machine lost both copies. Such buckets now get another backup.
- **A change of programs sent away the spare that had refilled a rank,** and so reloaded the graph.
