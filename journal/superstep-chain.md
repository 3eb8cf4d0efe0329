# A shorter chain for each superstep

## The problem

Median freshness [rose from 81 ms to about 125](anchors.md#what-it-costs) with no more work for the workers. After computing, they sat idle through a vote, an append and a closing exchange.
A wait counts more than once, since the updates that gather during it make the next superstep longer.

## The timeline

These are the leader's medians over 200 supersteps, in six runs with 20 workers and Kafka on one machine of 32 cores.
**They are of an idle cluster, so they are lower bounds.** We took each run's last supersteps, which turned out to come after the stream.

| Link, in order | Milliseconds |
|---|--:|
| The vote on the superstep's records | Not measured: there were none |
| The declaration, appended and read back | 9.3 to 11.8 |
| The vote on it, with the witnesses' sync | 0.2 to 0.3 |
| The completion's wait for that outcome | 1.6 to 1.9 |
| The completion, appended and read back | 7.7 to 10.4 |
| The whole phase of publishing, which waits for these | 15.5 to 20.4 |

So when idle, the two appends are nearly all of it. The question to Kafka's leader about its copies is part of each, and was not timed apart.

## Beginning the next superstep before the last is complete

If records are waiting at the commit of S, the leader says so in that exchange. Once everyone has staged S, it waits for the anchor and logs `Complete` in the background, and the closing exchange is left out.
It joins the commit of S + 1 only after reading that record back, so that exchange tells the workers. Before then, gateways bring them the proof from the control log.
Nothing is shown any sooner relative to the log, so the promises rest on the same arguments. A full run, a pin, the end of a term and a cluster with replicas keep the old order.

**The stable superstep, for a repair, is still the last whose `Complete` is in the log.** At most two are beyond it: one that is committed and staged, and one that is being applied or computed.
An undo must cover both, and the migration and any compaction between them. So `Shard::commit` may free a superstep's slots only at the next commit.

One release build took turns with the overlap off and on. Every run passed its sampled verification. The host was busy during the second pair.

| | Off | On |
|---|--:|--:|
| [200,000 updates a second on 20 workers](anchors.md#what-it-costs): freshness p50, in ms | 117, 140, 103 | 81, 112, 85 |
| Freshness p99 | 320, 357, 214 | 172, 256, 196 |
| Supersteps | 302, 262, 346 | 636, 441, 605 |
| Workers' CPU for an update, in µs | 43, 43, 44 | 54, 50, 55 |
| Brokers' cores | 1.9, 1.6, 2.2 | 2.5, 2.1, 2.6 |
| 5,000 a second on 7 workers, with 300,000 subscribers: p50 | 52, 56, 56 | 49, 56, 56 |
| Its p99 | 74, 79, 80 | 70, 77, 83 |
| Its workers' CPU for an update | 321, 327, 332 | 281, 303, 327 |

The median and the number of supersteps are back to about those of `7669cd4`, which was not run beside it. **The price is a quarter more of the workers' CPU,** since twice as many supersteps each pay for their exchanges.
A thin stream gains nothing, probably because the cadence sets its pace.

## One request for a completion and the next declaration

With the overlap, the control log set the pace. These are the leader's medians at 200,000 updates a second, in the three runs on disk of [the cost of requests](cost-of-requests.md) that had a quiet host.

| Link | Milliseconds |
|---|--:|
| Apply; compute; commit; stage | 3.3 to 3.7; 12.8 to 13.6; 1.1 to 1.3; 1.5 to 1.6 |
| Each vote | 0.3 |
| The completion, appended and read back | 16 to 18 |
| The declaration | 21 to 22 |
| The commit's wait for the last completion, as a mean | 3.0 to 4.3 |

One append takes about 12 ms. The two records came a millisecond or two apart, so the later waited for the whole of the earlier's request. They now wait for each other, the completion for at most 3 ms, and only if a superstep's worth of updates is waiting.

## Waking the others together

The last worker to reach a barrier wrote a frame and made a system call for each peer in turn, at about 18 µs a call (*estimated*). It now writes all frames first, and each worker that wakes helps to wake the rest. That is done only on the direct route.

**Neither this nor the shared request has been timed by itself.** We expect 2 ms and 6 ms off a superstep (*estimated*).

## Not tried

- **Showing a superstep before `Complete` is logged** would save an append at no cost in CPU. But [a read with no floor](bugs/superstep-goes-back-across-gateways.md) could not then tell what a lost leader had shown.
- **A longer cadence with the overlap,** to give some of the CPU back.

## Half exchanges

Only the leader needs to know at once that all have staged a superstep. The others must know it before they next change their graphs, since they can undo only one superstep. So the barrier after staging is now a report to the leader,
and whatever the leader sends next is its other half: the next wave, or the word that the superstep is complete. If a migration step is due, an empty answer comes first. That is one barrier less in every superstep, and two without the overlap.

**Replicas overlap too.** They did not, because the control log tells gateways only of the replica that is ahead, and the others' leaders showed a superstep only at the next commit. A leader now shows it from the task that reads its completion back.
A meeting keeps the old order, since its report says that the superstep is complete.

**A new suspect who shares no handset** is reported to the handsets' homes, which have nobody to tell. The exchange for their answers is then left out.

**The commit cannot ride the last round.** That round takes outcomes to their groups' homes, and only then are the rows and the ring list known. Nor can a round be left out for being empty, since only its exchange shows that.
Computing later rounds ahead, and mending them when a remote value changes after all, would need as many exchanges as the longest chain of changes between workers. At thousands of updates a superstep we expect three or four, of five. It was not built.

On 8 to 16 machines, an exchange that is too large to pass through the leader took three legs, of which two were in vain. After one such, the next fifty go directly.
Going directly always was slower in namespaces: 44 ms a superstep against 33, on 14 workers 2 ms apart. There one thread carries every packet, so that says little of real machines.
