# What the documents admitted

At `15e7778` the documents and the history admitted many limits, and some had been written down in place of a fix. Each was held against [the promises](../docs/audit.md) again, after most bugs had been mended.
A limit that breaks one is a bug, and has a file in [bugs/](bugs/README.md), which says whether it is still open. This was done by reading, except where a run is named.

## Limits that were bugs

| About | The bugs |
|---|---|
| Kafka's disks | [An old or empty disk](bugs/one-brokers-disk-erases-the-others.md), [a lost last leader](bugs/lost-broker-leaves-no-leader.md), [a Kafka that Tidewater does not run](bugs/foreign-kafka-elects-an-old-disk.md), [a weakened topic](bugs/weakened-topic.md) |
| Logs that lose their end | [Either log](bugs/rolled-back-logs.md), [the local log's last segment or record](bugs/writes-taken-on-a-short-log.md), [the last moment](bugs/last-moment-lost-while-the-store-is-out.md) |
| The store | [The only copy of an import](bugs/import-lost-with-a-copy-of-the-store.md), [an empty store](bugs/import-lost-with-an-unmounted-store.md), [a coordinator's word](bugs/chunk-saved-on-a-coordinators-word.md), [an even vote](bugs/two-machines-differ-on-the-store.md), [waiting for one object](bugs/recovery-waits-for-one-object.md), [or for an import](bugs/import-waits-for-the-store.md), [keeping a worker out](bugs/returned-worker-kept-out.md), [chunks for ever](bugs/unlogged-chunks-have-no-budget.md) |
| Feeds | [A topic made anew](bugs/remade-topic-drops-calls.md), [deleted records and refused letters](bugs/feed-goes-on-past-lost-records.md), [compaction](bugs/compaction-removes-calls-unnoticed.md), [letters that count twice](bugs/dead-letter-counts-twice.md), [another token's ids](bugs/another-token-uses-a-feeds-ids.md) |
| Files | [Two versions at once](bugs/two-versions-of-a-file-count-twice.md), [small overlaps](bugs/small-overlap-counts-twice.md) |
| Time | [One machine's clock](bugs/one-machines-clock-empties-graph.md), [a live call in a replay](bugs/one-call-ends-a-replay.md), [a sender that is behind](bugs/late-calls-are-dropped-without-a-word.md), [a repeated row](bugs/repeated-row-moves-stream-time.md) |
| Reads | [Across gateways](bugs/superstep-goes-back-across-gateways.md), [across a restore](bugs/restore-takes-the-superstep-back.md) |
| Memory | [Passing the limit](bugs/plain-batches-kill-workers.md), [by imports](bugs/imports-pass-the-memory-limit.md), [by gaps](bugs/gaps-and-marks-pass-the-memory-limit.md), [a full empty graph](bugs/empty-graph-stays-full.md), [and its imports](bugs/empty-graph-refuses-an-import.md), [a first import that cannot be placed](bugs/unplaceable-import-does-not-fit.md) |
| Stops | [A frozen holder of the lock](bugs/frozen-lock-holder-stops-everyone.md), [strays in transactions](bugs/transaction-marker-halts-for-good.md), [a dead replica and a skip](bugs/dead-replica-blocks-a-skip.md), [a slow link](bugs/one-slow-link-is-kept.md), [the loss of most workers](bugs/loss-of-most-workers-is-noticed-late.md) |
| Sources | [Used up](bugs/sources-are-never-freed.md), [one for each epoch](bugs/each-epoch-adds-a-source.md), [handovers](bugs/old-owner-writes-after-a-handover.md), [a budget at each gateway](bugs/gaps-pass-their-budget-at-each-gateway.md) |
| Access | [Audit lines that were not synced](bugs/audit-line-is-not-synced.md), [TLS handshakes](bugs/handshakes-have-no-budget.md) |

Backups and `verify` now work on a trimmed log, and a test restores from S3. Replicas compare digests, and one that stays down no longer holds the log.

## Limits that break no promise

| The limit | Why not |
|---|---|
| The local log is one copy, and without tokens whoever connects is an admin | Each is chosen, so that a first cluster needs nothing. The README says so |
| [A closed id is acknowledged and dropped](bugs/closed-ids-are-dropped.md), also one that a skip lost | P8 requires it, and the operator accepted that loss |
| Refused inserts move the window, even in a replay | P43 needs it. It moves no faster than real time, by records that every replay has |
| A stray record halts the cluster. A control record of another version stops its readers | P38 allows the halt. To pass over what may be a decision would mislead |
| `up` refuses after several disks are lost together | P1 is about one machine, and nothing is deleted |
| A cut-off gateway answers from an old superstep | Only reads that bring a floor, and it says `cut_off`. With no coordinator, `running` is true for as long as it is said |
| Alerts have a gap after a recovery, and a lost worker pauses a lone replica | P48 and P27 allow both |
| A full store or audit disk needs room to be made | P39 and P88 promise no more. Audit logs may grow, by P57, and each token's share is bounded |
| A worker is kept out for up to an hour though it is well | It returns by itself, and at once if the others cannot hold the graph |
| A gateway without power leaves a download silent | Nothing is left to break the connection. Both clients give up on silence |
| A revoked token's write may still apply, and what was sent still arrives | Both had left the gateway while the token was good |
| A forged frame can mislead. One key serves all nodes, and nothing is encrypted at rest | [Nodes are trusted](../SECURITY.md) |
| Pins give way only under a `memory_limit`, and numbers that share a home can be found | Pins are still held to their budget, and such numbers cost no more than a hub |
| The score's blind spots; dependencies unchecked for vulnerabilities; untried deployment files and real upgrades | No promise covers them. [The status](runs/targets.md) lists each |

## Tests that had been weakened

| The test | Now |
|---|---|
| Nothing froze a holder of the local log's lock | Two tests do, with one replica and with two |
| Two planted bugs about floors were left out | Both are in the list. Planted again, a first floor from one replica failed 22 seeds of 100 in `lagging-replica`, and a pin below the floor 44 |
| The black-box test's seed 2712 was never run again | [It has been](runs/black-box.md#on-one-machine), and showed one more bug. Under 64 MiB every check held, now of contents too. Under its own 48, which is refused, the leader does not always fit |
| The ageing test's allowances were widened | Its lowest sizes are held closer than the first allowances were. The two counts that have no steady floor are now judged exactly at rest: two updates too many in the log failed it, and passed every other check. [Seed 100](bugs/ageing-test-fails-on-seed-100.md) passes. CI still runs one seed |
| A benchmark's test sampled 8 subscribers, and not 16 | It samples 16 |
| Partition tests restarted nodes that gave up | They fail if any node ends |
| A test of back pressure is excused after 30 s | By then a refusal for the backlog's age is right. A unit test with its own clock holds both limits |
| The simulator pauses random moves before a second look for litter | They would call for checkpoints for ever. A real policy is not paused |
| The simulator excuses more warnings, now 19 | Each names something that a fault can cause |
| [Five undone fixes](bugs/tests-blind-to-three-store-guards-and-the-key.md) and [a short window](bugs/tests-blind-to-the-clock-guards.md) went unseen | Each has a test that was seen to fail |
| `the_store_freezes_and_dies` failed on a busy machine | [The worker is let in](bugs/returned-worker-kept-out.md) where that is safe, and each outage begins with all three at work |
| The soak passed once it had a machine to itself | That showed no cure, and no whole soak has run since. The status says so |

The other changed tests had been made as strict again by then.

## Seen, and never explained

Three have an answer. The 22 s before a new epoch was [a wait that is now shorter](bugs/loss-of-most-workers-is-noticed-late.md). The order of an explanation's ties has a unit test. The worker of seed 2712 that kept
more than the others was probably the leader: in the new runs those that had led kept 43 and 48 MiB with no edges, and the others 33.

A test cluster's start that never ended may have been [Kafka starving](bugs/kafka-starves-as-it-starts.md). A batch that showed before its position has not come back since its inferred cause was mended. The 28% over `memory_limit` is now bounded by the workers themselves.

The rest are as they were, and none showed a wrong answer: the soak's drift, the ageing test's bounded step, a superstep of 219 s on 608 workers, single stalls of acknowledgements, frames lost on slow links,
runs of `verify` and reads that failed amid faults, and the spread of a placed import's cut.
