# The replicated log

## The problem

A write was ordered by eight Java processes, and then synced and voted on again by three [witnesses](anchors.md). That seam had 130 of the
525 bugs, the simulator could not run it, and an acknowledgement took 62 ms at p50. [durability](durability.md) had chosen Kafka so as to
have no consensus of our own, but the witnesses had become one.

A prototype of five voters on raft-rs acknowledged in 5.8 ms with the real engine on it. It also showed that **plain Raft is not enough:**
with one old or empty disk it lost committed records in 374 of 2,000 simulated histories. This entry is about the voter and its client,
in `crates/state/quorum`.

## The library

| | For | Against |
|---|---|---|
| **raft-rs 0.7.0** | No I/O and no tasks, so a seed replays. TiKV's | The release is from 2023, and needs protobuf 2 |
| raft-rs from git | Has the fix for a stuck follower | An unpublished revision |
| openraft | Very active | Owns its tasks and timers. Not tried |

Raft is used for replication and for comparing logs, through `Raft` and not `RawNode`. Its clock is not used, so its one random draw
decides nothing. Its messages are copied field by field into our own format, so protobuf parses nothing. Its build script runs a `protoc`
that it brings along, but has none for Apple's processors. `.cargo/protobuf-build` stands in for that with a parser in Rust. The two
generate the same types.

## The rules

They are in [`rules.rs`](../crates/state/quorum/src/rules.rs), which is pure. Four are the prototype's. These choices are new.

**Waiting for the fifth is passive.** The plan was that an election in doubt asks all five, and that any refusal stops it. But a voter with
a full or hanging disk never answers, and one that still follows a leader ignores the question. So every message says where its sender's
log ends, and a word in doubt counts only after two seconds in which nobody has shown a longer log. That guards commits too.

**A blank disk shows that nobody is left to wait for.** Taken strictly, "an empty disk counts in no quorum" stops three seats for good
after a power cut with one replaced disk: two are in doubt, and the third cannot become sure without them. So when *every* seat agrees, a
majority that is not blank is enough. With five seats, a loss then takes three bad disks. With three seats it takes two, as it does anyway.

**A marker is known by its term as well as its index.** A deposed leader may have its own marker for a seat at the same index.

**The note only ever makes a voter sure.** It could also show that a disk has gone back, which would make that disk blank. But then a
folder that is copied back on purpose would start after a reboot and not before one.

**Founding is a quorum of empty logs:** four of five after two seconds, or all seats. Two of three will not do, since a wiped disk and one
that has never run would found a second log. Four wiped disks look new from inside, so the host must allow it too.
A voter that has had a log never founds another, even if its folder is emptied under it.

**A log has an origin,** which is the random number in its first marker. Two logs have equal terms at equal indexes, so Raft would splice
them. A voter with another origin is ignored, and keeps its files.

**A vouched disk gives way to a longer log.** At first it simply counted as sure. A reviewer (a model) saw that an operator who vouches
for two empty disks of three would have them outvote the survivor.

**A voter that a leader contradicts stops,** and keeps its copy. That takes more bad disks than the rules survive.

## The rest of the design

| Choice | In the place of | Why |
|---|---|---|
| A trim is passed on in greetings | An entry | Full disks cannot commit an entry. A trim only grows, and only over committed records, so it needs no order |
| Trimmed files are removed by a task of their own | The writer's queue | By reading: a trim of a thousand files would have stopped all voters at once, for a thousand syncs |
| The leader seals each entry once | A format for the wire and one for the disk | One checksum covers it to the reader, and a peer's copy fits over a damaged one byte for byte |
| A summary, saved each second | Reading the segments at a start | A start reads one second of the log. A damaged segment loses no promise, so its voter goes on voting |
| Two summary files, overwritten in turn, with room to grow | A rename | A disk without a free byte can vote and trim. Without the spare room the tests found that it could not |
| Segments of 8 MiB, read whole | An index | An old read is a scrub as well |
| A bad last frame is a tear | Damage | A power cut tears all five, which would all be blank |
| Repeats are known for the last 65,536 records | A table of writers in snapshots | A record is sent again for four seconds at most. If the leader cannot tell, the append fails |
| A reader asks a second voter after 15 ms, and a third after 150 | Heartbeats | It also leaves a voter that is behind |
| Voters tell each other where they reach a seat | Dialling the address in its marker | The reviewer saw that a copy of a folder would dial its original, and take its seats |
| Seats stand in turn, 20 ms apart, after 150 ms | Random timeouts | No split votes. Terms without a leader double the wait, for slow disks |
| A voter whose own ticks come late waits three times that much longer | A longer timeout | Failover stays quick on a sound machine |

