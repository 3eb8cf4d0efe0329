# The audit, on the replicated log and refills

A tester who wrote neither the log nor the core adapted the outside audit. That tester did write the latest changes to imports, feeds and caps, so their check is not independent.
The audit is not in this repository, which keeps one judge in Python.

## Why it had held on only two seeds of eight

Those runs were under the witnesses. None showed a fault of the log.

| Seed | What had happened |
|---|---|
| 1, 3 | Held, the latter once the judge knew the column `complete` |
| 2 | 13 alerts were missing at the topic's end. Kafka took 38 s to return from a crash, and the audit read the topic 2.4 s after the feed had resumed. It gave the feed of calls 90 s, and that of alerts none. Both now have the 90 s, which someone else has checked to be as strict |
| 4 | A mark was dated a second early. That was the product's fault, and is mended |
| 5, 7 | Never run |
| 6 | Killed part way, with no record left |
| 8 | Killed while it was judged. Its record, judged now, holds |

That adaptation also judged less than it seemed to. A file at streamed times is refused now, so in its trial here every import failed, and no import was checked. A feed that ended with code 1 passed too. Both now count as broken.

## What was added

Every seed first harms seats in five ways, and then has a refill, a worker's empty and old disk, losses in turn, two seats lost and two bad disks at once. Seeds 3 and 6 fill most seats' disks. Random faults follow for 42 or 60 s.
Last, every seat goes back to an old copy and is put right, the logs are rebuilt from three seats, and a backup is restored. The marks of caps are compared too.

Of 24 lies that were told about one record, the judge caught 21. Two did not fit that record. It missed a dropped alert of a rule, as it did before.

## The runs

A release build of `402fb2ca`, four seeds at a time on eight cores of a busy machine.

| Seed | Replicas × workers | Faults | Updates | Answers compared | Outcome |
|---|---|--:|--:|--:|---|
| 1 | 2 × 3 | 20 | 86,248 | 16,773 | Held |
| 2 | 1 × 3 | 29 | 129,920 | 22,343 | Held |
| 3 | 2 × 3 | 25 | 142,028 | 28,106 | Held |
| 4 | 1 × 3 | 23 | 110,959 | 18,668 | A feed of alerts ended |
| 5 | 2 × 4 | 26 | 144,558 | 25,144 | Gateways needed a restart |
| 6 | 1 × 6 | 31 | 173,748 | 35,795 | Held |
| 7 | 2 × 4 | 22 | 151,658 | 26,961 | Held |
| 8 | 1 × 3 | 23 | 149,489 | 25,463 | A feed of alerts ended |

- **The feed.** A review of open alerts wrote each id with a `+`, and `+0` is refused. So the feed ended at every start while the subscriber 0 had an alert. An id that reads as another number with a `+` had its calls overlooked.
- **The gateways.** On seed 5 all three ended when the logs went back, and were started again on the old logs. Once the newer disks were back, they refused writes for the 150 s that the audit waits. So that seed had no rebuild or restore. On the other seven they stayed up.
  The manual now says to restart every node then. The gateway is unchanged, and the seed was not run again.
  Later the cause was found: such a gateway kept asking about a record that it had written to the old control log. One that has never been confirmed, and no longer finds that record in its own log, now starts again.

With the feed mended, a development build of `71c5cf9c` was run too. Seeds 4 and 8, and a new seed 9, held. No later build has been audited.

## Stalls

Every pause of writes or results of over 2 s was listed with its faults, except in the rounds in which writers keep still. Apart from seed 5's end, they had these causes:

| Seconds | Cause |
|--:|---|
| 6 to 18 | Every seat had gone back, most disks were full, or the gateways were split from most seats. Each ended within a second of its fault |
| 3.8 | A split, with a frozen worker |
| 3.5 | A second worker was cut off a second after the first froze, and was given up only after about 3 s |
| 2.1 to 2.7 | Several losses in turn, a split, or two bad disks. These were not traced in the nodes' logs |

## The new promises

| | Promise | Verdict |
|---|---|---|
| 236 | With five coordinators a write is acknowledged only once three have synced it, and with zones those are in two. | Not checked: no disk loses unsynced writes here |
| 237 | Writes, supersteps and repairs go on without any two of five coordinators, or one of three zones. | Held |
| 238 | A seat that returns with an old, empty or damaged disk catches up before it counts, with no operator, even after a crash of all. | Held |
| 239 | Two of five may return with bad disks at once, while the others are up. | Held |
| 240 | One full seat stops nobody. While most are full updates get 503, and they are taken again once there is room. | Held on the two seeds whose disks can be filled |
| 241 | Seats that all go back by more than a second acknowledge nothing, and the cluster goes on once the newer disks are back. | Broken on one seed: nothing was acknowledged, but the gateways needed a restart |
| 242 | If most seats have lost their disks, the log does not start without `--accept-loss`. | Not checked |
| 243 | `rebuild` from the store and most seats lacks no acknowledged update. | Held |
| 244 | A protected worker's loss is refilled in the same epoch, with exact results, with one replica or several. | Held |
| 245 | If the worker itself or a spare takes the place, no vertex moves. | Not checked |
| 246 | With one replica, a loss is refilled while the store is down. | Not checked |
| 247 | A killed or frozen leader of the log is replaced in about 0.2 s, and no write is later than 400 ms. | Not checked: the machine was busy |
| 248 | Every released cluster is converted at the same positions, and an interrupted conversion can be run again. | Not checked |
| 249 | An answer that a cap may have cut short says so, in reads and exports. | Held for reads and exports of `activity` and `recent` |
