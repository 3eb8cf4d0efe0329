# The logs in three zones

**Superseded by [hosting-the-log](hosting-the-log.md).**

## The problem

Four copies in three zones put two in one, and three must be in sync. With those two brokers frozen, nothing was acknowledged until they thawed. Replacing a broker also ignored racks, and shrank a topic of five copies to four.

## The options

| Layout | Without a zone | Verdict |
|---|---|---|
| Three copies, two in sync | Two are left | Breaks the promise of three copies |
| Four as 2 + 1 + 1 | Two may be left | Stops |
| **Five as 2 + 2 + 1** | At least three are left | Chosen. Any three span two zones, and a prototype lost two brokers in 224 ms |
| Six as 2 + 2 + 2 | Four are left | Survives a broker more, but every write waits for six syncs. Not measured |

## Who makes the fifth copy

Creating topics with five was the obvious way. But nodes start in any order, so whoever creates them may see four brokers in two zones, and an existing cluster has four copies already.
So topics are still created with four, and the keeper of a log's leader moves it to five once the brokers allow that. One rule covers founding, upgrading and a zone that is added later.
Until the move is done, `status` says which zone's loss would stop writes. A Kafka that somebody else runs is never moved.

A repair keeps the number of copies that the partition has, or is being moved to. It waits rather than put a third copy in one zone.

## Two stalls that the first run of `zones.sh` showed

It took 1.3, 2.8 and 2.4 s to get past the three zones, at 3,000 updates a second on a busy machine.

In the second, nobody was fenced. Kafka's own topic of offsets had two of its four replicas in that zone, and the watchers refused to leave *any* topic short. A topic that the suspects stop anyway now has no say.

In the third, the fence came after half a second, but the brokers did not hear of it. Each waited 700 ms for the frozen controller, then chose that same one at random from its list, and then tried it a third time.
In zones that limit is now 330 ms, and an address that has failed is avoided for 600. An idle fetch lasts 500 ms, which cannot be changed, so controllers in zones write an empty record every 150 ms.
Every node syncs each of those, which is why clusters without zones keep the old limits.

A later run still had a stall of 3.3 s. A watcher had counted the freeze of its own controller as false alarms, and so called the next election 2.4 s late. It no longer counts those.

## Elections among five

The rule in `election.rs` is tested on every mix of three replicas that have an acknowledged record and two that have anything, with any one disk old, empty or absent, and up to two more replicas away.
No replica that lacks the record is judged fit, and one fault alone leaves a leader, with one exception that the test found. Two laggards may share a deposed leader's tail,
and if Kafka has also forgotten who was eligible, two stand against two. They then wait for an operator. As with four, the last resort after 30 s takes a lone absent replica to be the only fault.

The test also found a loss. Those two laggards and one old disk made three copies of the dead tail, and the last resort elected one of them over the two that had a later, acknowledged record.
Four replicas cannot form that. The last resort now passes over any log that two others reach beyond.

It was tempting to let the last resort go on without two replicas, as it does without one of four. That would be wrong: if the absent zone has two of a record's three copies and the third disk is old,
the three that are present agree on a log without it. So after a full stop without a zone, the brokers go on by themselves only if two of them were in sync to the end.

## The engine's nodes

- **A replica's zone is not stored.** The roster fills a replica from each zone in turn, as it does from each build, and takes the best. A zone fixed in the control log would need an order to move after its loss.
  Going by the zone of the replica's own workers alone failed on paper: when one of them returned, it would displace a whole replica of spares.
- **Second copies go to another zone only if each worker there keeps at most two of this zone's.** Taking the nearest worker elsewhere, as is done for machines, would give one worker 21 copies with zones of 60 and 40.
- **The status asks the coordinators for their zones, and Kafka for the copies in sync,** rather than reading settings from the log. So it tells what would be survived now, with something already down.