`proven_end` is one round trip to all voters: a leader, and a majority of sure voters that know no later term. Otherwise it appends.
`Config::admit` is where the leader decides on each record. Today it only keeps the disks' margin.

## The simulation

`src/tests` runs the real voter and client on one thread. Its disks have a cache: a power cut keeps any sectors that were not synced, and a
failed sync forgets that it had any. A history is eight seconds of partitions, one-way cuts, lost and late messages, pauses, kills, power
cuts, and slow, failing and full disks. One seat at a time has an old, empty or damaged disk, or a second machine. A quarter have three
seats. Afterwards the log must take a record, and every disk must hold every acknowledged one, once, at its position.

| Seeds 0 to 99,999 | Acknowledged records | Terms | Bad disks | Lost a record | Failed otherwise |
|---|--:|--:|--:|--:|--:|
| First run | 5.1M | 574,000 | 927,000 | 0 | 2 |
| After the fix below | 5.1M | 574,000 | 927,000 | 0 | 0 |

The longest wait for progress after the faults was 7.4 s. A history takes 20 ms of one core, and CI runs 200.

Both failures were one bug. A mend's sync failed, and the process was killed before it tried again. The next one read the segment from the
system's cache, and found it sound. The list of damaged segments is now a note too.

The random histories are evidence and no proof. In 200 of them, only 5 of the 20 planted bugs in
[`log_bugs.rs`](../xtask/src/mutants/log_bugs.rs) showed. Scripted scenes catch all 20. Two scenes caught nothing at first: those for the
thawed leader and for the stuck follower. The scene for repeated votes forges its two requests, since a voter now takes any later term from
a greeting, which leaves that rule very little to do.

Three earlier kinds of failure were the checker's own: it read a disk before a slow sync had ended, and
it waited for damage to be mended in unused bytes of a summary, and in a file that had been trimmed.

## The model

Someone who had not written the log (a model, too) then tried to break it. [`tests/model`](../crates/state/quorum/src/tests/model/mod.rs)
has stateright try every history of an abstract Raft whose decisions are made by the real `rules.rs`. A vote or an acknowledgement may be
counted after its disk has forgotten it. An old disk has any earlier part of its own log. Files, trims and the gate are not in it, and the
two seconds' wait is taken either to be in vain or to hear everyone. Most rows have one election and one record. CI runs all, in a minute of one core.

| What goes wrong, with five seats | States, all safe | A breach is found without |
|---|--:|---|
| One old or empty disk, and a reader | 42,000 | Doubt in elections, in commits or in reads; the note's check |
| The same, with two elections and no reader | 212,000 | The ban on repeated votes |
| Two machines in a seat, and a marker | 2,379,000 | The last marker |
| An old disk and an empty one | 204,000 | The rule for blank disks; the quorum for founding |
| Two old disks, while all are heard | 265,000 | The wait |
| Any two bad disks, and only "every seat agrees" | 263,000 | "Every" |
| Three empty disks | 151,000 | The majority that is not blank |
| A new log, two elections, an old disk and an empty one | 337,000 | |
| Three seats: a wrong vouch, while all are heard | 9,000 | The wait of a vouched disk |
| Three seats: two bad disks in turn, two markers, and a reader | 189,000 | |

Two elections with a record and a reader on five seats did not finish in a minute, and nothing larger was tried.

**It found one hole,** in `proven_end`. That took "every seat agrees" as a quorum too, but its answers come at different moments. With
three seats, one old disk could answer, catch up, and a second go back and answer, and so confirm a deposed leader. All of that would have to
fit into 50 ms, but the clause gained nothing there, so now only sure voters count.

**For elections and commits, "every seat agrees" holds.** With five seats it survives any two bad disks, which is more than "any four"
does, since the third holder is among them. No number of empty disks loses anything. What it gives up against the strict rule is this: an
old disk and an empty one of three, or an old one and two empty ones of five, can lose a record where the strict rule would stop. The model shows both.

## Stalls that were found by reading

Each has a scene in [`stalls.rs`](../crates/state/quorum/src/tests/stalls.rs), which failed first. None lost a record.

| What happened | Now |
|---|---|
| A start with the coordinators listed in another order marked every disk as damaged, and putting the order back did not help | A folder keeps its own seat until its voter is sure in another |
| After a power cut, the longest log was on a disk without a free byte. It won each election and failed its first write, and the other four gave way to it for ever | A voter whose disk fails while others give way to it stays away for four seconds |
| A leader reached two followers, of which one was in doubt. The other reached a quorum, and stayed loyal | Such a leader steps down |
| A reader that was not polled again held the lock for seeking the leader, so its client's appends all failed | The turn to seek runs out after 10 ms |
| A voter that had lost its marker to an abandoned replacement could not be vouched for | Vouching drops the marker |
| An idle leader that lost 90 ms at a time was replaced, since it sent a heartbeat only every third of its own ticks. That may be why the control log changed its leader on starved machines | A late tick sends one. One pause of over 120 to 150 ms still costs the lead, as it must for a quick failover |

