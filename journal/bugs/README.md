# Bugs

One file for each bug, or for several with one cause: how it showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
A name such as `stray_quote_drops_rows` is that of the script which first showed the bug. The scripts of those that are still open are in [testing/open-bugs](../../testing/open-bugs/README.md).

[The known issues](../../README.md#known-issues) are the one list of what is open.

- [Alerts](#alerts)
- [Backups, restores and rebuilds](#backups-restores-and-rebuilds)
- [Checkpoints and the store](#checkpoints-and-the-store)
- [Dates and clocks](#dates-and-clocks)
- [Feeds from Kafka](#feeds-from-kafka)
- [Files and imports](#files-and-imports)
- [Python and the console](#python-and-the-console)
- [Reads, SQL, snapshots and cases](#reads-sql-snapshots-and-cases)
- [Scores and programs](#scores-and-programs)
- [Security, the audit file and budgets](#security-the-audit-file-and-budgets)
- [Tests and benchmarks](#tests-and-benchmarks)
- [The log](#the-log)
- [The log, when it was on Kafka or had witnesses](#the-log-when-it-was-on-kafka-or-had-witnesses)
- [Workers, coordinators and replicas](#workers-coordinators-and-replicas)
- [Writes and their ids](#writes-and-their-ids)

## Alerts

- [A feed of alerts that had lost its place started at the present without a gap](alert-feed-forgets-its-place.md)
- [A feed of alerts never got past an event that took over 15 seconds to arrive](alert-feed-stuck-on-a-long-event.md)
- [Feeds of alerts were counted neither while they waited nor while they were unread](alert-feeds-escape-their-budgets.md)
- [Alerts watched the fraud score while reads served the learned one](alerts-pass-over-the-learned-score.md)
- [Alerts stayed open among idle replicas, and a restarted feed told a needless gap](alerts-stay-open-among-idle-replicas.md)
- [After a restore, a feed of alerts sent nothing, and later went on with no gap](alerts-stop-after-a-restore.md)
- [A rule on two programs got a second gap after a repair](second-gap-after-a-repair.md)
- [With two replicas, a crossing that a read showed is neither told nor in a gap](brief-crossing-is-not-told.md)
- [A rule that was changed under its name went on with no gap](changed-rule-goes-on-without-a-gap.md)
- [A program's column could hide a field of its alerts](column-hides-an-alerts-field.md)
- [A gateway that was cut off from the control log missed alerts after a change of replicas](cut-off-gateway-misses-alerts.md)
- [A gateway that was cut off with its replica stayed ready](cut-off-zone-silences-alerts.md)
- [A feed passed on a wrong replica's crossings, and had no gap when that was found out](false-crossing-has-no-gap.md)
- [A feed of alerts said `delayed` while results were up to date](feed-says-delayed-when-up-to-date.md)
- [One reader's long rule holds up everyone's alerts](long-rule-holds-up-all-alerts.md)
- [With replicas, a repeated alert had another superstep](repeated-alert-has-another-superstep.md)
- [A changed threshold left its open alerts behind](changed-threshold-orphans-alerts.md)
- [A daily file passed rules on `recent` without a warning](daily-file-passes-rules-unseen.md)
- [A second burst got no alert after a feed's downtime](downtime-hides-an-until.md)
- [A feed read its rule in three ways](feed-reads-a-rule-in-three-ways.md)
- [A change of a rule that arrived late undid a later one](late-change-of-a-rule-undoes-a-later-one.md)
- [An old mark closed a new alert, and a new flag closed none](marks-of-unknown-age.md)
- [A match that outlasted a gap got no alert](match-that-outlasts-a-gap.md)
- [After an outage no alert closed for ten times as long](outage-stops-reviews.md)
- [After a restore, a match had neither a flag nor an alert](restore-leaves-a-match-without-an-alert.md)
- [A rule that could never hold was stored](rule-that-can-never-hold.md)
- [A caller closed its own alert by sending texts](texts-at-a-cap-close-an-alert.md)
- [`threshold` counted an open alert again at each rise](threshold-counts-open-alerts-again.md)
- [An undo during a feed's downtime closed the wrong alerts](undo-in-a-feeds-downtime.md)
- [A webhook's `Retry-After` was ignored](webhook-ignores-retry-after.md)

## Backups, restores and rebuilds

- [A backup dropped `trim_after = "1h"`](backup-drops-a-given-trim-after.md)
- [A cluster that had halted because its logs went back gave a backup without the lost updates](backup-of-a-halted-cluster-lacks-acknowledged-updates.md)
- [A backup of an update log that had lost its end exited 0](backup-of-a-shortened-log-exits-0.md)
- [The backup of an empty cluster replaced a good one](backup-replaces-a-better-one.md)
- [A gateway with a copy of the logs gave a backup that ended at the copy](backup-through-a-cut-off-gateway-is-stale.md)
- [Backups left out cases and snapshots](backups-leave-out-cases-and-snapshots.md)
- [With replicas, numbers went back on a return to a cold copy](cold-copy-takes-supersteps-back.md)
- [A backup through a gateway that was cut off with the log's leader lacked acknowledged writes](cut-off-gateway-gives-a-backup-without-acknowledged-writes.md)
- [A cluster whose replicas differed could be neither backed up nor rebuilt](disputed-cluster-gives-no-backup.md)
- [A gateway that was left running across a restore went on acknowledging writes into the old logs](gateway-left-running-across-a-restore.md)
- [The old logs could acknowledge writes just after a rebuild](old-logs-acknowledge-just-after-a-rebuild.md)
- [The nightly backup was refused for ever after a rebuild](overwrite-is-refused-after-a-rebuild.md)
- [The nightly backup preferred its damaged case to the mended one](overwrite-prefers-a-damaged-case.md)
- [An overwritten backup preferred a snapshot with a damaged `min_score`](overwrite-prefers-a-damaged-snapshot.md)
- [After a return to a cold copy, a nightly backup deleted the last copy of later updates](overwrite-replaces-a-backup-of-another-history.md)
- [The nightly backup replaced a sound case with a damaged one](overwrite-replaces-a-sound-case.md)
- [`backup --overwrite` refused for good once all of the old backup's snapshots had been deleted](pruned-snapshots-stop-nightly-backups.md)
- [Rebuilt logs could not be rebuilt again before their first epoch](rebuild-before-the-first-epoch-fails.md)
- [A rebuild dropped a change of programs that was waiting for its promotion](rebuild-forgets-waiting-programs.md)
- [A rebuild does not try the other replica's checkpoint](rebuild-ignores-the-other-replicas-checkpoint.md)
- [A rebuild on nearly full disks gives a cluster that refuses writes](rebuild-leaves-no-room-for-writes.md)
- [The rebuild of a folder that had been moved used an empty store at the old path](rebuild-of-a-moved-folder-uses-the-old-path.md)
- [A rebuild that was refused had already stopped the cluster](refused-rebuild-stops-the-cluster.md)
- [Logs that a rebuild had replaced could acknowledge writes again](replaced-logs-acknowledge-again.md)
- [A restore forgets a write that was given up](restore-forgets-a-lost-write.md)
- [A restore reported success when it had restored nothing, or only part](restore-into-a-running-cluster.md)
- [A restore read a search's source by the region again](restore-reads-a-searchs-source-anew.md)
- [A restore took the older of two backups after a return to an earlier release](restore-takes-an-older-backup-after-going-back.md)
- [After a restore, superstep numbers went back](restore-takes-the-superstep-back.md)
- [A restore turned repairs back on](restore-turns-repairs-back-on.md)
- [A restored cluster took no write while its store was down](restored-cluster-waits-for-its-store.md)
- [After a second rebuild, a coordinator that had been away undid newer settings](second-rebuild-undoes-settings.md)
- [For twelve days after a restore, superstep numbers could go back](supersteps-go-back-after-a-restore.md)
- [A frozen endpoint's late put brought an old manifest back, and no backup was left](thawed-endpoint-ruins-the-backup.md)
- [A restored folder never started again if `up --restore` was repeated after a rebuild](up-as-before-after-a-rebuild-never-starts-again.md)
- [After a rebuild, `up` forgot its window](up-forgets-its-window-after-a-rebuild.md)
- [`up --log kafka` still refused to start after a rebuild](up-refuses-to-start-after-a-rebuild.md)
- [`backup --overwrite` deleted the last copy of an index](overwrite-drops-the-only-indexes.md)
- [A rebuild passed over the only whole copy](rebuild-passes-over-the-only-whole-voter.md)
- [A repeated restore brought back rules that had been dropped or replaced](repeated-restore-brings-back-dropped-rules.md)
- [A restore on several machines served another model](restore-changes-the-model.md)
- [Trimmed logs that went back could not be rebuilt, and a rebuild forgot what it had lost](trimmed-logs-that-went-back-cannot-be-rebuilt.md)

## Checkpoints and the store

- [A store that changed in the middle of a search could confirm an object that the cluster's store lacks](a-search-mixes-two-stores.md)
- [A replica went on adding deltas to a base that the store had lost](adopted-store-leaves-a-replica-without-a-base.md)
- [A store of the advised size filled under a steady stream](advised-store-fills.md)
- [A cluster that was given another's store deleted that one's checkpoints](another-cluster-deletes-checkpoints.md)
- [A replica that borrowed checkpoints lost its own](borrowing-deletes-the-last-whole-checkpoints.md)
- [A coordinator without its store said that it was ready](coordinator-is-ready-without-the-store.md)
- [An active coordinator without the store stopped all collection](coordinator-without-the-store-stops-collection.md)
- [Witnesses' records and old checkpoints went before a newer checkpoint was seen whole](copies-go-before-a-checkpoint-is-seen-whole.md)
- [In the local log, damage to a record that nobody needed halted every recovery](damage-behind-a-checkpoint.md)
- [One frozen endpoint of the store got a worker left out](frozen-endpoint-fails-the-stores-check.md)
- [A killed worker left its drafts in a folder store for good](killed-worker-leaves-drafts-in-the-store.md)
- [A log that lost its last moment while the store was out went unnoticed](last-moment-lost-while-the-store-is-out.md)
- [The log was trimmed into a store that lacked parts of every base](log-is-trimmed-into-a-partial-checkpoint.md)
- [A checkpoint's object that was put again vouched for a store that had been replaced](object-put-again-vouches-for-a-replaced-store.md)
- [One bad answer of the store halted the cluster, with advice to throw safe rows away](one-bad-answer-of-the-store.md)
- [One machine with a copy of the store outvoted all the others](one-machine-outvotes-the-store.md)
- [The metrics hid that one replica's checkpoints were refused](one-replicas-refused-checkpoints-are-hidden.md)
- [With the log trimmed, a recovery waited for ever for one object](recovery-waits-for-one-object.md)
- [With a trimmed log, a recovery waits for all of an outage of the store](recovery-waits-for-the-store.md)
- [While the store was down, a repaired worker was not taken back](repaired-worker-stays-out-without-the-store.md)
- [Witnesses made room behind a single checkpoint, whose damage then failed a rebuild](room-is-made-behind-one-checkpoint.md)
- [A slow first endpoint stopped all checkpoints](slow-endpoint-stops-all-checkpoints.md)
- [Transfers that shared a slow link were thrown away before they ended, for ever](slow-transfers-thrown-away.md)
- [A store that froze for one machine cost its replica a reload](store-fault-evicts-a-sound-worker.md)
- [What is trimmed while a copy of the store is in use is only in that copy](store-goes-back-after-a-trim.md)
- [A frozen machine that served part of the store got sound workers evicted](store-trouble-evicts-sound-workers.md)
- [Setting `trim_after` on a running cluster trimmed nothing](trim-after-does-not-hold-at-once.md)
- [A trim of Kafka's log gave up after two seconds](trim-gives-up-in-haste.md)
- [A trim that overtakes `verify` makes it call an import missing](trim-overtakes-verify.md)
- [Once `trim_after` was taken out of the settings, a trimmed log counted as whole](trimmed-log-counts-as-whole.md)
- [Two frozen endpoints kept a restarted worker out](two-frozen-endpoints-keep-workers-out.md)
- [Of two machines, one with a copy of the store is not left out](two-machines-differ-on-the-store.md)
- [A worker whose folder was the store's deleted checkpoints as its own stale cache](worker-folder-is-the-store.md)

## Dates and clocks

- [A gateway that started beside one machine with a wrong clock believed it](clock-is-wrong-at-the-start.md)
- [A first batch was not told that a call waited](first-batch-hides-a-waiting-call.md)
- [A new cluster believed the clock of its first machine](first-machine-is-taken-for-the-only-one.md)
- [The graph from before a leap was dropped at once](graph-before-a-leap-is-dropped-at-once.md)
- [An import's leap kept no old graph](import-keeps-no-graph-from-before-its-leap.md)
- [An import took scattered wrong dates](import-takes-scattered-wrong-dates.md)
- [Calls that had already left the window were acknowledged without a word](late-calls-are-dropped-without-a-word.md)
- [A leap of stream time kept the log from being trimmed for a window](leap-stops-trimming.md)
- [One wrong clock on a new cluster's first machine stopped inserts after the others had come](lone-machines-note-stops-inserts.md)
- [A long replay stalled after an upgrade](long-replay-stalls-after-an-upgrade.md)
- [Several machines that started with one wrong time emptied a windowed graph](machines-agree-on-a-wrong-time.md)
- [Half of the edges ending at once could cost an epoch](mass-expiry-costs-an-epoch.md)
- [A witness on a new disk lacked the records from before a leap](new-witness-lacks-the-records-before-a-leap.md)
- [One live call ended a replay of history](one-call-ends-a-replay.md)
- [One gateway's clock misdated marks](one-gateways-clock-misdates-marks.md)
- [One imported row ended most of the graph](one-imported-row-ends-most-of-the-graph.md)
- [One machine's wrong clock emptied a windowed graph](one-machines-clock-empties-graph.md)
- [With workers on two machines, a clock that is behind can stop inserts](one-of-two-clocks-stops-inserts.md)
- [One wrong date after an upgrade ended most of the graph](one-wrong-date-after-an-upgrade.md)
- [One wrong date ended most of a graph that two earlier builds had written](one-wrong-date-after-two-upgrades.md)
- [One wrong date emptied `run --window`](one-wrong-date-empties-run.md)
- [A rebuild silently ended the way back from a leap of stream time](rebuild-drops-the-graph-from-before-a-leap.md)
- [A rebuild drops the way back from a second leap](rebuild-drops-the-way-back-from-a-second-leap.md)
- [`recent` lost its bound on early calls after a restart or a promotion](recent-loses-its-guard-against-fast-clocks.md)
- [A chunk's repeated row moved stream time](repeated-row-moves-stream-time.md)
- [Scattered wrong dates emptied the graph](scattered-wrong-dates-empty-the-graph.md)
- [Setting the clock of a cluster on one machine emptied its graph](shared-clock-empties-graph.md)
- [A steady replay stalled after an upgrade](steady-replay-stalls-after-an-upgrade.md)
- [A trial call made a whole replay count for nothing](trial-call-voids-a-replay.md)
- [One row of today shut a history out for good](one-row-shuts-history-out.md)
- [Punctual calls were too late for rules after an undo](punctual-calls-too-late-after-an-undo.md)
- [One wrongly dated call ended a replay](stray-call-ends-a-replay.md)
- [An undone file left a replay without its guard](undone-file-ended-the-guard-of-a-replay.md)

## Feeds from Kafka

- [Accepting deleted records before a partition's first voided their letters](accepted-loss-before-the-first-record-voids-letters.md)
- [The remedy for a lost end counted every other partition twice](advice-after-a-lost-end-doubles-calls.md)
- [Another token could use up a feed's ids before it started](another-token-uses-a-feeds-ids.md)
- [A feed passed over calls that compaction had removed](compaction-removes-calls-unnoticed.md)
- [A feed that was cut off from one broker said that it was ready](cut-off-feed-says-it-is-ready.md)
- [A call counted once from its topic and again from its dead letter](dead-letter-counts-twice.md)
- [A trial's dead letters brought back history that production had skipped](dead-letters-bring-back-skipped-history.md)
- [A feed whose topic was deleted as it asked for the policy blamed a missing right](deleted-topic-is-blamed-on-a-right.md)
- [A writer that called itself a feed could stop another token's writes](false-feed-shuts-out-a-writer.md)
- [A feed stalled for minutes while it looked through its dead letters](feed-stalls-while-it-stands-aside.md)
- [A feed and an import could miss each other's calls](feed-and-import-miss-each-other.md)
- [A feed never read the calls of a skipped position again](feed-does-not-read-skipped-calls-again.md)
- [With `--same-calls`, a feed left out every call that equalled a row](feed-drops-a-second-equal-call.md)
- [A feed that started while Kafka was down exited](feed-exits-while-kafka-is-down.md)
- [A feed only logged a dead letter that Kafka refused, and records that Kafka had deleted](feed-goes-on-past-lost-records.md)
- [A feed whose name ended like a partition used up another feed's ids](feed-named-like-a-partition.md)
- [Under ACLs, a feed needed a group that nothing named](feed-needs-a-second-group.md)
- [A feed took an index that it could not use for an empty one](feed-passes-over-an-unusable-index.md)
- [A feed booked a foreign caller's calls to a domestic subscriber](feed-reads-foreign-callers-as-national.md)
- [A feed told old alerts again while the cluster went down to one replica](feed-repeats-alerts-as-replicas-are-dropped.md)
- [After a return to a cold copy, a running feed marked lost calls as read](feed-skips-calls-after-a-cold-copy.md)
- [A feed that had resumed in a lull passed over new calls at reused offsets](feed-skips-records-at-reused-offsets.md)
- [A feed stalled while unrelated files were imported](feed-stalls-beside-imports.md)
- [A feed with `--metrics` could abort as it stopped](feed-with-metrics-aborts-as-it-stops.md)
- [`--give-up-after` failed on a topic of many partitions](giving-up-fails-with-many-partitions.md)
- [A feed's memory has no hard limit](one-batch-fills-a-feed.md)
- [One record ended a feed at every start](one-record-stops-a-feed.md)
- [A feed took an open transaction for a lost end](open-transaction-passes-for-a-lost-end.md)
- [A few kilobytes of compressed records could take all a feed's memory](packed-batches-fill-a-feed.md)
- [A recovered letter counted twice if a new source could read its record](recovered-letter-counts-twice-under-a-new-source.md)
- [Dead letters counted twice after a restore, or not at all after a wrong recovery](recovery-of-letters-out-of-step.md)
- [A feed skipped calls in a partition that had lost its end and grown again](regrown-partition-loses-calls.md)
- [A running feed applied calls of a topic that was made anew, and its own advice then applied them again](remade-topic-counts-calls-twice.md)
- [Calls in a topic that was made anew were dropped as repeats](remade-topic-drops-calls.md)
- [A leader that was cut off and replaced made a sound feed stop, and ask for a new source](replaced-leader-stops-a-feed.md)
- [A restarted feed gave up its dead letters far below its limit](restart-gives-up-dead-letters-early.md)
- [After a restore, a feed read the history that it had been told to skip](restore-makes-a-feed-read-skipped-history.md)
- [A broker that had not heard of a remade topic let a feed apply its calls under the old source](stale-broker-hides-a-remade-topic.md)
- [A feed into a second cluster took half of the first one's calls](two-clusters-split-a-topic.md)
- [Two feeds of one topic applied each other's dead letters](two-mappings-of-a-topic-count-twice.md)
- [Two topics could both be bound to one source](two-topics-share-one-source.md)
- [A feed passed over calls that compaction had removed, once the policy was set back](undone-compaction-hides-lost-calls.md)
- [A feed that might not read its topic's settings still passed over calls that compaction had removed](withheld-policy-hides-compaction.md)
- [A write that was on its way as a topic's first feed started could take its ids](write-on-its-way-takes-a-new-feeds-ids.md)
- [A writer with a feed's token, or with none, could use up the feed's ids](writer-with-a-feeds-token-closes-its-ids.md)
- [A feed misread records of several lines, new headers, and times under other names](feed-misreads-lines-headers-and-times.md)
- [A feed took a null for a value, and a missed call for a renaming](null-passes-for-a-value.md)
- [A feed read records by another schema, hashed undecoded bytes, and refused sound schemas](schemas-are-misread-or-refused.md)
- [`--where` dropped calls for good](where-drops-calls-for-good.md)

## Files and imports

- [The advised zone doubled a Parquet export that had grown](advised-zone-doubles-a-grown-parquet.md)
- [A blank IMEI was a shared handset over HTTP](blank-imei-is-a-shared-handset.md)
- [A list of flags with a byte-order mark and no header lost its first number](byte-order-mark-loses-a-flag.md)
- [A chunk from no file cast doubt on all earlier times](chunk-from-no-file-casts-doubt-on-all-times.md)
- [A gateway and a coordinator on one copy of the store acknowledged a chunk while the workers were away](chunk-saved-on-a-coordinators-word.md)
- [Two leads about the log's copies of chunks were no bugs](chunks-in-the-log-two-leads.md)
- [A row that was commented out was imported](commented-row-is-imported.md)
- [One corrected number stopped a growing file](corrected-number-stops-a-growing-file.md)
- [Last month's ids dropped this month's calls](counter-of-a-long-file-drops-the-next.md)
- [A Delta table's removed files were imported](delta-table-counts-removed-rows.md)
- [A file with another first row was counted a second time](edited-file-counts-twice.md)
- [A full cluster with an empty graph refused imports and flags for good](empty-graph-refuses-an-import.md)
- [A writer that declares a false file keeps other imports out, and can fill the store](false-file-keeps-imports-out.md)
- [A file of release 0.1.0 counted twice with `--anyway`](file-of-the-first-release-counts-twice.md)
- [`--if-ambiguous national` flagged the foreign number](flag-ignores-if-ambiguous.md)
- [A grown file was taken for an earlier release's](grown-file-is-taken-for-an-earlier-releases.md)
- [A half-written last line was imported as a call](half-written-line-is-imported.md)
- [After a skip, an import exited 0 without the lost rows](import-after-a-skip-exits-0-without-the-rows.md)
- [After a skip, a file that had left rows out could not be imported again](import-after-a-skip-is-refused-for-ever.md)
- [After a skip, an import exited 0 without lost rows whose ids were closed](import-after-a-skip-lacks-rows-under-closed-ids.md)
- [An import beside a stream waits for a failed audit file](import-beside-a-stream-needs-the-audit-file.md)
- [One call without an id excused two records with ids](import-by-id-drops-a-second-call.md)
- [`import` failed while the audit file's disk was full](import-fails-on-a-full-audit-disk.md)
- [An import could be left to a store that was not trusted with the only copy](import-is-left-to-an-untrusted-store.md)
- [A bulk import that was acknowledged into a copy of the store was missing when the original was back](import-lost-with-a-copy-of-the-store.md)
- [An import was acknowledged into an unmounted share, and lost when the share came back](import-lost-with-an-unmounted-store.md)
- [An import beside a stream stopped at its own edges](import-stops-at-its-own-edges.md)
- [A bulk import waited for the store, though the log had a copy](import-waits-for-the-store.md)
- [A row that was imported and also fed or sent counted twice](imported-row-is-also-streamed.md)
- [An import was taken whatever the memory limit](imports-pass-the-memory-limit.md)
- [The index of imported calls outlasted the window](index-outlasts-the-window.md)
- [The index of an imported file is kept after its calls have left the window](indexes-outlast-the-window.md)
- [Calls under a second header were imported backwards](joined-files-swap-caller-and-callee.md)
- [A phone number with an escape was refused](json-escape-in-a-number-is-refused.md)
- [A misspelt member of JSON lost its field for good](json-field-is-dropped-for-good.md)
- [A JSON object was hashed as a handset](json-object-becomes-a-handset.md)
- [A mended first row doubled its file after an upgrade](mended-first-row-doubles-a-file-after-an-upgrade.md)
- [Mexico's old prefix changed numbers of other regions](mexican-prefix-doubles-a-file-after-an-upgrade.md)
- [`NULL` became a handset that strangers shared](null-is-a-shared-handset.md)
- [One long call hid grouped durations](one-long-call-hides-grouped-durations.md)
- [Ordinary files were refused or misread](ordinary-files-are-refused.md)
- [A Parquet copy with UUIDs counted twice](parquet-copy-with-uuids-counts-twice.md)
- [A data frame's durations all became 65,535 seconds](parquet-durations-become-18-hours.md)
- [A trickling import kept a replica in its preview for minutes](preview-outlasts-its-hold.md)
- [Each recovery waited again for an importer that had died](recovery-waits-again-for-a-dead-importer.md)
- [A chunk that the store refused to keep was copied into the log at every attempt](refused-chunk-fills-the-log.md)
- [After a reindex, a second equal call was left out](reindex-makes-import-drop-a-call.md)
- [A field that a record had twice was read by guessing](repeated-field-is-guessed.md)
- [Repeating an import with `--anyway` doubled the file](repeated-import-anyway-doubles-a-file.md)
- [A repeated import took the row that it had rejected](repeated-import-takes-the-row-it-rejected.md)
- [Rows that were never applied held results back, and steered a first import](repeats-count-as-an-import.md)
- [Cells that Parquet had as floats were merged](rounded-cells-in-parquet-are-merged.md)
- [Ids that were rounded or null made an import drop calls](rounded-ids-drop-calls.md)
- [Calls above the first header were taken for titles](rows-above-a-header-are-dropped.md)
- [Rows from the middle of an imported file count twice if another has them too](rows-from-the-middle-count-twice.md)
- [`run` counted a copied file twice](run-counts-a-copied-file-twice.md)
- [`run` dropped a list of edges that another began with](run-drops-a-file-without-times.md)
- [Different calls with one id and one time passed for corrections](shared-id-and-time-pass-for-a-correction.md)
- [A shifted first row admitted all shifted rows](shifted-first-row-admits-shifted-rows.md)
- [A folder of small files cost a gateway the square of their number](small-files-import-slowly.md)
- [A small overlap between two imported files counts twice](small-overlap-counts-twice.md)
- [A source that was named like a file's hid its calls from imports](source-named-like-a-file-hides-its-calls.md)
- [One stray quotation mark dropped the rest of a file](stray-quote-drops-rows.md)
- [A title with a number refused its file](title-with-a-number-refuses-a-file.md)
- [Two importers at once missed an overlap between a large file and a small one](two-importers-miss-an-overlap.md)
- [A second switch's calls passed for corrections](two-switches-ids-drop-calls-of-one-date.md)
- [Two versions of a file that were imported at the same moment counted twice](two-versions-of-a-file-count-twice.md)
- [A first import that cannot be placed is acknowledged, and may not fit](unplaceable-import-does-not-fit.md)
- [In SQL, a number with a plus and no quotes was not read as routes read it](unquoted-plus-names-another-number.md)
- [Calls were skipped for a half-imported file](calls-skipped-for-a-half-imported-file.md)
- [Times without seconds ended a span early](coarse-times-end-a-span-early.md)
- [A date in its own column was misread without its leading zero](date-column-loses-its-zero.md)
- [A Delta table's renamed columns were misread, and a frame's calls were dated now](delta-columns-and-unnamed-times.md)
- [An export came back with a stranger's number](export-comes-back-as-a-stranger.md)
- [Rows that an undo had lost passed for imported](lost-rows-pass-for-imported.md)
- [Overlaps counted twice after a wrong date](overlaps-count-twice-after-a-wrong-date.md)
- [A name with quotation marks was another cell in CSV](quoted-cell-is-another-cell.md)
- [A replacement that was run again deleted a newer file](repeated-replace-deletes-a-newer-file.md)
- [A replacement with other options did nothing](replace-keeps-calls-that-counted-twice.md)
- [A replacement took the file of another folder](replace-takes-the-file-of-another-folder.md)
- [A replacement left neither file](replacement-leaves-neither-file.md)
- [Replacing an appended file deleted the day before](replacing-an-appended-file-deletes-the-day-before.md)
- [One changed field in a thousand went unnoticed](same-calls-misses-a-changed-field.md)
- [Giving an undo up dropped acknowledged calls](skip-of-an-undo-drops-acknowledged-calls.md)
- [A row that was left out widened its file's span](stray-row-widens-a-span.md)

## Python and the console

- [The console found the wrong subscriber, and its alerts could mislead](console-misleads.md)
- [What got in an analyst's way in the console](console-gets-in-the-way.md)
- [Nine false statements of the console](console-says-what-is-false.md)
- [Seventeen ways in which the console misled](console-says-what-is-not-so.md)
- [A Python client that was used before a fork lost writes and mixed answers](forked-python-client-shares-its-connections.md)
- [Python could not flag an id that looks like a national mobile](python-cannot-flag-a-forged-caller.md)
- [Python's `write_calls` capped durations in milliseconds](python-caps-durations-in-milliseconds.md)
- [Python said that a batch was not saved, though it applied](python-denies-a-write-that-applied.md)
- [`write_calls` dropped a time that was the frame's index](python-drops-an-indexed-time.md)
- [The Python client said that nothing was applied when 20,000 calls were](python-error-hides-what-was-written.md)
- [The Python client sent other numbers than were in the frame](python-frames-are-misread.md)
- [The Python client never got the answer to a query of over 15 s](python-gives-up-a-long-query.md)
- [`tidewater.tables` raised for several lists in answers](python-tables-refuse-lists.md)
- [Writes took German mobiles that had lost their zero](python-takes-mobiles-without-their-zero.md)
- [The console acted on things that the analyst had not seen](console-acts-on-what-the-analyst-did-not-see.md)
- [`review --verdicts` reported flags that it had not saved](review-reports-verdicts-that-it-did-not-save.md)

## Reads, SQL, snapshots and cases

- [A query that was given up kept a gateway's thread](abandoned-query-goes-on.md)
- [A case listed a number as kept that was no longer a suspect](case-keeps-a-member-who-has-left.md)
- [Two cases that were opened on one ring at once lost a note](case-open-overwrites-a-colleagues-note.md)
- [Commands answered for another subscriber](commands-answer-for-another-subscriber.md)
- [Commands read the past from a cut-off gateway](commands-read-the-past.md)
- [Exports left out the clearance and the activity of a number without edges](exports-omit-what-outlasts-edges.md)
- [A gateway on a copy of the logs answered from an older superstep than another had shown](gateway-on-a-copy-reads-the-past.md)
- [Groups by callee get 422, though the manual says that they do not count](groups-by-callee-are-refused.md)
- [`history` gave an id the past of its national namesake](history-and-route-mean-different-numbers.md)
- [`history` took a national number for another subscriber's id](history-reads-another-number.md)
- [A streamed query that is silent for a minute never finishes](long-streamed-query-never-finishes.md)
- [A `wait_ms` beyond its bound was not refused](long-wait-is-not-refused.md)
- [A pin that a recovery had ended was answered "try again" for ever](lost-pin-says-try-again.md)
- [One unreadable file hides every case](one-bad-file-hides-every-case.md)
- [A reader's queries take a worker past its memory limit](one-query-passes-the-memory-limit.md)
- [With `poll_for_floor`, a read could go back for 15 s](polled-floor-goes-back.md)
- [No answer of a query fitted the OpenAPI document](query-answers-do-not-fit-openapi.md)
- [A query failed for the memory of a search that it did not need](search-for-callers-fails-its-query.md)
- [A program that was off silenced the rules of later ones](rule-ends-for-another-program.md)
- [Rules were listed from a control log that had gone back](rules-are-listed-from-an-old-log.md)
- [A query of 349 bytes ended all inquiries of a gateway](short-query-hangs-a-gateway.md)
- [SQL found no rows for a number that was written as dialled](sql-misreads-phone-numbers.md)
- [SQL compared and added a null as 2^64 - 1](sql-null-is-a-huge-number.md)
- [Under a model of version 3, SQL and snapshots gave a hub the score 0](sql-shows-an-unscored-hub-as-0.md)
- [A read with no floor could be older than another gateway's earlier answer](superstep-goes-back-across-gateways.md)
- [Supersteps went back when the control log had lost them and no witness was left](supersteps-that-nobody-remembers.md)
- [One old snapshot made `threshold` advise four times the budget](threshold-counts-an-old-snapshot.md)
- [`threshold` misses the alerts that begin and end between two snapshots](threshold-misses-alerts-between-snapshots.md)
- [`verify` said "exact" without comparing who set a mark, when and why](verify-ignores-marks-notes.md)
- [`verify` passed while reads gave wrong results](verify-passes-wrong-results.md)
- [`verify` said "exact" after lost writes were given up](verify-says-exact-after-a-skipped-loss.md)
- [`verify` took a program's convergence for a change of programs](verify-takes-convergence-for-a-change.md)
- [A caller could have its screening refused, and so be let through](caller-evades-its-screening.md)
- [The same digits named one subscriber, and then another](digits-change-their-subscriber.md)
- [`history` ended with the score of an undone file](history-ends-with-an-undone-file.md)
- [`substr(dst, 1, 3) <> '+44'` counted every call as foreign](substr-matches-no-dialled-prefix.md)

## Scores and programs

- [Some alerts lapse as their numbers begin to ring strangers](alerts-lapse-as-numbers-ring-strangers.md)
- [Snapshots went by another program's `score`](another-programs-score-in-snapshots.md)
- [A mere backlog could switch `lcc` off](backlog-switches-lcc-off.md)
- [Busy callers' calls could never be loaded again](busy-callers-prevent-every-restart.md)
- [A chosen chain or clique stalled every program through `wcc` or `lcc`](chosen-calls-stall-every-program.md)
- [`shadow compare --outcomes` called a worse model better](compare-calls-a-worse-model-better.md)
- [A dense ring of a thousand numbers stopped every result for many seconds](dense-ring-stalls-suspicion.md)
- [Floats in a program gave wrong results, or stopped all supersteps](floats-are-compared-by-value.md)
- [`hours_of_day` was not scaled as the definition said](hours-of-day-is-not-as-defined.md)
- [A program could not be switched on while a replica was lost](program-stays-off-while-a-replica-is-lost.md)
- [A program that never returns, or overflows its stack, stopped all results](program-that-never-returns.md)
- [`/openapi.json` required fields that most programs' reads lack](read-of-another-program-does-not-fit-openapi.md)
- [Reads alternated between replicas with different programs](reads-flap-between-programs.md)
- [A reason's "N in one hour of the clock" could not be counted in the calls](reason-miscounts-the-busiest-hour.md)
- [A mass caller that rang its victims again stopped being an alert](redialling-ends-a-mass-callers-alert.md)
- [With fields, redialling at other hours cost a mass caller its alert](redialling-over-days-ends-an-alert.md)
- [Training again after a review added false alerts](review-adds-false-alerts.md)
- [A cluster's search ignored its region](search-source-ignores-the-region.md)
- [A search's source stopped an upgraded cluster](search-source-stops-an-upgraded-cluster.md)
- [Training learned nothing from cleared numbers, and took the credit for them](training-ignores-cleared-numbers.md)
- [The report of `train` showed a skill that the model did not have](trial-sees-its-honest-groups.md)
- [An upgrade replaced a promoted model](upgrade-drops-a-promoted-model.md)
- [An imported LightGBM tree could count two leaves](lightgbm-wider-later-split-is-misread.md)
- [After a promotion, `up --model` went on serving the promoted model](up-ignores-the-model-that-it-is-given.md)
- [The count of scores overflowed on a number without a score](census-overflows-on-an-unscored-number.md)

## Security, the audit file and budgets

- [The audit file claimed a mark whose condition had failed](audit-claims-a-mark-whose-condition-failed.md)
- [The audit file denied a mark that had applied](audit-denies-a-mark-that-applied.md)
- [The audit file can leave a mark's outcome unknown](audit-leaves-an-outcome-unknown.md)
- [A power cut could lose the audit line of a flag that stood](audit-line-is-not-synced.md)
- [The audit log showed a flag that never applied](audit-shows-a-flag-that-never-applied.md)
- [A case's note controls the terminal of whoever lists the cases](case-note-controls-the-terminal.md)
- [`certificates` made three files that every account could read](certificates-are-readable-by-all.md)
- [Clients sent tokens and bodies in the clear to a gateway that was given as secured](clients-send-secrets-in-the-clear.md)
- [The samples for production used a plain Kafka, and left the store's secrets readable](deployment-samples-leak.md)
- [Attempts that a token did not allow left no trace](forbidden-attempts-go-unaudited.md)
- [A source can pass its budget of gaps once for each gateway](gaps-pass-their-budget-at-each-gateway.md)
- [One reader can more than double everyone's delay](greedy-reader-doubles-freshness.md)
- [A stranger's TLS handshakes were charged to nobody](handshakes-have-no-budget.md)
- [A client that hung up left a mark's line with no outcome](hang-up-leaves-a-mark-without-outcome.md)
- [A killed gateway spoilt the next line of the audit file](killed-gateway-spoils-the-next-audit-line.md)
- [The list of sources showed an analyst another token's source in `next`](list-of-sources-shows-other-names.md)
- [Nodes that are started by hand on loopback admit any account, though the gateways have tokens](nodes-by-hand-bypass-tokens.md)
- [One analyst can use up the whole cluster's budget of marks](one-analyst-uses-up-the-flags.md)
- [A caller with no token delayed the probes of health](outsider-delays-health-probes.md)
- [With tokens on, the Kafka that `up` starts is open to every account on the machine](own-kafka-bypasses-tokens.md)
- [Chunks that were stored side by side passed their budget](parallel-chunks-pass-their-budget.md)
- [An `http://` store was used despite `AWS_ALLOW_HTTP=false`](plain-store-despite-the-environment.md)
- [A power cut emptied new certificates](power-cut-empties-new-certificates.md)
- [A badly written line of Kafka's properties was echoed with its password](properties-line-echoes-its-password.md)
- [A temporary token for the store was never renewed](session-token-is-never-renewed.md)
- [With tokens, a node whose clock was two days behind could not join](slow-clock-refuses-certificates.md)
- [An audit file that stalled took the whole gateway down](stalled-audit-stops-calls.md)
- [With tokens, only the first file of a first import was placed](tokens-cut-a-first-import-short.md)
- [Chunks that were never logged were stored without limit, for ever](unlogged-chunks-have-no-budget.md)
- [`up` started a cluster that admitted everyone, though tokens had been asked for](up-drops-its-security.md)
- [TLS greetings that waited for their turn could take gigabytes of a gateway's memory](waiting-greetings-fill-a-gateway.md)
- [With tokens on, any account on the machine could read the graph from a worker's port](worker-port-bypasses-tokens.md)
- [A store or an audit disk that hung stopped a gateway's writes](hung-disk-stops-a-gateways-writes.md)
- [Ids were closed without a line in the audit file](ids-are-closed-while-the-audit-file-fails.md)

## Tests and benchmarks

- [A feed seemed to exit with status 1 after a restore (refuted)](a-feed-in-a-test-died-of-a-hangup.md)
- [The ageing test compared a call on one worker with a call across two](ageing-compared-two-placements.md)
- [The ageing test failed on seed 100](ageing-test-fails-on-seed-100.md)
- [The test of ageing said that the store's bytes grew](ageing-test-judges-luck.md)
- [With replicas, `bench` saw a writer that was not there, and 1.2M supersteps a second](bench-misreads-replicas.md)
- [The simulator's bound on littered receipts had never been seen to fail](bound-on-receipts-never-failed.md)
- [A console test missed a peak of memory](console-test-misses-a-peak-of-memory.md)
- [A test's mock of Kafka aborted the whole suite](mock-broker-cannot-listen-again.md)
- [The test of S3 listed an object that it had deleted](s3-test-sees-a-deleted-object.md)
- [After a surge, no update seemed to show for three minutes](surge-seemed-never-to-end.md)
- [A fault test failed when `up` ended a wiped broker before the test did](test-kills-a-broker-that-is-gone.md)
- [The test of replacing a backup lost a chunk that nobody needed](test-of-a-replaced-backup-lost-an-empty-chunk.md)
- [A fault test gave up on making its own topics](test-of-a-stale-leader-gave-up-on-its-topics.md)
- [The test of a query that is given up failed on a busy machine](test-of-an-abandoned-query-fails-on-a-busy-machine.md)
- [Two tests could not see the guards against wrong clocks being undone](tests-blind-to-the-clock-guards.md)
- [No test saw four fixes being undone](tests-blind-to-three-store-guards-and-the-key.md)
- [A test of `verify` could go on for ever on a starved machine](tests-of-verify-never-end-on-a-starved-machine.md)
- [Tests fail in numbers when their clusters share a slow disk](tests-share-one-disk.md)
- [What the first whole run after the witnesses found](what-the-first-whole-run-found.md)

## The log

- [While one replica was down, the other could not skip what it could not read](dead-replica-blocks-a-skip.md)
- [A damaged length in shared memory could skip messages](false-wrap-skips-messages.md)
- [Writes stopped when the store and every worker shared one disk that was wholly full](full-disk-has-no-room-for-a-note.md)
- [A gateway that was left behind by a move acknowledged writes that were never applied](gateway-left-behind.md)
- [A gateway on an old copy of the logs acknowledged writes that were never applied](gateway-on-a-copy-of-the-log.md)
- [A leader's halt on a lost write could not always be accepted](halt-on-a-loss-could-not-be-accepted.md)
- [A halt that began with the leader's own append outlasted the log's being put back](halt-on-the-leaders-own-append-lasts.md)
- [A halt on a changed update log lasted if the log was put back unseen, or only beyond what its epoch began with](halt-outlasts-a-log-that-is-put-back-unseen.md)
- [A halt on a changed update log lasted after the log was put back](halt-outlasts-a-log-that-is-put-back.md)
- [A halt outlasted its cause, new workers, and with two replicas even a restart](halt-outlasts-its-cause.md)
- [A lost write that only the store knew of was passed over if its anchor came late](late-anchor-is-passed-over.md)
- [A lost write whose witness spoke late did not always halt the cluster](late-loss-halts-nothing.md)
- [A gateway's later write hid the loss of an earlier one](later-write-hides-a-lost-one.md)
- [Health said `running` while the log took no writes](log-that-takes-no-writes-looks-well.md)
- [The next record took the place of a write that the log had lost, and hid the loss](lost-write-hidden-by-the-next.md)
- [Two clusters with one name, one log and a store folder each mixed their writes](namesakes-on-one-log.md)
- [The first coordinator of a new list stopped all writes](new-list-of-coordinators-stops-writes.md)
- [A leader or a coordinator that could not append was never replaced](node-that-cannot-append-is-kept.md)
- [One failed sync of the local log stopped a process from ever appending again](one-failed-sync-stops-the-cluster.md)
- [A full disk of the active coordinator stopped collection, and then all writes](one-full-coordinator-fills-the-others.md)
- [A power cut made `up` forget that its log was Kafka](power-cut-makes-up-forget-its-log.md)
- [Logs that went back while all was down were served, and superstep numbers were used again](rolled-back-logs.md)
- [A gateway said that it was running before its logs were confirmed](running-before-logs-are-confirmed.md)
- [Logs that lost their last second, with the leader's disk, used superstep numbers again](short-rollback.md)
- [The skip that a halt asked for was refused for good](skip-refused-for-good.md)
- [An old end from a deposed Kafka leader could halt the cluster](stale-end-halts-a-leader.md)
- [A leader's old copy of its sequencer halted a sound cluster](stale-sequencer-halts-a-sound-cluster.md)
- [A cluster of another name could join a log folder](two-clusters-on-one-log.md)
- [A gateway that is left behind with the old logs and the old store acknowledges writes](what-the-checks-of-the-logs-miss.md)
- [Writes pause with two of three coordinators up, if one of those has lost its disk](wiped-coordinator-waits-for-the-third.md)
- [One worker with a wrong log halted every replica](worker-on-another-log.md)
- [A worker that reached no log hung any recovery in which it had to fall back](worker-without-logs-hangs-a-recovery.md)
- [Writes were acknowledged into an update log that had lost records](writes-taken-on-a-short-log.md)
- [A write that was under a second old vanished unnoticed if the update log went back](young-write-vanishes.md)
- [Four faults came with keeping a log's histories apart](faults-of-keeping-histories-apart.md)
- [A folder was converted on the word of one witness](folder-conversion-asks-one-witness.md)
- [A late voter hid logs that had gone back](late-voter-hides-logs-that-went-back.md)
- [Old or stale disks shut out the ones that had every write](old-disks-shut-out-newer-ones.md)
- [One cut link to the log's leader stopped all writes, or all supersteps](one-cut-link-to-the-logs-leader-stops-the-cluster.md)
- [One wrong request, or one disk of another history, trimmed every copy](one-request-trims-every-copy.md)

## The log, when it was on Kafka or had witnesses

- [A broker that had not heard of its registration could pass its gate, and one that had given up was held there](broker-that-missed-its-registration.md)
- [A broker whose fast clock was put right stayed out](clock-set-back-keeps-a-broker-out.md)
- [A comma in `--dir` put Kafka's data outside that folder](comma-puts-kafka-outside-its-folder.md)
- [A control log whose first file was cut short stopped every node](control-file-cut-short-stops-the-cluster.md)
- [In the local log, damage stopped the cluster until an operator mended it](damage-that-the-local-log-cannot-pass.md)
- [Nothing looked for damage to Kafka's indexes, and readers could wait hours for a damaged record](damaged-index-hides-records.md)
- [One damaged disk of Kafka's kept `up` from starting, or hung every reader](damaged-kafka-disk-stops-the-cluster.md)
- [Damage in an older segment of each witness fails a rebuild](damaged-segment-is-never-mended.md)
- [A witness whose disk was damaged as it ran kept no copy of earlier records](damaged-witness-keeps-a-gap.md)
- [Deleting the local control log's file ended the running coordinators, though its mirror was whole](deleted-control-file-ends-the-nodes.md)
- [A reader could take a deposed Kafka leader's word that records were lost](denied-reader-asks-too-seldom.md)
- [A deposed broker's word could halt every replica](deposed-broker-halts-a-recovery.md)
- [A running coordinator whose folder of records vanishes stays no witness](emptied-witness-stays-out.md)
- [One worker's fast clock stopped all supersteps on Kafka](fast-clock-stops-supersteps-on-kafka.md)
- [A file that a broker lost between its keeper's check and Kafka's start passed for a trim](file-lost-as-kafka-starts.md)
- [A broker that had discarded its log still counted as fit to lead, and erased the others](fitness-outlives-a-discarded-log.md)
- [Five copies of a log could be left without a leader by the loss of one machine or zone](five-copies-tie.md)
- [In a Kafka that Tidewater does not run, one broker's old disk could erase acknowledged updates](foreign-kafka-elects-an-old-disk.md)
- [A node that froze with the local log's lock stopped all the others](frozen-lock-holder-stops-everyone.md)
- [While the store was out, a frozen replica delayed every write by a second](frozen-witness-delays-writes.md)
- [A broker whose disk was full for half a minute never came back](full-broker-disk-is-thrown-away.md)
- [Witnesses whose disks had filled never made room again](full-witnesses-never-make-room.md)
- [A broker that hung while it loaded its logs undid every election of another](hung-broker-undoes-elections.md)
- [Without a permission on a consumer group, results were seconds late](kafka-acls-make-results-crawl.md)
- [Tidewater's Kafka could elect a log that lacked an acknowledged record](kafka-elects-a-log-without-a-record.md)
- [`kafka node` ended with a broker that gave up, and left the cluster a broker short](kafka-node-ends-with-its-broker.md)
- [On a crowded machine, Kafka took minutes to start, and then few writes](kafka-starves-as-it-starts.md)
- [After its disk had been full for a minute, `up --log kafka` never brought Kafka back](kafka-stays-down-after-a-full-disk.md)
- [The watcher of a Kafka process could kill a stranger](kafka-watcher-could-kill-a-stranger.md)
- [A keeper's order that arrived late gave a partition to a replica that was behind](late-order-elects-a-laggard.md)
- [A late order unregistered a broker that had returned, and it stayed out](late-order-unregisters-a-broker.md)
- [The receipt of a lost write was overlooked, and then deleted](late-receipts-overlooked.md)
- [Under `kafka node`, losing one broker in a full stop left the logs without a leader for good](lost-broker-leaves-no-leader.md)
- [A broker that has lost the first file of a log has the others delete theirs when it leads](lost-first-segment-trims-every-replica.md)
- [The loss of one replica filled the witnesses' disks](lost-replica-fills-the-witnesses.md)
- [A halt on the update log's missing files blamed the checkpoints, and outlasted the files' return](missing-files-pass-for-a-trim.md)
- [After a replacement was started with the wrong id and stopped, the next one set about evicting a live broker](mistaken-replacement-evicts-a-live-broker.md)
- [A partition that was being moved to a lost broker was never whole again](move-waits-for-a-lost-broker.md)
- [A witness kept no copy of what it caught up on](new-witness-drops-what-it-catches-up-on.md)
- [Coordinators and gateways gave up on a Kafka that was slow to start](nodes-give-up-on-a-slow-kafka.md)
- [A header whose name is not UTF-8 aborted whatever read the dead letters](odd-header-aborts-a-recovery.md)
- [In the local log, a damaged header of a segment that nobody needed halted the next recovery](old-header-halts-the-local-log.md)
- [After a full stop, one broker's old, empty or damaged disk erased the other replicas](one-brokers-disk-erases-the-others.md)
- [A controller with an empty or old disk voted at once, and Kafka forgot its topics](one-controllers-disk-outvotes-the-others.md)
- [A power cut while Kafka's brokers restarted left no leader, for good](power-cut-during-a-restart-leaves-no-leader.md)
- [A power cut left a hole in the control log's mirror for good](power-cut-leaves-a-hole-in-the-mirror.md)
- [A properties file could undo a fixed Kafka setting by its other name](properties-undo-fixed-settings.md)
- [An idle gateway whose login may not write to the update log called itself well](read-only-login-looks-well.md)
- [Receipts that a gateway could not delete held up trimming](receipts-pile-up.md)
- [A restarted witness could cost an epoch, or stall supersteps for seconds](restarted-witnesses-hold-leaders-up.md)
- [A Kafka node that was between two processes was missing from `cluster.json`](restarting-broker-is-missing-from-the-report.md)
- [A coordinator that returns fills its disk with its backlog](returning-witness-fills-its-disk.md)
- [A coordinator that left while the workers were down never freed what it had then](returning-witness-keeps-its-old-anchors.md)
- [On a Kafka with TLS or a login, `--replaces` never took over, and never said why](secured-kafka-never-replaces.md)
- [Kafka's controllers elected nobody while all their disks were slow](slow-controllers-elect-nobody.md)
- [The status blamed Kafka's controllers whenever a broker was slow](status-blames-busy-controllers.md)
- [The status said that any zone could be lost while Kafka's controllers could not do without it](status-of-zones-ignores-controllers.md)
- [One stray transaction in either topic ended the cluster for good](transaction-marker-halts-for-good.md)
- [A restart of Kafka undid a trim, and a record that was never acknowledged came into a backup](trimmed-records-return-with-a-stale-tail.md)
- [With two machines under one broker's id, the wrong one was elected and erased the log](two-machines-with-one-brokers-id.md)
- [Witnesses that the last release has filled stay full](upgrade-leaves-full-witnesses-full.md)
- [The upgrade from 0.1.0 did not look for writes of which only workers' disks knew](upgrade-passes-over-workers-receipts.md)
- [A topic that was weakened under a running cluster acknowledged updates with one copy](weakened-topic.md)
- [Before the first checkpoint, a full witness moves nothing to the store](witness-cannot-spill-before-the-first-checkpoint.md)
- [A write was acknowledged though nothing but the logs knew of it](write-with-no-witness.md)
- [Writes went into a deleted file after the local log was put back](writes-into-a-replaced-file.md)
- [One flipped bit in a broker's note of where its log starts erased the log on every replica](wrong-log-start-erases-every-replica.md)

## Workers, coordinators and replicas

- [A change of coordinators that was given up stayed in force](abandoned-coordinator-keeps-its-list.md)
- [A cluster that was sized as advised never repaired](advised-size-never-repairs.md)
- [A changed bit in bookkeeping went unnoticed](changed-bit-in-bookkeeping.md)
- [Two coordinators that could not reach each other never replaced a lost majority](coordinators-apart-never-recover.md)
- [A process with Kafka clients could crash as it exited](crash-at-exit.md)
- [A coordinator that reached only a deposed broker halted a sound cluster](cut-off-coordinator-reports-a-false-loss.md)
- [A gateway that was cut off gave a good write a final 422](cut-off-gateway-refuses-a-reserved-id.md)
- [Lowering `replicas` while the kept ones were down took recovery from the last sound one](dropped-replica-does-not-recover.md)
- [A coordinator's failover undid a promotion](failover-undoes-a-promotion.md)
- [On a busy machine, the first epoch began without a worker that was still starting](first-epoch-leaves-out-a-slow-starter.md)
- [A coordinator that woke behind a trimmed control log ended the cluster](frozen-coordinator-ends-the-cluster.md)
- [After a restart of every node, too few workers were given the graph](full-restart-shrinks-below-the-graph.md)
- [`verify --full-run` called the results of a repair wrong](full-run-check-blames-a-sound-repair.md)
- [A release that hung on a shadow could be put into service](hung-shadow-is-stopped-into-service.md)
- [An idle gateway called itself well on a full disk](idle-gateway-calls-itself-well.md)
- [A leader that had lost everyone said that it was ready](isolated-leader-says-it-is-ready.md)
- [Lanes keep the memory of a busy day](lanes-keep-the-memory-of-a-busy-day.md)
- [A snapshot that was too large for a record ended both coordinators](large-snapshot-ends-both-coordinators.md)
- [A hub with over 134 million contacts crashed its owner in every epoch](largest-hub-crashes-its-worker.md)
- [A message between workers of over 2 GiB could never be sent](long-message-is-never-split.md)
- [With three of four workers frozen, a new epoch took 22 s](loss-of-most-workers-is-noticed-late.md)
- [Workers of two builds shared an epoch, and gave the scores of neither](mixed-builds-give-scores-of-neither.md)
- [A new number of replicas took recovery away from the sound replica](new-replica-count-stops-the-sound-replica.md)
- [A coordinator with the old logs stopped a rebuilt cluster](old-coordinator-draws-workers-away.md)
- [One slow link between two workers was never noticed](one-slow-link-is-kept.md)
- [A worker's quarantine doubled although it had had no new chance](quarantine-doubles-without-a-chance.md)
- [A recovery took another log for its own if the last applied record was the same](recovery-compares-one-record.md)
- [A recovery could begin on too few workers to number the graph's vertices](recovery-on-few-workers-runs-out-of-slots.md)
- [A relay could merge its senders' instalments into a frame of over 2 GiB](relay-merges-frames-past-the-limit.md)
- [A repair lost the ring list, if its bucket was about to leave the lost workers](repair-loses-a-ranking-that-was-about-to-move.md)
- [A replaced coordinator took its successor off the list](replaced-coordinator-brings-back-its-list.md)
- [When a broker's replacement was lost too, a sound replica could be dropped, and a takeover be reported falsely](replacement-is-lost-too.md)
- [A replica shrank to fewer workers than could hold the graph](replica-shrinks-below-its-graph.md)
- [After a restart of every node, a worker with room waited for good](restart-waits-though-the-graph-fits.md)
- [`retire` says that a worker may be switched off while pins need it](retired-worker-still-holds-pins.md)
- [While the store was down, the worker whose disk had what a recovery lacked was kept out](returned-worker-kept-out.md)
- [A long recovery was thrown away when a worker returned](returning-worker-restarts-a-long-recovery.md)
- [An order was refused for its own client's previous one](second-order-is-refused-after-a-pause.md)
- [With a short `failure_timeout` no dead worker was ever replaced](short-failure-timeout-never-recovers.md)
- [One sick worker made a whole replica reload](sick-worker-reloads-its-replica.md)
- [A worker that fell silent for a moment was kept out for as long as the store was down](silent-worker-kept-out-for-a-whole-outage.md)
- [A worker that was left out for a slow link came back while the link was still slow](slow-link-is-forgotten.md)
- [A worker that is only somewhat slow is kept, and slows every superstep](somewhat-slow-worker-is-kept.md)
- [A spare stayed idle after a machine had been replaced](spare-stays-idle-after-machines-were-replaced.md)
- [An edge that changed in memory was served without end by a quiet cluster](spoilt-edge-is-served-until-the-next-base.md)
- [A bit that changed in memory was served by a lone replica, could hide a subscriber in any, and could be saved as the truth](spoilt-memory-beyond-the-seals.md)
- [A bit that changed in a worker's graph or values was computed with](spoilt-memory-is-computed-with.md)
- [Replicas never noticed a result that was spoilt in memory](spoilt-result-is-served-without-end.md)
- [Some stalls were seen once, and never explained](stalls-never-explained.md)
- [After a rebuild or an upgrade, a standby's older settings ended a served program](standbys-old-file-undoes-a-promotion.md)
- [An order that waited in a starting gateway undid a later one](starting-gateway-undoes-an-order.md)
- [The cost of a zone's loss left a promoted replica out](status-forgets-a-promoted-replica.md)
- [A running cluster waited for a lost worker though the rest could hold the graph](survivors-wait-though-the-graph-fits.md)
- [Two requests at once could retire the last two workers](two-retirements-at-once.md)
- [`up` took the dying nodes of a killed cluster for a running one](up-takes-dying-nodes-for-a-running-cluster.md)
- [With a spare, an upgrade by shadow compared the old build with itself](upgrade-by-shadow-tries-the-old-build.md)
- [While the leader's retirement waited for the store, no worker joined](waiting-retirement-keeps-workers-out.md)
- [While a retirement waited for room, a restart stopped all results](waiting-retirement-makes-a-restart-an-outage.md)
- [A worker that could read neither a chunk nor the log's copy of it held every superstep up](worker-waits-for-a-copy-it-cannot-read.md)
- [Three workers with one name ended every epoch](workers-with-one-name-end-every-epoch.md)
- [A replica with wrong results is served until the next comparison](wrong-replica-is-served-until-the-next-comparison.md)
- [Only the replica that was ahead could say that memory was full](wrong-replica-says-memory-is-full.md)
- [A write that was under a second old vanished unnoticed if the update log went back](young-write-vanishes.md)
- [One stray row of a file ended a replay](stray-row-ends-a-replay.md)
- [A replacement took a worker past its memory limit](replacement-passes-the-memory-limit.md)
- [Workers that were starved along with their coordinator were given up](starved-workers-are-given-up.md)
- [The wrong figures decided what fits in memory](wrong-figures-decide-what-fits-in-memory.md)

## Writes and their ids

- [An applied batch got 422 on its retry](applied-batch-gets-422-on-its-retry.md)
- [A batch with fields is refused for ever by a worker that is nearly full](batch-with-fields-never-fits.md)
- [With tokens and a slow control log, a burst of writes waited for one renewal after another](burst-of-writes-queues-for-leases.md)
- [An update with a closed id is acknowledged and dropped](closed-ids-are-dropped.md)
- [A token that reserves ids takes one more source in each epoch](each-epoch-adds-a-source.md)
- [Batches with no updates took the leader to many times its memory limit](empty-batches-exhaust-the-leader.md)
- [A cluster whose graph was empty refused inserts for good](empty-graph-stays-full.md)
- [One token's gaps or flags filled the memory for good](gaps-and-marks-pass-the-memory-limit.md)
- [Several gateways, or heavy programs, overdrew the workers' memory](gateways-give-the-same-room-twice.md)
- [A feed dropped calls whose ids another writer had used, if an operator had made its mark](handed-over-mark-hides-used-ids.md)
- [Ids out of order got a long run of late calls acknowledged](ids-out-of-order-pass-for-a-retry.md)
- [A gateway's lease on its grants did not run out while its machine was suspended](lease-outlives-a-suspension.md)
- [A source's old owner could write and close it after a handover was acknowledged](old-owner-writes-after-a-handover.md)
- [A gateway whose clocks stood still across a handover acknowledged a write that had no effect](paused-gateway-passes-a-handover.md)
- [Ordinary batches took workers far past their `memory_limit`](plain-batches-kill-workers.md)
- [Refused batches filled the update log](refused-batches-fill-the-log.md)
- [A write that got 401 could still apply](refused-write-applies.md)
- [A reservation gave out ids that had been closed](reserve-hands-out-closed-ids.md)
- [Reserved ids were given twice after an accepted loss](reserved-ids-are-given-twice-after-a-skip.md)
- [A token that had used up its sources could not even flag a number](sources-are-never-freed.md)
- [A stray quotation mark lost the rest of an acknowledged batch](stray-quote-loses-an-acknowledged-batch.md)
- [A thawed gateway carried out an old handover, and undid a later one](thawed-gateway-undoes-a-handover.md)
- [A write that is being appended can be logged after a handover](write-on-its-way-passes-a-handover.md)
- [Calls were left out, and no answer said so](calls-left-out-uncounted.md)
- [`forget --before` dropped the new owner's calls, or kept the old owner's](forget-before-was-not-exact.md)
- [A forget in a replay had the wrong date](forget-dated-by-a-superstep.md)
- [A forget hid calls without fields from a query's doubts](forget-hid-calls-without-fields.md)
- [Forgetting a number hid its callers from every rule](forget-hid-the-callers.md)
- [Beyond 100,000 forgotten numbers, late calls counted again](forgotten-numbers-let-go.md)
- [A replacement brought a forgotten number's calls back](replacement-brought-a-forgotten-number-back.md)
