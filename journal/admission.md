# Admission, and a memory limit that is a limit

**Partly superseded by [admission-at-the-leader](admission-at-the-leader.md).**

## The problem

Admission counted inserts, so everything else was free. An analyst's refused batches put 260 MB in the log in 7 s, because a claim was logged before each refusal.
Batches with 10,000 source names and no update took a recovering leader to seven times its limit. Flags, and gaps spread over many sources, filled workers for good.
With no attacker at all, a plain import reached 2.5 times the limit, and a replica that had lost workers was fed until the kernel would have killed it, in every epoch.

All figures below are bytes, from a development build on a badly overloaded machine.

## One door

Every write is now a `Write`, whose `Demand` is worked out from its record in one pass, and it meets the same budgets whatever route it came by. That pass replaced three
others and a copy of the batch. The audit log's own rate limiter went too: allowances are now the budget's limiter with a longer burst.

**Whose room?** A gateway knows only its own writes.

- *Reading the log before every write,* as chunks did, is exact, but every gateway would decode every other's stream.
- *Charging each unknown position at this gateway's own average* needs no reading, but a gateway with one chunk would charge a thousand small batches as a thousand chunks.
- **An eighth of the room on trust, and then counting in the log,** was built. A stream with room to spare reads nothing. The share shrinks with the room, and four gateways in turn
  take exactly what one would. More than eight could overdraw, until [the third pass](#the-holes-that-were-left).

**How much for a row?** The worst case, two new vertices, is 1 KiB. That would have stopped the full-size import at under a third of its rows on machines that can hold it all, and a
first import is placed well only as a whole. Letting the importer declare its subscribers would let one writer's lie stop the cluster. So gateways count them, in a
HyperLogLog of 1 KiB with a secret key, which a chunk's record carries for the other gateways. A row is then 224 bytes and a vertex 400, fitted to the peaks in [running-out](running-out.md).
Ordinary batches are not sketched, since that would cost the stream processor time, and a superstep soon measures them.

**Refusals log nothing.** The leader now judges as of the log's end, which is as fresh as a record logged for the purpose. A claim follows only if nothing else stands in the way, and names only
the new sources. 400 refused batches of 10,000 names went from 260 MB to nothing.

**An analyst's sources** must bear its token's name. Forbidding only `kafka:` and `import:` was the alternative, but an analyst could still have taken a switch's name before the switch's first write, and a
handover does not bring back ids that were used up.

**Unlogged chunks** are counted by empty objects in the store. A count in each gateway fails, because a client stores through one and logs through another.

## The last defence

Three were considered, and only the last was built.

- *A thread that restarts the process near the limit* holds whatever the engine does, but loses the results that readers are served from, and is a death in every epoch by another name.
- *Blocking in the allocator* could stop a thread that holds a lock which heartbeats need.
- **Checks between the steps of the work,** which end the epoch with an ordinary error. The simulator can run them, and readers keep the last superstep.

My first guess was that a check in every exchange would do. It did not: with a limit of 256 MiB a worker reached 307, and with 128 MiB 180. Logging the peak between checks showed why.
These are single steps for calls between strangers, in bytes for each vertex:

| Loading a base | The first round | A middle round | The last round | Sending results | Taking them in |
|--:|--:|--:|--:|--:|--:|
| 72 | 72 | 39 | 74 to 79 | 64 | 62 to 68 |

That was before full runs went [in slices](values.md). One step was up to a quarter of the limit, so each is now asked for beforehand. The weak point is that this is an estimate again: a program that keeps much more for each vertex would
overshoot, and so can one enormous hub, whose base took 200 bytes a slot to decode.

My second guess was that inserts could be taken up to the limit itself. A cluster filled like that could not recover, since a full run needs about 130 bytes a vertex beside the results that
it still serves. Inserts now stop at 84%, and a graph with few edges for its vertices counts that need as used.

The allocator keeps freed pages for two seconds, which count as resident. From 85% of the limit a thread now purges them every 5 ms.

## Alerts and the audit log

One superstep can have any number of crossings, and their size is known only once they have been fetched. So a token's feeds fetch two at a time, and keep their turn until the events fit among its unread answers.
Sixteen unread feeds of 260,000 alerts now hold 90 MiB, and 205 at the peak, against a share of 64.

Whether a flag applied is known only to the leader. Asking before logging would race with a closing, and waiting for the answer would make flags need the workers. So the outcome is
a later line, from one task that asks for a whole range of positions. A mark with no such line has an unknown outcome, so a gateway that dies in between misleads nobody.

## What a second reader found

Each was reproduced beside a control, with a limit of 128 MiB.

| Scene | Before | After |
|---|---|---|
| One number calls strangers, on eight workers. Each write was divided by eight. | Its owner reached 151 and 177 MiB, and gave up epochs | 140 and 142 MiB, in one epoch |
| Analysts open one gap in each of 10,000 sources with every batch. A source's first run was free. | Two tokens filled memory for good, and three took the leader to 150 MiB | 46 MiB, and inserts go on |
| Everything restarts, and no superstep completes. A gateway with no figures checked no room. | All of a million inserts were taken | 10,000 |
| 3,000 tiny declarations, while imports of 90,000 sources are open. Each made the leader pass over them all. | 2.1 s of the leader, against 0.9 with none open | 0.5 and 0.5 |

**A hub** is found by counting a write's ends in 256 buckets, which costs two increments a row. Charging every row to one worker would have refused an honest stream
in each recovery. The charge is the greater of the hub's and the even share, not their sum, so that a first import with ordinary hubs is still taken whole. Other gateways
do not learn of a hub in a chunk, and a hub's tables still double in one step: with a limit of 200 MiB, 1.5 million contacts took their worker to 280 MiB.
So mirrors beyond 16 for each vertex now count against the limit twice, and the same scene peaked at 218. That misses a hub whose worker has many other vertices too. With 128 MiB such a worker stayed
at 147, but gave up an epoch every few seconds, and showed results in between.

A first import is charged for its distinct pairs, which makes repeated rows nearly free, and those could hide a hub: its ends were compared with each write's even share of *rows*.
On 16 workers of 128 MiB, 1.8 million callers of one number among 27 million repeats were all acknowledged, and the hub's worker then ran out of memory, which more workers cannot mend. Without the repeats,
the import was stopped at 730,000. Comparing with the share of pairs would not do by itself, since a writer who knows the buckets can fill them evenly. So the sketch has buckets of its own, under the secret key,
which also tells other gateways of the hub. The same file now stops at 684,000 edges, with a peak of 110 MiB.
Heavy edges were undercharged too. Sixteen calls make one, and a pair can have two, where 24 calls were charged as one and no pair for more. A dense graph with eight calls each way on each of two days
took four such workers to 162 MiB and out of their epoch.

**Gaps** could have had one total, as marks do, but a gateway cannot tell a run that opens a gap from one that continues a source, so whoever used up the total would have
stopped every writer with several sources. The leader can tell, and is asked only once ids have passed their share.

**The metrics port** served 64 connections at a time, so silent ones kept a probe waiting for 2 s for each 64. The oldest is now closed, as on a gateway.

**`suspicion` against `fraud`,** in the workers' processor time for the same updates. Loading cliques of 32 to 1,025, bipartite blocks or one ring of 30,000 suspects costs at most 3 times as much,
and flags at most 2.1 times. Crossing a threshold of degree again and again still passes ten times in four scenes: 13 in cliques of 65, whether one member crosses or all do, and 13 and 16 in
blocks of repeated calls between 128 or 64 numbers and 1,024 others. Where one number crosses, every contact must be scored again in every round, while `fraud` finds that nothing has changed.
Those figures are from before values were packed. Remembering each third corner of a clique, and trying the next entry before a binary search, gained nothing that could be measured, and was dropped.

## The holes that were left

**Many gateways.** Forty gateways in turn took 160 batches where 41 fitted, since each took its eighth. No gateway knows how many others there are, and three ways around that were weighed.

- *A smaller share* only moves the number at which it fails.
- *Charging every unread record as the largest possible batch* is a hard bound for batches, but an honest stream of small ones would read the log all the time.
- **Taking every unread record, and 128 more, to be like the write in hand** was built. This is the average that was rejected above, but now it only decides when to read the log, and refuses nothing.

Forty now take 41. Two cases can still overdraw: each idle gateway's first write, which is at most a 128th of the room, and writes that several gateways are appending at the very same moment. The workers' last defence covers those.

**Marks without a limit** are bounded as if the limit were 4 GiB, which is a million for each worker. A setting of its own would have been one more thing to get wrong, and `memory_limit` already raises it.

**Orders.** The end of an import, a handover and a backup's marker were appended directly, because a full backlog must not refuse them. A backlog of their own would have let one token's flood refuse another's end.
So each costs its sender 16 KiB of the allowance that analysts already had. Any writer could also end another's import, or push it out by declaring 256 more. An end now needs the grant of the import's sources,
and the imports that are forgotten are those of the token that has most.

**Unread feeds** took 126 to 160 MiB at the peak in six runs of the test's scene, and once 254. They now take 99 to 107. With 260,000 alerts in one superstep it was 205 and 270, and is 170 and 185.
So the peak fell by a quarter to a third, and not by half, as a comparison with the worst run first suggested. Each of the two feeds that had their turn held the crossings, a copy of them as alerts, and their text in a buffer that had doubled, all while
it waited for room. Now the text is measured first and written only once it has room. That serialises everything twice. What is left beyond the share of 64 is mostly the two feeds' crossings, whose number no gateway knows before it has
fetched them. One turn for a token would halve that, but its feeds would then change replica one after another. Only sending a superstep's alerts in pages would bound it.

**An empty replica could not shrink from five workers to one** with a limit of 128 MiB. Five processes of 27 MiB seemed to be a graph of 135. What a process takes before it has any graph is now left out.

**A test that passed by luck.** The scene of a replica with one worker had been raised to 70 batches, so that the leaner graph would still overflow that worker. But 70 took the other replica's five workers to 102 MiB, where
they are full and rightly refuse. That replica now has eight.

Eight were later found at that line too: in a plain run they were full after 62 to 64 batches, and the test once got their rightful 429. So that replica has twelve, and the short one still reloads on eight.
