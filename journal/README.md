# Journal

One file for each decision that shaped Tidewater: the problem, the options with their numbers, what failed, and why.
The words are those of [the architecture](../ARCHITECTURE.md#words), but older entries keep the older ones, which
[structure](structure.md#the-words) translates. A hash names a commit on `main`: `git show HASH` has the change, and
its parent has what it replaced. Where a losing option has no hash, it was never built, or was a trial that was not kept.

Each bug has a file of its own, in [bugs/](bugs/README.md).

| | |
|---|---|
| [supersteps](supersteps.md) | Results that depend only on the graph, computed incrementally, and moves between supersteps |
| [first-seconds](first-seconds.md) | Why supersteps were slow while a base was written, and what a cold huge page costs |
| [superstep-chain](superstep-chain.md) | The waits between a cutoff and a read, and overlapping them with the next superstep |
| [superstep-size](superstep-size.md) | Supersteps 20 ms apart under a stream, portions of a backlog, and the leader's serial work |
| [lanes-threads](lanes-threads.md) | Two cores behind one trait, and the pool of threads that runs a worker's lanes |
| [scoring](scoring.md) | The fraud score against PageRank and Leiden, and where it fails |
| [lasting-alerts](lasting-alerts.md) | Stored rules on several programs, and alerts that stay open |
| [where-the-time-goes](where-the-time-goes.md) | The full size on the core of lanes and the replicated log, phase by phase, against the limits |
| [fault-model](fault-model.md) | Attempts to refute that four bugs cannot be mended, and what became of each bug of release 0.1.0 |
| [anchors](anchors.md) | Why coordinators witness both logs in the place of receipts in the store, what that costs, and what pauses now |
| [witnesses-that-cannot-know](witnesses-that-cannot-know.md) | Pausing in the place of guessing: lost disks, unseen rebuilds, imports with one copy, disputes, pins and standbys |
| [witnesses-tried](witnesses-tried.md) | Those rules on real processes: a late store, a newcomer, and a slow link that left out part of a machine |
| [s3-mismatches](s3-mismatches.md) | Five places where the store's code and S3 were said to differ, and which of them did |
| [durability](durability.md) | Why Kafka keeps the copies, in one partition, and Tidewater has no consensus of its own |
| [replicated-log](replicated-log.md) | Five voters on raft-rs in the place of Kafka: the rules for old and empty disks, their simulation, and 48 old bugs |
| [without-witnesses](without-witnesses.md) | What took the witnesses' place, what is no longer noticed, making room in the seats, and a guard for each old bug |
| [hosting-the-log](hosting-the-log.md) | Seats in the coordinators, founding, converting the old logs, compression, and the whole cluster on the new log |
| [one-kind-of-log](one-kind-of-log.md) | What became of a folder as `log`, reading stopped brokers without Java, and the fault tests that had no counterpart |
| [rounds-of-the-log](rounds-of-the-log.md) | Why appends were slow between machines, and taking records in rounds |
| [admission-at-the-leader](admission-at-the-leader.md) | Quotas in the place of grants, leases and bookings, and refusing by the time to drain |
| [lead](lead.md) | Why a worker declares supersteps, and how an update finds its owners |
| [storage](storage.md) | A partition in memory, and four guesses about its speed |
| [memory](memory.md) | Where a worker's bytes go, and how 122 an edge became 90 |
| [layout](layout.md) | A lean graph: ids, backups, turns, and where the peaks came from |
| [update-cost](update-cost.md) | The CPU and bytes of an update: huge pages for filled memory, small exchanges through the leader, packing by words |
| [flat-layout](flat-layout.md) | Less computing for an update: gaps between lists, shared rows of values, vector trees, and what still separates it from the roofline |
| [lanes-store](lanes-store.md) | The second core's store: blocks with CRCs that are edited in place, and pins and bases by excerpts |
| [lanes-apply](lanes-apply.md) | Applying updates and moving vertices on lanes: the phases, mirrors, a partitioner on each lane, and where the instructions went |
| [flat-memory](flat-memory.md) | Why memory rose under churn: the gaps that a base leaves in the allocator's slabs |
| [values](values.md) | Programs' values in the bits that differ, and a full run in slices |
| [window](window.md) | Ending each call by itself, ties of eight bytes, and a benchmark without expiries |
| [recomputation](recomputation.md) | Margins, which spare a vertex what cannot change it |
| [hubs](hubs.md) | Running tallies for vertices with millions of neighbours |
| [results](results.md) | Ring scores, which superstep may be shown, and pins |
| [checkpoints](checkpoints.md) | Bases and deltas, one path for recovery, and slow networks |
| [small-store](small-store.md) | How often bases are written, why two checkpoints are enough, and the bounds of the store and the log |
| [repairs](repairs.md) | Going on without lost workers in the same epoch, and where a whole recovery still wins |
| [pieces](pieces.md) | A second copy of each partition on other workers, what it costs, and adopting it |
| [undo](undo.md) | Undo records and their cost, computing adopted vertices, and keeping the graph when programs change |
| [recovery](recovery.md) | Where a recovery's time goes, a store with a dead server, imports, and pacing bases |
| [terms](terms.md), [home-buckets](home-buckets.md) | Adding and draining workers with no new epoch, and homes that can change hands a few at a time |
| [replicas](replicas.md) | Whole sets of workers on one log, and superstep numbers that need no agreement |
| [meetings-and-shadows](meetings-and-shadows.md) | Being in step without a clock, replicas that differ, changing programs at one number, and upgrades |
| [served-programs](served-programs.md) | When the served programs and model change, and how a past cutoff keeps its own |
| [feeds-across-replicas](feeds-across-replicas.md) | How a feed of alerts changes replica with no gap, and why replicas share their cutoffs |
| [outages-and-imports](outages-and-imports.md) | A store that blinks during a recovery, and getting an import into a checkpoint |
| [keyed-tables](keyed-tables.md) | Keeping chosen numbers from colliding, in a table or on one worker |
| [refills](refills.md) | Undoing lanes, loading one share from the store and a tail, and computing only that |
| [ordering-refills](ordering-refills.md) | Who takes a lost rank and when, among one replica or several, and which troubles are worth a reload |
| [healing](healing.md) | One recovery for a harm, stand-ins between replicas, and telling the store's trouble from a worker's |
| [hiding-placement](hiding-placement.md) | Why the sound replica was late when the other was harmed, and what else makes the tail at 40M |
| [sick-workers](sick-workers.md) | Replacing a worker that is slow or partly cut off, and nobody else |
| [shared-store](shared-store.md) | Finding out a node whose store is not the cluster's |
| [identity](identity.md) | Telling clusters apart, a lost control log, and one vote for each machine |
| [rebuild](rebuild.md) | The witnesses' copies of the logs, and what proves that a rebuild from them lacks nothing |
| [backups](backups.md) | A checkpoint and the log since, restoring before anything runs, and collecting imports without a race |
| [placement](placement.md), [its runs](placement-runs.md) | Moving groups, against xDGP, Spinner and KaMinPar |
| [building](building.md) | Building a placement quickly, renumbering without a stall, and the lead's share |
| [drift](drift.md) | Following communities that change, and why building under a stream is slow |
| [files-and-imports](files-and-imports.md) | One reader of call records, knowing a file by its rows, and declaring an import |
| [numbers-and-saved-files](numbers-and-saved-files.md) | Digits with two readings, numbers that are no Unix times, and files as people save them |
| [files-on-all-cores](files-on-all-cores.md) | Decoding in blocks, a cache of phone numbers, and the reference in shards |
| [exact-imports](exact-imports.md) | A key for every row, claims in the log, and taking a silent importer's turn away. Partly superseded by the next |
| [refusing-imports](refusing-imports.md) | Edited files, other options and fields, reused ids, and rows outside the window. Partly superseded by the next |
| [imports-as-daily-jobs](imports-as-daily-jobs.md) | What jobs still lost or doubled, weights and fields in the index, and why handsets have no rule by arithmetic |
| [placed-imports](placed-imports.md) | Partitioning an import before it is loaded, and where to do that |
| [planning](planning.md) | A partitioner that sends a tenth of the bytes, and building under the stream by its plan |
| [small-limits](small-limits.md) | What lanes took beyond a small `memory_limit`: threads, the program's pages and migration |
| [bulk-imports](bulk-imports.md) | Loading through a pipeline, a plan in few exchanges and bytes, and where chunks are kept |
| [full-size-import](full-size-import.md) | What would have stopped an import of three billion edges, where its time goes, and admitting it whole |
| [stalls](stalls.md) | Why the first seconds of a stream were its worst |
| [simulation](simulation.md) | The bugs that the simulator found, and the ones planted for it |
| [repairs-in-every-scenario](repairs-in-every-scenario.md) | What every scenario did with repairs on, and which planted bugs were caught |
| [fencing](fencing.md), [zones](zones.md) | Going on at once without a broker, and without a zone |
| [kafka](kafka.md), [folder-log](folder-log.md), [ids](ids.md), [sources](sources.md) | The logs, and applying each update once |
| [feeds-judged-like-files](feeds-judged-like-files.md) | How a feed finds a misspelt field or a wrong unit before it applies a call, and several calls in one record |
| [feed-fetches](feed-fetches.md) | How a feed fetches more at a time, and still bounds what zstd can unpack |
| [feed-marks-with-their-calls](feed-marks-with-their-calls.md) | Why each batch closes its own offsets, a letter states its id, and no feed compares calls with rows |
| [feeds-on-trial](feeds-on-trial.md) | Old letters, short calls in milliseconds, advice about dates, and why a feed waits for an unfinished import |
| [changes-that-went-unnoticed](changes-that-went-unnoticed.md) | Renamed fields, changed units, rolling exports, other zones and cut seconds |
| [feeds](feeds.md) | One id for a call and its dead letter, feeds that stop rather than drop calls, and alerts after a restore |
| [routes](routes.md) | Direct, grid or porters: how letters get between hundreds of workers |
| [relays](relays.md) | Who comes last to an exchange, choosing relays by that, reports as differences, and why migration saves few bytes |
| [exchanges](exchanges.md) | A least interval between supersteps, exchanges through the leader, and packed messages |
| [cost-of-requests](cost-of-requests.md) | Where every role's CPU goes, shared votes, and why resting between appends lost |
| [shared-memory-frames](shared-memory-frames.md) | Rings within a machine, one wake-up for each hop, and why threads lost |
| [transport](transport.md), [allocator](allocator.md) | Who writes to the socket; giving memory back |
| [queries](queries.md) | SQL by batches of columns, turns and rests, rules, and snapshots |
| [sql-doubts](sql-doubts.md) | SQL on rounded times, dropped calls and caps: bounds, probes, and exact fractions |
| [sql-tried](sql-tried.md) | A second trial of that: orders, overflow, spans in aggregates, calls without fields, and rules at a cap |
| [single-reads](single-reads.md) | Calls that reads share, and a floor without an append |
| [screening](screening.md) | Scores in the gateways' memory, their fast path, shedding, and readers that outlast a stall |
| [frozen-gateways](frozen-gateways.md) | When a client repeats a request elsewhere |
| [gateway](gateway.md), [analysts](analysts.md) | The API, imports, `verify`, and investigations |
| [truthful-console](truthful-console.md) | Marks that cannot undo a colleague's, a history that outlives gateways, the cluster's rate of arrivals, and whom an address names |
| [console](console.md) | Drawing a ring of 500, whose rules read a phone number, reasons for flags, evidence, and files that we did not design for |
| [health](health.md), [halting](halting.md) | Why every report looked well, what `/readyz` should say in a recovery, and getting past a record that cannot be read |
| [access](access.md) | Revoking tokens, what the audit trail holds, browsers, and private files |
| [budgets](budgets.md) | Keeping one client from harming the rest, and what a greedy reader still costs |
| [admission](admission.md) | One door for every write, and a memory limit that is a limit |
| [running-out](running-out.md) | A gateway's memory, imports through many gateways, and full disks |
| [until](until.md) | Why an operator says where the window ends, and other dates are refused |
| [until-on-trial](until-on-trial.md) | An attempt to break that rule with races, upgrades and its own advice |
| [leaps](leaps.md) | Why a few calls with wrong dates used to wait. It is superseded by [until](until.md) |
| [time](time.md) | Wrong clocks, a full window that never moved, and what grew with age |
| [drill](drill.md) | An hour through failures of every role: its commands, its rehearsals, and where the stalls went |
| [soak](soak.md) | A drift in freshness, two wrong guesses, and what `verify` costs a running cluster |
| [workload](workload.md), [verifying](verifying.md) | A call graph of any size from a seed, and checking one that cannot be recomputed |
| [common-neighbours](common-neighbours.md) | Counting the triangles at each edge pair in a byte, and remembering cleared numbers |
| [converging](converging.md) | Programs that run until nothing changes, triangles at hubs, and both against differential dataflow's loops |
| [lanes-rounds](lanes-rounds.md) | Any program on the new core: where margins, digests and mirrors' values live, and what each program costs there |
| [suspicion](suspicion.md) | A learned score: its quality against its cost, and where it fails |
| [score-cost](score-cost.md) | Why the learned score was late, who it need not score, and the shapes of calls that cost it most |
| [training](training.md) | A learned score that travels: its generator, learning from flags, real labels, and dense rings |
| [reasons](reasons.md) | Where a cluster keeps its model, how a learned score is explained, and sentences that can be counted |
| [scoring-hubs](scoring-hubs.md) | A score that does not jump at 1,025 contacts, and the steps that remain |
| [call-fields](call-fields.md) | What is kept of durations, handsets and cells |
| [fields-under-load](fields-under-load.md) | Where memory and CPU go with call fields, under a stream and in a surge |
| [scoring-fields](scoring-fields.md) | The features of fields, the lists of handsets' users, and what both cost |
| [second-generator](second-generator.md) | Judging the score on frauds that its author never saw |
| [fields-training](fields-training.md) | Five synthetic frauds and their honest look-alikes, the trees that learned them, and learning from a team's flags with fields |
| [mass-callers](mass-callers.md) | Why a caller's alert ended at 544 victims, and the cap and the monotone constraints on what calling more can change |
| [learning-from-nothing](learning-from-nothing.md) | Fewer constraints, three rounds, a teacher that learns from flags alone, the review queue, and imported models |
| [failing-programs](failing-programs.md) | Switching off a program that panics, and telling its panic from the engine's |
| [testing-programs](testing-programs.md) | A plain run of any program, and a randomised test that shows its author a small failing history |
| [one-machine](one-machine.md), [peers](peers.md) | Bottlenecks at 10M subscribers; differential dataflow |
| [blind-spots](blind-spots.md) | Why two audits and 100,000 storms missed 35 defects, and what mending them broke |
| [stricter-tests](stricter-tests.md) | All planted bugs in one build, new faults, and the tests that were made strict again |
| [check-of-adapted-tests](check-of-adapted-tests.md) | Whether the tests that replaced the scripts and scenarios of 0.1.0 are as strict |
| [audit-of-the-witnesses](audit-of-the-witnesses.md) | The independent check after witnesses came in, and three faults in the check itself |
| [audit-of-terms-and-fencing](audit-of-terms-and-fencing.md) | The independent check after terms, fencing and call fields came in, and the tests that became weaker |
| [audit-of-repairs](audit-of-repairs.md) | The independent check after repairs in place came in, and how strict each changed test is |
| [cost-of-checks](cost-of-checks.md) | What seals, the scrub, parity, and imports' copy and index cost a healthy cluster |
| [speed-against-the-release](speed-against-the-release.md) | Every run against 0.1.0: fresher at the full rate, and slower at a thin one |
| [admitted-limits](admitted-limits.md) | Which of the limits that the documents admitted were bugs, and what became of the tests that had been weakened |
| [structure](structure.md) | One owner for each piece of state, and the field's own words |
| [crates-by-role](crates-by-role.md) | Why the engine is six crates, and how it was moved while others changed it |
| [build-time](build-time.md) | Where the first build's CPU went, and what it costs to save more |

## The baseline

Speed is measured against `1bfe66f`, the first commit that did the whole job. `tidewater bench` with 2M subscribers, 200,000
updates and 20,000 reads a second, Kafka and 24 workers, on a 32-core machine, while vertices were still moving:

| Seed | Freshness p50 / p99, ms | Acknowledgement p99 | Read p99 | Cut | Bytes an edge |
|---|---|---|---|---|---|
| 9921 | 912 / 1,552 | 267 | 58 | 55% | 321 |
| 9922 | 655 / 1,217 | 191 | 47 | 54% | 268 |
| 9923 | 498 / 834 | 142 | 31 | 54% | 265 |

[The older benchmarks](runs/benchmarks.md#against-the-baseline-againstsh) have the runs that alternated with these.

## Runs

These record what was measured and judged at the commits that they name. [The manual](../docs/performance.md) has the current figures.

- Speed: [the present defaults on one machine](runs/one-machine.md), [against the release](speed-against-the-release.md), [the older benchmarks](runs/benchmarks.md), [their targets](runs/targets.md), [placement](runs/placement.md) and [the standard algorithms](runs/programs.md).
- Faults: [the audit of the log and refills](runs/audit-of-the-log.md), [every promise with its verdict](runs/verdicts.md), [the same at `5af65ebc`](runs/promises.md), [an earlier audit](runs/audit.md), [the checker and the soak](runs/checker.md), and the black-box test's [campaigns](runs/black-box.md) and [checks](runs/black-box-checks.md).

## Finer rules

The manual had grown to 75,000 words, because it retold every branch of the code and every run. It now gives the rule, the symptom and the remedy, and `cargo xtask tidy` holds it to 33,000.
The branches are here, as they stood then: [writes, time and budgets](finer-rules/writes.md), [workers](finer-rules/workers.md), [logs and stores](finer-rules/storage.md), [Kafka and feeds](finer-rules/kafka.md),
[placement](finer-rules/placement.md) and [the simulator's scenarios](finer-rules/simulator.md).

## Losses and wrong answers around the engine

- [The limits that the manual gained after 0.1.0](added-limits.md)
- [Knowing a file whose reading has changed](changed-readings.md)
- [A call is its id, and a writer is told what has become of it](spans-and-exact-answers.md)
- [Trying to break spans and exact answers](trying-to-break-spans.md)
- [Checksums of snapshots and cases](checksums-of-saved-files.md)
- [Rows that were misread without a word](silent-misreadings.md)
- [One handset is one](one-handset.md)
- [The time that CI takes](ci-time.md)
- [What the fixes to backups, imports, feeds, leaps and the control log cost](cost-of-correctness.md)
- [A feed beside other clusters and sources](feeds-beside-others.md)
- [Judging a model only by outcomes that it has not seen](judging-a-model-by-new-outcomes.md)
- [Making room on the witnesses' disks](making-room.md)
- [Superstep numbers that only rise](superstep-numbers.md)
- [Who decides the settings](who-decides-settings.md)
- [Who says where the log ends](who-says-where-the-log-ends.md)