New seats whose store was late advised `tidewater convert`. They now say that they wait for the store. The wait stays, since only the store
tells a new cluster from one that has lost its disks.

The three changes to the checker are as strict as what they replaced. But its last look at each disk went through the system's cache, and now sees only what was synced.

## On real processes

A check from outside, which shares no code with Tidewater, recorded every request to five coordinators, three gateways, the workers and both
feeds, and recomputed every answer. Each seed killed, froze, wiped and put back a seat under load, harmed one in a fifth way, had 18 s of random
faults, and then rebuilt the logs and restored a backup. **The aim was eight seeds of five minutes, and it was missed:** there were three busy
cores, which seeds 2 to 4 shared.

| Seed | Verdict |
|---|---|
| 1 | Held |
| 3 | Held |
| 2 | No wrong answer. But 13 alerts, from the last positions on, were not in the feed's topic when that was read, 2 s after the calls had drained. The topic had no hole before its end, so the feed was probably only late, which was not shown |
| 4, with TLS | One mark was dated a second before the earliest time that the check allows. The cause was not found |

No seed lost an acknowledged write. Seeds 2 and 3 first failed on a column that exports of `activity` have gained, and their records were judged again without it.

A cluster from `init`, under TLS and load, with disks of 64 MB, kept all 81,600 acknowledged edges through: one segment damaged on all five disks in
different places, two leaders' disks filled in turn, a restart of all in doubt with one disk full, all disks full, and the coordinators listed in another order and back.
A conversion by `up` of 420,000 edges was killed eight times, and lost none. No kill fell between the first seat's rename and the last.
1,500 new histories passed after the fixes.

## Speed

`testing/logbench` runs five voters as processes, with one thread each, and no TLS. Eight writers send 37 bytes an update every 4 ms. Times
count from when a record was due, and every record is read back. **The machine was busy:** eight cores, a load average of 20 to 70 on 32,
and one disk for all five and for others' builds. Each cell has three runs, in ms.

| Updates a second | p50 | p99 | Longest | Cores, all five |
|---|---|---|---|---|
| 200,000, on disk | 3.1, 3.4, 5.5 | 8.6, 8.8, **32** | 16, 16, 65 | 2.3 to 2.8 |
| 2M, on disk | 3.9, 4.1, 4.6 | 25, 26, 26 | 40, 41, 51 | 2.8 to 3.0 |
| 2M, in memory | 2.1, 2.1, 2.2 | 7.6, 8.8, 18 | 17, 21, 39 | 2.6 to 3.1 |

Ten earlier runs at 200,000 on disk had a p99 of 4.3 to 8.8, but for one of 15. One at 2M on disk had 240.

| Longest acknowledgement, at 200,000 on disk | Killed | Frozen for 2 s |
|---|--:|--:|
| The leader | 184, 185, 191 | 175, 183, 194 |
| A follower | 12, 13, 19 | 11, 11, 22 |

A wiped follower copied 210 to 260 MB and was sure again in 0.5 to 1.1 s, under 2M updates a second. With 12, 48 and 120 busy loops on
the voters' three cores there was no election in 15 s each, though p99 reached 152 ms.

**6M updates a second is too many.** One run with two threads a voter carried it, and three with one thread failed: the backlog grew until
appends timed out. A client now refuses at once beyond 64 MiB that wait, as the other logs do. That run was not repeated.

Not answering a mere notice of a commit saves a quarter of the messages. The cores went from 2.63 to 2.60, so it was taken out. A second
thread for each voter took the median p99 from 6.5 to 5.0, for a tenth more CPU.

## The 48 bugs that any log can have

The tests are in `crates/state/quorum/src/tests`. They cover the log's part of each bug. What a gateway, a backup or the collector does
with the log's answer is tested where it was.

