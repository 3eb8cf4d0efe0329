# Finding out a node whose store is not the cluster's

A worker was started with a store of its own, as it would be if a share had failed to mount. It joined, its parts of checkpoints were
counted, and the log was trimmed behind them. When its machine was lost, so were acknowledged updates. It had read back everything that
it wrote, but from the same wrong place. No fault test had seen this, because every one gave all nodes the same store and then harmed it.

## Options

| | An empty or wrong store | From the middle of a run | A copy of the right one |
|---|---|---|---|
| An object with the cluster's id, checked at the start | Found | Missed | Missed |
| The same, checked after each write | Found | Found | Missed |
| A marker that a coordinator renews every few seconds | Found | Found | Found a few seconds late, and a coordinator that has the copy makes it the real one |
| Other nodes look for the very object that was written | Found | Found | Found |

Only the last was built. A copy has whatever marker the original had, and moving to a new store while one node keeps the old setting makes
two that are the same to the byte. It needs no new record in the control log, and is a wrapper around `Store`, so saving, loading and
importing did not change. The same question, asked the other way, keeps a worker with the wrong store from declaring an import or a
checkpoint lost, which would have halted the cluster or replayed its log.

A vote costs up to five requests to other nodes, and two look-ups in the store for each. Only the lead and the gateways always hold one.
Other workers ask the lead and one worker on another machine, which is two look-ups for each object saved.

## What failed

My first rule let the store with the newest checkpoint outvote any majority, so that a machine with most of the witnesses could not carry the
vote by failing to mount its share. One storm in 300 broke it: a worker was given a fresh copy, the real store then lost the object by which
the newest checkpoint is recognised, and the copy won. That cannot be told from a majority on a stale copy, so now neither side wins and
nothing counts as saved. A node whose store has no checkpoint at all still leaves, however many share its store.

That rule then raised false alarms in split clusters: a node with an old view of the control log looked for checkpoints that were being
collected, and took their absence for a foreign store. It now leaves only if a witness still has one after it has looked itself.

The changed timing also brought out an older fault in reads. A backup that had moved on to a new epoch refused, and the gateway then spent its
whole time limit on a home that was cut off. It now starts again as soon as it hears of the new epoch.

## What is left

If all nodes move to one new store while the log is whole, it is accepted, since that is how an operator replaces a lost store. A bulk
import that is made meanwhile stays in that store.

## While no worker answers

The first version refused every bulk chunk while the workers were frozen or lost, since they are most of the witnesses. Two older tests of back
pressure found that. A gateway that hears none of them for a second now takes the coordinator's word, if that one's store has the newest checkpoint.
To be misled, the gateway and the coordinator must share a copy that is as new as the last checkpoint, while every witness is down. The chunk is
then in that copy, and the cluster halts and names it.

## A lone worker that could not come back

Storm 885 stopped for good. The only worker had the wrong store, fell silent, and restarted at another address. Once its store was mended it needed
a majority of the old epoch's voters to say so, and one of the two was its own former self. No new epoch could replace that voter while it stayed
silent. A node may now come back when everyone who answers agrees with it, which is safe because each object that it saves is still put to a full vote.
