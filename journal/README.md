# Journal

The journal has one file for each decision that shaped Tidewater: the problem, the options with their numbers, what failed, and why one was chosen. Each bug has a file of its own, in [bugs/](bugs/README.md).

An entry describes the system as it was on its day, and [the manual](../docs/README.md) describes it as it is. An entry that a later decision has replaced is marked as superseded, and is kept for its reasons and numbers.
Older entries also keep older words, which [structure](structure.md#the-words) and [manual](manual.md#the-words) translate into those of [the glossary](../docs/reference/glossary.md).

A hash names a commit on `main`: `git show HASH` has the change, and its parent has what it replaced. Where a losing option has no hash, it was never built, or was a trial that was not kept.

## Ten decisions to read first

1. [supersteps](supersteps.md): Results depend only on the graph. Everything else rests on this.
2. [recomputation](recomputation.md): Why one call costs so little to score.
3. [placement](placement.md): Why vertices move in groups, and what that gains.
4. [lanes-store](lanes-store.md): How a worker holds its share of the graph.
5. [replicated-log](replicated-log.md): Why the coordinators keep the log, and how it survives an old disk.
6. [refills](refills.md): Why a lost worker costs one share, and not the whole graph.
7. [replicas](replicas.md): How a failure is hidden from readers.
8. [spans-and-exact-answers](spans-and-exact-answers.md): Why a call is its id, and is never compared by content with a stream.
9. [suspicion](suspicion.md): Why the score is learned, and where it fails.
10. [simulation](simulation.md): How all of this is tested.

## Every entry, by area

### Supersteps and exchanges

| Entry | What it is about | Status |
|---|---|---|
| [supersteps](supersteps.md) | Results that depend only on the graph, computed incrementally, and moves between supersteps | |
| [lead](lead.md) | Why a worker declares supersteps, and how an update finds its owners | |
| [superstep-chain](superstep-chain.md) | The waits between a cutoff and a read, and overlapping them with the next superstep | |
| [superstep-size](superstep-size.md) | Supersteps 20 ms apart under a stream, portions of a backlog, and the leader's serial work | |
| [superstep-numbers](superstep-numbers.md) | Superstep numbers that only rise | |
| [results](results.md) | Ring scores, which superstep may be shown, and pins | |
| [window](window.md) | Ending each call by itself, ties of eight bytes, and a benchmark without expiries | |
| [recomputation](recomputation.md) | Margins, which spare a vertex what cannot change it | |
| [hubs](hubs.md) | Running tallies for vertices with millions of neighbours | |
| [exchanges](exchanges.md) | A least interval between supersteps, exchanges through the leader, and packed messages | Partly superseded by [superstep-size](superstep-size.md) |
| [routes](routes.md) | Direct, grid or porters: how letters get between hundreds of workers | Partly superseded by [relays](relays.md) |
| [relays](relays.md) | Who comes last to an exchange, choosing relays by that, reports as differences, and why migration saves few bytes | |
| [transport](transport.md) | Which thread writes to the socket | |
| [shared-memory-frames](shared-memory-frames.md) | Rings within a machine, one wake-up for each hop, and why threads lost | |
| [first-seconds](first-seconds.md) | Why supersteps were slow while a base was written, and what a cold huge page costs | |
| [stalls](stalls.md) | Why the first seconds of a stream were its worst | |

### A worker's memory and threads

| Entry | What it is about | Status |
|---|---|---|
| [lanes-store](lanes-store.md) | The second core's store: blocks with CRCs that are edited in place, and pins and bases by excerpts | |
| [lanes-apply](lanes-apply.md) | Applying updates and moving vertices on lanes: the phases, mirrors, a partitioner on each lane, and where the instructions went | |
| [lanes-rounds](lanes-rounds.md) | Any program on the new core: where margins, digests and mirrors' values live, and what each program costs there | |
| [lanes-threads](lanes-threads.md) | Two cores behind one trait, and the pool of threads that runs a worker's lanes | Partly superseded by [one-core](one-core.md) |
| [one-core](one-core.md) | Deleting the paged core, what took its place in the tests, and splitting the largest crates | |
| [small-limits](small-limits.md) | What lanes took beyond a small `memory_limit`: threads, the program's pages and migration | |
| [allocator](allocator.md) | Giving memory back | |
| [keyed-tables](keyed-tables.md) | Keeping chosen numbers from colliding, in a table or on one worker | |
| [update-cost](update-cost.md) | The CPU and bytes of an update: huge pages for filled memory, small exchanges through the leader, packing by words | |
| [memory](memory.md) | Where a worker's bytes go, and how 122 an edge became 90 | Partly superseded by [lanes-store](lanes-store.md) |
| [layout](layout.md) | A lean graph: ids, backups, turns, and where the peaks came from | Partly superseded by [lanes-store](lanes-store.md) |
| [values](values.md) | Programs' values in the bits that differ, and a full run in slices | Partly superseded by [lanes-rounds](lanes-rounds.md) |
| [flat-layout](flat-layout.md) | Less computing for an update: gaps between lists, shared rows of values, vector trees, and what still separates it from the roofline | Partly superseded by [lanes-store](lanes-store.md) |
| [flat-memory](flat-memory.md) | Why memory rose under churn: the gaps that a base leaves in the allocator's slabs | Partly superseded by [lanes-store](lanes-store.md) |
| [storage](storage.md) | A partition in memory, and four guesses about its speed | Superseded by [lanes-store](lanes-store.md) |

### Placement

| Entry | What it is about | Status |
|---|---|---|
| [placement](placement.md) | Moving groups of vertices, against xDGP, Spinner and KaMinPar | |
| [placement-runs](placement-runs.md) | The runs behind that choice | |
| [building](building.md) | Building a placement quickly, renumbering without a stall, and the lead's share | |
| [drift](drift.md) | Following communities that change, and why building under a stream is slow | |
| [placed-imports](placed-imports.md) | Partitioning an import before it is loaded, and where to do that | |
| [planning](planning.md) | A partitioner that sends a tenth of the bytes, and building under the stream by its plan | |

### The log and writes

| Entry | What it is about | Status |
|---|---|---|
| [two-histories](two-histories.md) | Why disks that went back elect no leader, and what a rebuild chooses | |
| [replicated-log](replicated-log.md) | Five voters on raft-rs in the place of Kafka: the rules for old and empty disks, their simulation, and 48 old bugs | |
| [hosting-the-log](hosting-the-log.md) | Seats in the coordinators, founding, converting the old logs, compression, and the whole cluster on the new log | |
| [rounds-of-the-log](rounds-of-the-log.md) | Why appends were slow between machines, and taking records in rounds | |
| [one-kind-of-log](one-kind-of-log.md) | What became of a folder as `log`, reading stopped brokers without Java, and the fault tests that had no counterpart | |
| [without-witnesses](without-witnesses.md) | What took the witnesses' place, what is no longer noticed, making room in the seats, and a guard for each old bug | |
| [admission-at-the-leader](admission-at-the-leader.md) | Quotas in the place of grants, leases and bookings, and refusing by the time to drain | |
| [sources](sources.md) | Applying each update once, with bounded ids, budgets and owners | |
| [ids](ids.md) | Which rows count as the same | |
| [spans-and-exact-answers](spans-and-exact-answers.md) | A call is its id, and a writer is told what has become of it | |
| [trying-to-break-spans](trying-to-break-spans.md) | Trying to break spans and exact answers | |
| [halting](halting.md) | Getting past a record that cannot be read | |
| [admission](admission.md) | One door for every write, and a memory limit that is a limit | Partly superseded by [admission-at-the-leader](admission-at-the-leader.md) |
| [anchors](anchors.md) | Why coordinators witness both logs in the place of receipts in the store, what that costs, and what pauses now | Partly superseded by [without-witnesses](without-witnesses.md) |
| [witnesses-that-cannot-know](witnesses-that-cannot-know.md) | Pausing in the place of guessing: lost disks, unseen rebuilds, imports with one copy, disputes, pins and standbys | Partly superseded by [without-witnesses](without-witnesses.md) |
| [who-says-where-the-log-ends](who-says-where-the-log-ends.md) | Who says where the log ends | Partly superseded by [without-witnesses](without-witnesses.md) |
| [rebuild](rebuild.md) | The witnesses' copies of the logs, and what proves that a rebuild from them lacks nothing | Partly superseded by [without-witnesses](without-witnesses.md) |
| [witnesses-tried](witnesses-tried.md) | Those rules on real processes: a late store, a newcomer, and a slow link that left out part of a machine | Superseded by [without-witnesses](without-witnesses.md) |
| [making-room](making-room.md) | Making room on the witnesses' disks | Superseded by [without-witnesses](without-witnesses.md) |
| [durability](durability.md) | Why Kafka keeps the copies, in one partition, and Tidewater has no consensus of its own | Superseded by [replicated-log](replicated-log.md) |
| [kafka](kafka.md) | The log on Kafka, and a Kafka that mends itself | Superseded by [replicated-log](replicated-log.md) |
| [fencing](fencing.md) | Going on at once without a failed broker | Superseded by [replicated-log](replicated-log.md) |
| [zones](zones.md) | Kafka's logs in three zones | Superseded by [hosting-the-log](hosting-the-log.md) |
| [folder-log](folder-log.md) | A log that several processes share through a folder | Superseded by [one-kind-of-log](one-kind-of-log.md) |

### Time and the window's end

| Entry | What it is about | Status |
|---|---|---|
| [stray-dates](stray-dates.md) | What keeps one wrong date from ending a replay | |
| [stream-time-from-the-log](stream-time-from-the-log.md) | Dating forgets and late calls by the log, and not by a superstep | |
| [until](until.md) | Why an operator says where the window ends, and other dates are refused | |
| [until-on-trial](until-on-trial.md) | An attempt to break that rule with races, upgrades and its own advice | |
| [time](time.md) | Wrong clocks, a full window that never moved, and what grew with age | Partly superseded by [until](until.md) |
| [leaps](leaps.md) | Why a few calls with wrong dates used to wait | Superseded by [until](until.md) |

### Failures, replicas and changes

| Entry | What it is about | Status |
|---|---|---|
| [refills](refills.md) | Undoing lanes, loading one share from the store and a tail, and computing only that | |
| [ordering-refills](ordering-refills.md) | Who takes a lost rank and when, among one replica or several, and which troubles are worth a reload | |
| [decoding-a-base](decoding-a-base.md) | Reading a base on all threads with no new format, and where a refill computed on one | |
| [recovery](recovery.md) | Where a recovery's time goes, a store with a dead server, imports, and pacing bases | |
| [replicas](replicas.md) | Whole sets of workers on one log, and superstep numbers that need no agreement | |
| [meetings-and-shadows](meetings-and-shadows.md) | Being in step without a clock, replicas that differ, changing programs at one number, and upgrades | |
| [hiding-placement](hiding-placement.md) | Why the sound replica was late when the other was harmed, and what else makes the tail at 40M | |
| [sick-workers](sick-workers.md) | Replacing a worker that is slow or partly cut off, and nobody else | |
| [terms](terms.md) | Adding and draining workers with no new epoch | |
| [home-buckets](home-buckets.md) | Homes that can change hands a few at a time | |
| [served-programs](served-programs.md) | When the served programs and model change, and how a past cutoff keeps its own | |
| [who-decides-settings](who-decides-settings.md) | Who decides the settings | |
| [failing-programs](failing-programs.md) | Switching off a program that panics, and telling its panic from the engine's | |
| [health](health.md) | Why every report looked well, and what `/readyz` should say in a recovery | |
| [healing](healing.md) | One recovery for a harm, stand-ins between replicas, and telling the store's trouble from a worker's | Partly superseded by [ordering-refills](ordering-refills.md) |
| [repairs](repairs.md) | Going on without lost workers in the same epoch, and where a whole recovery still wins | Partly superseded by [refills](refills.md) |
| [pieces](pieces.md) | A second copy of each partition on other workers, what it costs, and adopting it | Superseded by [refills](refills.md) |
| [undo](undo.md) | Undo records and their cost, computing adopted vertices, and keeping the graph when programs change | Superseded by [refills](refills.md) |

### Checkpoints, the store and backups

| Entry | What it is about | Status |
|---|---|---|
| [checkpoints](checkpoints.md) | Bases and deltas, one path for recovery, and slow networks | Partly superseded by [small-store](small-store.md) |
| [small-store](small-store.md) | How often bases are written, why two checkpoints are enough, and the bounds of the store and the log | |
| [shared-store](shared-store.md) | Finding out a node whose store is not the cluster's | |
| [s3-mismatches](s3-mismatches.md) | Five places where the store's code and S3 were said to differ, and which of them did | |
| [outages-and-imports](outages-and-imports.md) | A store that blinks during a recovery, and getting an import into a checkpoint | |
| [identity](identity.md) | Telling clusters apart, a lost control log, and one vote for each machine | |
| [backups](backups.md) | A checkpoint and the log since, restoring before anything runs, and collecting imports without a race | |
| [checksums-of-saved-files](checksums-of-saved-files.md) | Checksums of snapshots and cases | |

### Files and imports

| Entry | What it is about | Status |
|---|---|---|
| [replacing-a-file](replacing-a-file.md) | Staging new rows, and swapping files with one record | |
| [files-and-imports](files-and-imports.md) | One reader of call records, knowing a file by its rows, and declaring an import | |
| [numbers-and-saved-files](numbers-and-saved-files.md) | Digits with two readings, numbers that are no Unix times, and files as people save them | |
| [silent-misreadings](silent-misreadings.md) | Rows that were misread without a word | |
| [changed-readings](changed-readings.md) | Knowing a file whose reading has changed | |
| [files-on-all-cores](files-on-all-cores.md) | Decoding in blocks, a cache of phone numbers, and the reference in shards | |
| [undoing-an-import](undoing-an-import.md) | What an undo means, replaying from a kept checkpoint, and what bounds the keeping | |
| [bulk-imports](bulk-imports.md) | Loading through a pipeline, a plan in few exchanges and bytes, and where chunks are kept | |
| [full-size-import](full-size-import.md) | What would have stopped an import of three billion edges, where its time goes, and admitting it whole | |
| [imports-as-daily-jobs](imports-as-daily-jobs.md) | What jobs still lost or doubled, weights and fields in the index, and why handsets have no rule by arithmetic | |
| [refusing-imports](refusing-imports.md) | Edited files, other options and fields, reused ids, and rows outside the window | Partly superseded by [imports-as-daily-jobs](imports-as-daily-jobs.md) |
| [exact-imports](exact-imports.md) | A key for every row, claims in the log, and taking a silent importer's turn away | Partly superseded by [refusing-imports](refusing-imports.md) |

### Feeds and alerts

| Entry | What it is about | Status |
|---|---|---|
| [closing-on-proof](closing-on-proof.md) | Opening an alert for every match, and closing one only on proof | |
| [taking-what-was-left-out](taking-what-was-left-out.md) | How a changed `--where` takes the calls that earlier conditions left out | |
| [feeds](feeds.md) | One id for a call and its dead letter, feeds that stop rather than drop calls, and alerts after a restore | |
| [feed-marks-with-their-calls](feed-marks-with-their-calls.md) | Why each batch closes its own offsets, a letter states its id, and no feed compares calls with rows | |
| [feeds-judged-like-files](feeds-judged-like-files.md) | How a feed finds a misspelt field or a wrong unit before it applies a call, and several calls in one record | |
| [topics-as-they-are](topics-as-they-are.md) | Avro and Protobuf by way of JSON, a condition that cannot lose calls by a misspelling, and when dead letters stop a feed | |
| [feeds-beside-others](feeds-beside-others.md) | A feed beside other clusters and sources | |
| [feeds-on-trial](feeds-on-trial.md) | Old letters, short calls in milliseconds, advice about dates, and why a feed waits for an unfinished import | |
| [changes-that-went-unnoticed](changes-that-went-unnoticed.md) | Renamed fields, changed units, rolling exports, other zones and cut seconds | |
| [feed-fetches](feed-fetches.md) | How a feed fetches more at a time, and still bounds what zstd can unpack | |
| [feeds-across-replicas](feeds-across-replicas.md) | How a feed of alerts changes replica with no gap, and why replicas share their cutoffs | |
| [lasting-alerts](lasting-alerts.md) | Stored rules on several programs, and alerts that stay open | |

### Reads, SQL and the console

| Entry | What it is about | Status |
|---|---|---|
| [gateway](gateway.md) | The API, imports and `verify` | |
| [single-reads](single-reads.md) | Calls that reads share, and a floor without an append | |
| [screening](screening.md) | Scores in the gateways' memory, their fast path, shedding, and readers that outlast a stall | |
| [frozen-gateways](frozen-gateways.md) | When a client repeats a request elsewhere | |
| [analysts](analysts.md) | Serving analysts without slowing the supersteps | |
| [queries](queries.md) | SQL by batches of columns, turns and rests, rules, and snapshots | |
| [sql-doubts](sql-doubts.md) | SQL on rounded times, dropped calls and caps: bounds, probes, and exact fractions | Partly superseded by [sql-tried](sql-tried.md) |
| [sql-tried](sql-tried.md) | A second trial of that: orders, overflow, spans in aggregates, calls without fields, and rules at a cap | |
| [text-and-duckdb](text-and-duckdb.md) | Texts as values, the table of marks, copying a superstep into DuckDB, and twenty analysts' questions | |
| [wheel](wheel.md) | One file that installs the program and the client, and a notebook's own cluster | |
| [console](console.md) | Drawing a ring of 500, whose rules read a phone number, reasons for flags, evidence, and files that we did not design for | |
| [truthful-console](truthful-console.md) | Marks that cannot undo a colleague's, a history that outlives gateways, the cluster's rate of arrivals, and whom an address names | |

### Access and budgets

| Entry | What it is about | Status |
|---|---|---|
| [access](access.md) | Revoking tokens, what the audit trail holds, browsers, and private files | |
| [budgets](budgets.md) | Keeping one client from harming the rest, and what a greedy reader still costs | |
| [running-out](running-out.md) | A gateway's memory, imports through many gateways, and full disks | |

### Scores and programs

| Entry | What it is about | Status |
|---|---|---|
| [scoring](scoring.md) | The fraud score against PageRank and Leiden, and where it fails | |
| [suspicion](suspicion.md) | A learned score: its quality against its cost, and where it fails | |
| [score-cost](score-cost.md) | Why the learned score was late, who it need not score, and the shapes of calls that cost it most | |
| [training](training.md) | A learned score that travels: its generator, learning from flags, real labels, and dense rings | Partly superseded by [learning-from-nothing](learning-from-nothing.md) |
| [learning-from-nothing](learning-from-nothing.md) | Fewer constraints, three rounds, a teacher that learns from flags alone, the review queue, and imported models | |
| [a-model-for-crowds](a-model-for-crowds.md) | A built-in model that knows lawful services, bridges between suspects, and why the fall at the 256th contact stays | |
| [when-training-does-not-help](when-training-does-not-help.md) | Keeping the built-in model unless held-out flags show a gain | |
| [judging-a-model-by-new-outcomes](judging-a-model-by-new-outcomes.md) | Judging a model only by outcomes that it has not seen | |
| [reasons](reasons.md) | Where a cluster keeps its model, how a learned score is explained, and sentences that can be counted | |
| [scoring-hubs](scoring-hubs.md) | A score that does not jump at 1,025 contacts, and the steps that remain | |
| [mass-callers](mass-callers.md) | Why a caller's alert ended at 544 victims, and the cap and the monotone constraints on what calling more can change | Partly superseded by [learning-from-nothing](learning-from-nothing.md) |
| [second-generator](second-generator.md) | Judging the score on frauds that its author never saw | |
| [forgetting](forgetting.md) | Dropping a recycled number's calls, activity and mark, and ignoring its late calls | |
| [call-fields](call-fields.md) | What is kept of durations, handsets and cells | |
| [one-handset](one-handset.md) | One handset is one | |
| [scoring-fields](scoring-fields.md) | The features of fields, the lists of handsets' users, and what both cost | |
| [fields-training](fields-training.md) | Five synthetic frauds and their honest look-alikes, the trees that learned them, and learning from a team's flags with fields | |
| [fields-under-load](fields-under-load.md) | Where memory and CPU go with call fields, under a stream and in a surge | |
| [common-neighbours](common-neighbours.md) | Counting the triangles at each edge pair in a byte, and remembering cleared numbers | |
| [converging](converging.md) | Programs that run until nothing changes, triangles at hubs, and both against differential dataflow's loops | |
| [testing-programs](testing-programs.md) | A plain run of any program, and a randomised test that shows its author a small failing history | |

### Measurements

| Entry | What it is about | Status |
|---|---|---|
| [the-drill](the-drill.md) | The whole drill on real machines, why it failed, and power cuts on five | |
| [a-tenth-of-the-drill](a-tenth-of-the-drill.md) | 40M subscribers in two replicas, fault by fault | |
| [drill](drill.md) | An hour through failures of every role: its commands, its rehearsals, and where the stalls went | |
| [many-machines](many-machines.md) | Placement against hash on hundreds of machines | |
| [where-the-time-goes](where-the-time-goes.md) | The full size on the core of lanes and the replicated log, phase by phase, against the limits | |
| [one-machine](one-machine.md) | Bottlenecks at 10M subscribers on one machine | |
| [peers](peers.md) | Label propagation against differential dataflow and a plain loop | |
| [speed-against-the-release](speed-against-the-release.md) | Every run against 0.1.0: fresher at the full rate, and slower at a thin one | |
| [cost-of-requests](cost-of-requests.md) | Where every role's CPU goes, shared votes, and why resting between appends lost | |
| [cost-of-checks](cost-of-checks.md) | What seals, the scrub, parity, and imports' copy and index cost a healthy cluster | |
| [cost-of-correctness](cost-of-correctness.md) | What the fixes to backups, imports, feeds, leaps and the control log cost | |
| [soak](soak.md) | A drift in freshness, two wrong guesses, and what `verify` costs a running cluster | |
| [workload](workload.md) | A call graph of any size from a seed | |

### Tests and audits

| Entry | What it is about | Status |
|---|---|---|
| [simulation](simulation.md) | The bugs that the simulator found, and the ones planted for it | |
| [verifying](verifying.md) | Checking a graph that no machine can recompute | |
| [fault-model](fault-model.md) | Attempts to refute that four bugs cannot be mended, and what became of each bug of release 0.1.0 | |
| [blind-spots](blind-spots.md) | Why two audits and 100,000 storms missed 35 defects, and what mending them broke | |
| [stricter-tests](stricter-tests.md) | All planted bugs in one build, new faults, and the tests that were made strict again | |
| [repairs-in-every-scenario](repairs-in-every-scenario.md) | What every scenario did with repairs on, and which planted bugs were caught | |
| [check-of-adapted-tests](check-of-adapted-tests.md) | Whether the tests that replaced the scripts and scenarios of 0.1.0 are as strict | |
| [audit-of-the-witnesses](audit-of-the-witnesses.md) | The independent check after witnesses came in, and three faults in the check itself | |
| [audit-of-terms-and-fencing](audit-of-terms-and-fencing.md) | The independent check after terms, fencing and call fields came in, and the tests that became weaker | |
| [audit-of-repairs](audit-of-repairs.md) | The independent check after repairs in place came in, and how strict each changed test is | |
| [admitted-limits](admitted-limits.md) | Which of the limits that the documents admitted were bugs, and what became of the tests that had been weakened | |
| [added-limits](added-limits.md) | The limits that the manual gained after 0.1.0 | |

### The code and the manual

| Entry | What it is about | Status |
|---|---|---|
| [structure](structure.md) | One owner for each piece of state, and the field's own words | |
| [crates-by-role](crates-by-role.md) | Why the engine is six crates, and how it was moved while others changed it | |
| [build-time](build-time.md) | Where the first build's CPU went, and what it costs to save more | |
| [ci-time](ci-time.md) | The time that CI takes | |
| [manual](manual.md) | Why the manual has no budget of words, and how its reference is generated | |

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
- Faults: [a check of every promise](runs/check-of-every-promise.md), [the audit of the log and refills](runs/audit-of-the-log.md), [every promise with its verdict](runs/verdicts.md), [the same at `5af65ebc`](runs/promises.md), [an earlier audit](runs/audit.md), [the checker and the soak](runs/checker.md), and the black-box test's [campaigns](runs/black-box.md) and [checks](runs/black-box-checks.md).

## Finer rules

These are pages of an earlier manual, which retold every branch of the code. They are kept as they stood, and much in them is superseded: [writes, time and budgets](finer-rules/writes.md), [workers](finer-rules/workers.md), [logs and stores](finer-rules/storage.md), [Kafka and feeds](finer-rules/kafka.md),
[placement](finer-rules/placement.md) and [the simulator's scenarios](finer-rules/simulator.md).
