# A check of every promise

A tester (a model) that wrote none of the product recorded clients while nodes failed under load, and judged the record against each promise.
The numbers are those of [the verdicts](verdicts.md) and [the audit of the log](audit-of-the-log.md). Ten are new, and are listed at the end. The audit is not in this repository, and shares no code with it.

**No run lost an acknowledged update, or gave a wrong score.** It found [five faults](#what-it-found). Three are mended. A stall is still open, and so is an alert that can be missed just after a gap. Of 259 promises, [94 were not checked](#not-checked).

## How it checks

Five coordinators, three gateways, the workers and three feeds each run as a process with its own network namespace and disk. One seed has three coordinators, and two keep the store in SeaweedFS.
Four writers retry through any gateway, and reuse ids. Readers query, export, screen calls and follow alerts. Files are imported, killed and imported again, calls come from Kafka, and a stored rule's alerts go to a webhook.
The judge works out the graph at every cutoff from what the writers sent, and compares every answer with one machine's. For `suspicion` that is every export and a sample of the single reads.

Each seed first goes through its share of the set scenes, and then through random faults that overlap. After each, writes and reads must resume on every gateway. Last, the logs are rebuilt from three disks, and a backup is restored.

These are new since the last audit:

- **Power cuts.** A library that is loaded into each coordinator notes how to undo every write that is not yet synced. A cut undoes or tears those, and clears the voter's note in memory. On five seeds the last acknowledged batches are then looked for on each disk. It does not take away a file whose name was not synced.
- **Slow disks and slow refills,** by the same library. So a frozen worker can wake while its replacement is still loading.
- **Two rules' alerts are compared with the recomputed matches** at every event. So the judge no longer misses a dropped alert of a rule.

**Can the judge fail?** It was told 32 lies about one record, one at a time, and caught 30. The other two were badly told: one removed a rule whose drop was in doubt, and one doubled a call that was not the feed's. Told properly, both were caught.

## The first eight seeds

This was a release build of `2ab75584`, on a busy machine. Each seed had about two minutes of faults.

| Seed | Replicas × workers | Voters | Window | Store | Faults | Updates | Answers compared | Outcome |
|---|---|--:|--:|---|--:|--:|--:|---|
| 1 | 2 × 3 | 5 | None | Folder | 17 | 94,542 | 32,076 | Broke 28 |
| 2 | 1 × 3 | 5 | 30 s | Folder | 17 | 104,427 | 39,563 | Held |
| 3 | 2 × 3 | 5 | 30 s | Folder | 18 | 106,169 | 33,958 | Held |
| 4 | 1 × 3 | 5 | None | S3 | 20 | 87,168 | 46,783 | Held |
| 5 | 2 × 4 | 5 | 3000 s | Folder | 11 | 92,617 | 30,004 | Held |
| 6 | 1 × 6 | 5 | 30 s | Folder | 12 | 182,366 | 66,538 | Broke 255 |
| 7 | 2 × 4 | 3 | 30 s | S3 | 28 | 170,870 | 60,745 | Broke 28 and 64 |
| 8 | 1 × 3 | 5 | 3000 s | Folder | 18 | 71,004 | 45,485 | Held |

Seed 4 was started twice, since the audit at first could not make its bucket. No fault had been caused by then.

## After the last fixes

This was a release build of `a71895bc`, with all eight seeds at once on 32 cores. It was run once. The seeds now also undo 12 files, forget 1,329 numbers, wake workers during refills, and replace a coordinator.

| Seed | Replicas × workers | Voters | Window | Store | Faults | Updates | Answers compared | Outcome |
|---|---|--:|--:|---|--:|--:|--:|---|
| 1 | 2 × 3 | 5 | None | Folder | 26 | 135,319 | 50,494 | Held |
| 2 | 1 × 3 | 5 | 30 s | Folder | 22 | 134,222 | 60,055 | Held |
| 3 | 2 × 3 | 5 | 30 s | Folder | 22 | 146,527 | 56,265 | Held |
| 4 | 1 × 3 | 5 | None | S3 | 22 | 92,893 | 50,814 | Broke 256 |
| 5 | 2 × 4 | 5 | 3000 s | Folder | 13 | 135,837 | 48,836 | Held |
| 6 | 1 × 6 | 5 | 30 s | Folder | 31 | 104,429 | 58,224 | Held |
| 7 | 2 × 4 | 3 | 30 s | S3 | 29 | 109,434 | 47,854 | Held |
| 8 | 1 × 3 | 5 | 3000 s | Folder | 20 | 119,100 | 65,186 | Held |

No seed happened to meet the stall, which is not mended. Writes paused for 0.13 to 0.28 s in the four timed losses and stops of the log's leader.

## What it found

| Promises | Fault | Now |
|---|---|---|
| 28, 64, 66 | While any earlier program was switched off, a rule on another program's column got 409, and its feed ended at every start. So one failed program silenced the others' alerts | Mended |
| 255 | After every voter had gone back to an old disk, a restarted gateway listed the old rules with a 200. Stored ones were missing, and dropped ones were back | Mended |
| 257 | An undo during the import of that file exited 0, but the importer put every row back, and reported twice as many | Mended |
| 29, 35, 237 | A coordinator that leads the logs and is cut off from the workers alone keeps its lead, and no follower relays. Supersteps stood still for all 160 s of such a cut, while writes were taken. A set scene shows it on `2ab75584` too, where restarting that coordinator ends the stall | **Open** |
| 256 | A number began to match a stored rule within a gap, and still did for several supersteps after it. It had ceased to when the feed caught up, 0.2 s later, and so got no alert for that match. The manual had said that only a match solely within a gap is missed, and now says this too | **Open** |

## The promises, by group

"Held" speaks only of what was tried. The graphs had a few thousand subscribers, and the writers sent about a thousand updates a second at most.

| Group | Promises | How it was checked | Verdict |
|---|---|---|---|
| Saved data | 1 to 8, 133, 134, 236, 252 | Every export against what was sent. Each batch flags a number of its own. Copies were counted after power cuts | Held |
| Exact results | 10 to 15, 65, 99 to 103, 111 to 115, 119, 131, 138 to 141, 197, 198, 249 | Ten programs, marks and SQL were recomputed. `verify` ran during the faults | Held |
| Ownership | 17, 18, 157 | Each superstep has one map of owners, with every vertex once. The cut is below that by hash | Held |
| Reads | 19 to 24, 75, 92, 218, 250, 251 | Reads and screenings with each kind of floor, pins through faults, and proofs of writes | Held |
| Faults | 26 to 30, 32 to 37, 39, 40, 42, 94, 165 | Kills, pauses, cuts, lost zones, wrong clocks, full disks, a stale store, and S3 down | Held, but for the feed in 28 and the stall in 29 and 35 |
| The log | 168, 237 to 243, 93, 170 | Old, empty, damaged, hung and full disks, singly, in pairs and after power cuts. Most disks lost, all gone back, and a new address | Held, but for the stall in 237 |
| Refills and resizing | 97, 98, 147 to 152, 154, 244 to 246, 258 | The epoch and the owners before and after a loss, also with the store down | Held |
| The window | 41, 254 | Windows of 30 s with late calls, and of 3,000 s that refuse them | Held |
| Imports | 44, 45, 253, 257 | Each row is an edge of its own. Files are killed, grown, edited, undone and replaced | Held, but for the third fault |
| Forgetting | 259 | [See below](#the-newest-parts) | Held |
| Feeds, rules and alerts | 46 to 50, 105, 122, 125, 194, 255, 256 | Both topics and the webhook against the recomputed crossings | Held, but for the second and the fifth fault |
| Backups and the past | 51, 77, 78, 106, 107, 128 to 130, 176 | A backup taken during faults is restored, and compared again after all is sent anew | Held |
| Access and errors | 58, 59, 61 to 64, 88, 225 | An intruder's requests, the audit files, and the nodes' output | Held, but for the 409 in 64 |
| Programs and models | 66, 71, 182, 184 | Switching off, a shadow, and changes of model, with losses meanwhile | Held, but for the first fault |
| Bounds and forms | 81, 82, 87, 104, 116 to 118, 120, 123, 135 to 137, 145, 179, 191, 199 to 201, 205, 217, 220, 223, 224, 232 | 37 probes of a calm cluster, with one to five cases each. Four were changed for the new rules on dates, spans and rules | Held |
| Upgrades | 109, 248 | Three releases' folders, Kafka logs and backups were opened. No conversion was interrupted | Held |
| Memory, hostile clients and others | 16, 25, 43, 52, 53, 55 to 57, 60 | Only by the scripts below | Held where a scene could be set |

### The newest parts

These ran on development builds of each change, before it was merged. The audit has since been taught all four.

| Part | What was tried | Outcome |
|---|---|---|
| Undo | 24 undos and replacements were compared with a second cluster that never had the file. Files shared edges with streams and moved the window, and nodes were killed during the replay. 13 more ran under the audit's faults, and a script tried the refusals | Only the third fault |
| Waking during a refill | 13 rounds with slow loading, in which a worker went on with its share ten times | Held |
| `forget` | 238 forgets, whole or before a time, with late calls, through refills, power cuts, a rebuild and a restore. The rule for a step's boundary was read from the source | Held |
| The model of version 5 | Recomputed from its definition alone, through a kill and two changes of model | Held |

Three whole seeds then ran on a release build of `412ef9d6`. Seeds 1 and 6 held. Seed 8 met the stall, and was stopped before its rebuild and restore. Its answers were right.
The judge at first also called an alert late there, since it wrongly held a catch-up to the superstep of its match. A catch-up now counts from the end of its gap.

### Scripts of earlier bugs

These ran once, on `2ab75584`. Scripts that need Kafka as a log, or witnesses, were left out.

| Scripts | Run | Held | Could not set their scene | Failed |
|---|--:|--:|--:|--:|
| The last release's open bugs | 26 | 26 | 0 | 0 |
| Those of `f19da5bc` | 81 | 60 | 12 | 9 |
| Older ones | 127 | 95 | 32 | 0 |

Three of the nine expect the old `avg`, or import calls that are now refused as too old. Six expect the guard against leaps, which is gone, and were run with `take_old_calls` and no `--until`.
**In that setting a stray date still ended a replay.** Four of them were run again under the defaults, where their old calls are refused. `b456ccea` refuses only rows that follow a gap of a whole window, so the two scripts with files that were run again on `412ef9d6` still failed. It is a known issue.
The 44 without a scene, one of which ran out of time, were not adapted and show nothing.

## Not checked

| Subject | Promises |
|---|---|
| Their mechanism is gone: Kafka as a log, witnesses, the local log and leaps | 31, 91, 95, 96, 142 to 144, 160 to 164, 166, 167, 172, 173 |
| What trimming and collection delete, though two seeds trim | 9, 79 |
| Halts, foreign logs and cold copies | 38, 76, 169, 171, 174, 177, 235 |
| Replicas that differ, faulty memory, and slow links | 70, 74, 155, 158, 159, 175 |
| Pushing back, memory limits and budgets | 54, 73, 85, 86, 121, 132, 153, 221, 222, 234 |
| Clocks in doubt | 146 |
| Rolling upgrades, and old programs and models | 72, 108, 178, 180, 181, 183, 185, 186 |
| Forms of files and topics, and the finer rules of imports and feeds | 80, 83, 84, 124, 126, 187 to 190, 192, 193, 195, 196 |
| Training, evidence and the test kit | 67 to 69, 127, 202 to 204 |
| The clients, the console, the guides and monitoring | 89, 110, 206 to 216, 219, 226 to 229, 233 |
| Speed, placement's quality and scale | 90, 156, 230, 231, 247 |

Nor were Avro and Protobuf, DuckDB, the wheel, or screenings of `suspicion` from memory, since `fraud` is always the first program here. No run had a memory limit, or lasted over four minutes.

## The new promises

| | Promise |
|---|---|
| 250 | A screening gives exactly the score of the superstep that it names, or 0, and never goes back. |
| 251 | Screenings go on while a worker fails. |
| 252 | An acknowledgement's count of `repeats` is exact, on any gateway. |
| 253 | A write into a file's span gets 409. A file at streamed times is refused, and so is an edited one. |
| 254 | A call that is dated after the window's end, or has left the window, gets 422. |
| 255 | A stored rule is kept, also through a restore, and a dropped one is gone. |
| 256 | A stored rule's alerts reach a webhook at least once and in order. One opens for every match, and closes only for a stated reason. |
| 257 | After an undo or a replacement, results are those of a cluster that never had the file, and all other writes are kept. |
| 258 | A worker that wakes while it is being replaced goes on, with exact results. |
| 259 | A forgotten number loses its calls in both directions, its activity and its mark, and its late calls are ignored. |
