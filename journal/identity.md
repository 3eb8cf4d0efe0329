# A cluster's identity

## The problem

Nothing said which cluster an object, a superstep number or a position belonged to. A staging cluster that was given production's store compared epoch numbers, found nothing odd, and
deleted production's checkpoints as garbage. After a restore, a client waited for a superstep number that was months away. Both were reproduced on the real binary.

## Where the id comes from

| Option | Verdict |
|---|---|
| The cluster's `name` | It is the same before and after a restore, and staging's settings are usually a copy of production's |
| A record of its own, first in the control log | One more state for every node, in which there is an id and no epoch |
| The first claim, as for the homes' key | Chosen. `Epoch` carries it, so workers and checkpoints have it with no new message |

The id is a hash of the coordinator's seed. The first draft used the engine's usual mixer, which can be inverted, and the same seed is the homes' secret key.

## Where it goes in a key

One folder for each cluster, `ID/checkpoints/…`, is tidiest. But a new cluster must see whether anybody else has checkpoints in its store, and the store has no cheap way to list top folders. Mounts and
rules for a bucket's lifecycle also go by the first part of a key. So the kind comes first: `checkpoints/ID-EPOCH-NONCE/…` and `log/ID/…`.

## A blank control log

Identity made the old guard, "the store has a later epoch than my log", blind to a wiped log, since the new cluster would get a new id and see nothing of its own. It would have started empty beside its
own data. A lost log and a second cluster on the same store cannot be told apart, so a blank log now needs a store with no checkpoints at all. The old guard also went on if the store did not answer; a new cluster now
waits for it. A cluster that has an identity may share a store, since it then harms nobody.

Rebuilding a lost control log from the store was considered and left. A checkpoint counts only once the log says so, and the store alone cannot show that one is whole or undisputed.

Two clusters on the same topics have the same control log, and so the same id. What differs is the name by which their nodes accept each other, so the first name is logged and any other is refused.

## Clients

The id could have gone with the floor, as a query parameter of reads. It is a header of every request instead, because a writer needs the error more than a reader does: a feed that writes on after a restore
would record progress for calls that the backup lacks. Two tests had used two clusters to stand for a lagging gateway, and the clients now saw through that.

## One vote for each machine

Voters on the store were drawn by rank, so a machine with three workers and a copy of the share outvoted the rest, and its loss then lost acknowledged updates.

- Asking one worker of each machine mends that case, but makes another. On a single machine, a worker with a wrong `--store` would speak for all of it.
- The coordinator may be on the large machine too, which would give that two votes of three.

So up to four workers are still asked, spread over the machines, and the coordinator names its machine in its answer. Most nodes of a machine decide its vote, and most machines decide. With two machines that differ,
nothing is saved until an operator acts. That is the price: one of them is wrong, and nothing can say which.
Letting the coordinator's machine win the tie would let a copy win. Gateways and the standby coordinator could break it only from a third machine, and the control log, from which all nodes agree on the voters, does not list them.

A new scenario gave every node the same empty store for a while, and failed on nearly every seed. The leader refused that store, but the other workers took the word of two peers that had it too. When the real store came back, the leader's
object arrived, and a checkpoint was committed whose other objects were gone. Those peers must now also find the last object that the worker saved.