| Bugs | Test |
|---|---|
| damaged-kafka-disk-stops-the-cluster, lost-first-segment-trims-every-replica, wrong-log-start-erases-every-replica, old-header-halts-the-local-log, missing-files-pass-for-a-trim | `after_a_full_stop_no_harm_to_any_one_file_loses_or_trims_anything` |
| one-brokers-disk-erases-the-others | `after_a_full_stop_an_old_or_empty_disk_erases_no_other` |
| damaged-segment-is-never-mended, damage-that-the-local-log-cannot-pass | `damage_in_one_segment_of_every_voter_is_found_and_mended` |
| damage-behind-a-checkpoint | The same, and `a_record_with_no_sound_copy_stops_only_the_readers_of_its_segment` |
| emptied-witness-stays-out, writes-into-a-replaced-file | `a_folder_that_is_emptied_or_put_back_under_a_running_voter_is_filled_again` |
| one-failed-sync-stops-the-cluster | `a_failed_sync_is_not_trusted_and_stops_nothing` |
| full-broker-disk-is-thrown-away | `a_full_follower_stops_nobody_and_keeps_its_log` |
| one-full-coordinator-fills-the-others | `a_leader_whose_disk_alone_is_full_steps_aside` |
| full-witnesses-never-make-room, idle-gateway-calls-itself-well | `full_disks_refuse_updates_but_take_small_records_until_a_trim_makes_room` |
| returning-witness-fills-its-disk | `a_voter_that_returns_after_more_than_its_disk_holds_skips_what_was_trimmed` |
| slow-controllers-elect-nobody | `voters_whose_disks_are_all_slow_elect_a_leader_and_keep_it` |
| log-that-takes-no-writes-looks-well | `a_leader_that_cannot_commit_says_so_without_being_sent_a_record` |
| stale-end-halts-a-leader, deposed-broker-halts-a-recovery, cut-off-gateway-gives-a-backup-without-acknowledged-writes, cut-off-gateway-refuses-a-reserved-id | `a_client_that_is_cut_off_with_a_deposed_leader_is_told_no_end`, `an_old_disk_does_not_help_a_deposed_leader` |
| trimmed-records-return-with-a-stale-tail | `a_deposed_leaders_tail_never_returns_after_a_trim_and_a_restart` |
| two-machines-with-one-brokers-id | `a_machine_that_has_lost_its_seat_elects_no_laggard` |
| replaced-coordinator-brings-back-its-list | `an_empty_replacement_takes_a_seat_while_the_old_machine_runs` |
| mistaken-replacement-evicts-a-live-broker, abandoned-coordinator-keeps-its-list | `a_live_machine_gets_its_seat_back_from_a_replacement_that_is_given_up` |
| move-waits-for-a-lost-broker, replacement-is-lost-too | `every_machine_can_be_replaced_in_turn_though_replacements_are_lost_too` |
| new-list-of-coordinators-stops-writes | `a_voter_with_a_wrong_list_of_seats_stops_nobody` |
| wiped-coordinator-waits-for-the-third | `a_wiped_voter_waits_for_the_third`. It stays, for the same reason |
| old-coordinator-draws-workers-away | `a_voter_with_another_clusters_log_neither_joins_nor_answers` |

That is 33. **The other 15 are not ported,** because no voter can see them:

- Eleven are of logs that go back on all disks at once: rolled-back-logs, short-rollback, young-write-vanishes,
  last-moment-lost-while-the-store-is-out, late-anchor-is-passed-over, late-loss-halts-nothing, halt-on-a-loss-could-not-be-accepted,
  supersteps-that-nobody-remembers, what-the-checks-of-the-logs-miss, backup-of-a-shortened-log-exits-0 and
  backup-of-a-halted-cluster-lacks-acknowledged-updates. The witnesses and the store's anchor guard those.
- Two are of old logs that go on after a rebuild: old-logs-acknowledge-just-after-a-rebuild and replaced-logs-acknowledge-again.
- Two are of when to trim: copies-go-before-a-checkpoint-is-seen-whole and lost-replica-fills-the-witnesses.

Whoever removes the witnesses must find each of them a new guard.

## What it does not do

- If every copy of a record is damaged, the rest of its segment cannot be read either. With one seat, that is any damage.
- A summary or a log's end that cannot be read at all keeps its voter out until the folder is replaced.
- With one seat, an old disk goes unnoticed. With three, two bad disks can lose a record.
- A virtual machine that is put back with its memory is found out only by a peer that has heard its later self.
- An old machine that reboots takes its seat back from its replacement. That loses nothing.
- The scrubber reads through the system's cache, so it finds damage only in what has left that.
- On several machines it has had [one calm run](where-the-time-goes.md), in which appends were slow. Records are compressed [above it](hosting-the-log.md#compression), so `SeatReader` and `admit` see them so.
- A trim needed no quorum, so one wrong request trimmed every copy. [That is mended](two-histories.md#trims).
- The summary lists every segment and is written each second, which is about 1 MB for an untrimmed terabyte.
- A leader whose disk is slow, but finishes each write within five seconds, keeps the lead and limits the rate.
