# Common neighbours, and cleared numbers

The learned score needs to know, for each edge pair, how many neighbours its two ends share. No program can work that out, since
values have a fixed size, so the engine counts for any program that declares `READS_COMMON_NEIGHBOURS`. The score may cost twice
`fraud`'s CPU and 1.15 times its memory in all, so counting had to take a small part of that. Only one design was built. The others
below were set aside by reasoning, and have no figures.

The limit of 1,024 neighbours that this entry speaks of is now 64. [Dense rings](training.md#dense-rings) says why. The list of all large vertices, the order of exchanges and how
programs hear of counts have changed too, as [a later entry](score-cost.md) tells.

## Where the counts are kept

| Option | Why not, or why |
|---|---|
| In the eight bytes of an edge pair | No bit is free, and every cluster would pay |
| A list of neighbours and counts for each vertex | Four bytes for each count, and a search for each neighbour in every round |
| **Bytes beside the adjacency list, in its order** | One byte at each end, read in step with the neighbours |

A list of bytes may be shorter than its adjacency list, and what is missing is zero. So a new neighbour needs no work, and a cluster
that does not count has no pages and needs no switch. Counts of 255 or more, and those of lists too long to have a lasting order, are
kept by neighbour. They are exact, because a count that had saturated could not be lowered without sending lists again. Programs see at most 255.

The counts are part of the graph, so migration and the background compaction carry them. They are in no checkpoint: recovery is a
full run, which is the same code with every edge pair new, in exchanges of about a million neighbours for each worker.

## How they change

For each edge pair that came or went, one end sends its neighbours to the other end's owner, once for each worker, and not at all
if that is the same worker. A changed pair counts its own triangles. An unchanged side is told by one of the two others. So a full run sends
one number back for each pair, where crediting every triangle's three sides would send a message for each triangle.

Sending the shorter list would take a third exchange, to learn the degrees. The end with the smaller id sends instead, and the limit of
1,024 neighbours bounds what that can cost.

A vertex that crosses the limit makes or breaks all its triangles. Being a hub could not stand in for that, because promotion
lags and depends on the past, and results must be a function of the graph. Every worker therefore lists the ids above the limit. Crossings
travel with the first lists, so a sender does not yet know of its neighbours' crossings, and the receiver decides whose task a pair is.

An edge pair can be removed and made again in one superstep, which loses its byte although none of its triangles has changed.
The partition notes each count that it drops, and puts those back first.

## Cost

`fraud` alone was run beside `fraud` with counting forced on by a temporary patch, so this is counting without a program's use of it:
`tidewater bench`, seed 1, 300,000 subscribers, 4 workers, 20,000 updates a second for 15 s, all of which make or remove an edge, in the dev profile.
It is one run of each, with a third of the edges still cut, on a machine with a load average of about 200, so times say little.

| | Without | Counting |
|---|---|---|
| Workers' CPU | 9.8 s | 10.9 s |
| Workers' memory | 321 MiB | 345 MiB |
| Bytes of values and counts, for each update | 67 | 98 |
| All bytes sent | 72.7 MiB | 79.4 MiB |
| Freshness p50 / p99 | 258 / 674 ms | 370 / 1,229 ms |

That is 11 bytes an edge, where the counts themselves are about two. The guess was that the allocator keeps a full run's buffers, so
parts of 65,000 neighbours were tried instead of a million. On that machine it was much worse: with more exchanges in each superstep the
median freshness was 4.4 s and 1.7 s on two seeds, against 0.25 s without counting, and memory was 577 and 478 MiB against 360. The parts
stay large, and the 11 bytes are still to be explained, on a larger graph and a quiet machine.

A cluster that does not count has no more exchanges and no more memory for its graph. It does send one more byte with each migrating vertex, and
its queue of neighbour changes has two more bytes an entry. The first of the two exchanges could share round 0's, since starting values
see no counts; that is not done.

## How it is checked

The simulator's `echo` program mixes every count into its result, and amends that result from each neighbour change, so one wrong
count, before or after, shows in any scenario that runs it. Unit tests compare three workers with the definition while stars cross the limit alone,
together and in opposite directions. Four planted bugs in counting, and one that loses a clearance, are each caught within the first 100 seeds of `calm`.

## Directed counts with hubs, for clustering coefficients

`lcc` needs, for each vertex, the directed edges among its neighbours. The same lists would do if each entry said which of its two edges
was and is there, and a change of direction counted as a change. The sum would be one number for each vertex, credited to the third corner. With no limit on degrees the
list of large vertices goes, but a hub must never send or be scanned: the end with fewer neighbours must send, which takes the exchange of degrees,
and the receiver must look up each entry in its own list. A pair of two hubs would have to be sent in parts.

## A cleared number without edges

It must be remembered, yet be no vertex. Keeping the set on every worker would multiply a large list of honest numbers by the workers,
and keeping it at the homes would give them state of their own to checkpoint and share out again. Instead such a number keeps its slot,
its owner and its entry in the directory, so that checkpoints, migration and compaction need nothing new, and counts as created when an edge comes.
The price is that an owned slot is no longer always a vertex. The export of owners still assumed so, and the simulator's check of one owner
failed in 141 of 210 seeds until it asked whether the vertex exists.
