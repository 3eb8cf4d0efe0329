# A verdict for every promise, at `7ce4df5a`

A tester who wrote none of the code checked the 235 promises that were listed at `f19da5bc`, after most of the latest fixes.

## Method

- **Recordings.** Clients wrote and read while separate processes were killed, paused, cut off, given wrong clocks and robbed of unsynced data. Independent judges recomputed the answers from the record of requests.
- **Probes.** Short scenes on real clusters tried the promises that a recording cannot reach.
- **Known issues.** A promise that a known issue in the README breaks is Broken, even if every check here passed. Those issues were not shown again.
- **Builds.** Evidence is from `7ce4df5a` unless it says otherwise. The *earlier build* is `3f480342`, and the *oldest build* `f68eee47`, both from the same day.

Everything ran on three cores that the full test suite shared, so times say little. The runs are shorter than the earlier tester's. Six promises count as Broken only because of faulty memory.

| Seed | Log | Replicas, of workers | Window | Faults | Updates | Answers compared | Longest recovery |
|--:|---|---|---|--:|--:|--:|--:|
| 52107 | Kafka, three zones | 2 of 3 | 30 s | 7 | 37,727 | 4,374 | 153.2 s |
| 52202 | Kafka, three zones | 1 of 3 | 50 s | 2 | 34,244 | 5,921 | 61.6 s |
| 52310 | Local | 1 of 6 | 30 s | 13 | 68,195 | 9,101 | 28.0 s |
| 52502 | Kafka, three zones | 1 of 3 | 30 s | 1 | 18,702 | 5,523 | 6.7 s |

**Seed 52107 failed promise 27.** After a worker was cut off, and a broker and a worker were killed, one gateway did not answer a read without a floor in time, and the run ended 153 s later. Many such reads got 503 on all three gateways, while the health said `running`. No answer was wrong. The machine's load average was over 400, so starved cores are the likely cause, but that was not ruled out. The run was not repeated.

**Seed 52202 failed promise 50.** The last 22 alerts were not in the topic when it was read, 7 to 12 s after their writes, which came as a broker returned. All earlier ones were there or in a gap. The recorder does not wait for that feed, so the record cannot tell late from lost. Seed 52502, with the loss of a broker and a wait of 25 s at the end, had every alert.

**Seed 52310 failed promises 107 and 129 as the list words them.** A case on one number `continues` while that number is in the graph, where the list asks for two. The manual and the changelog now say so. With that rule in the judge, the same record passes.

**The judges can fail.** Of 24 lies that were put into a record of the earlier build, 23 were caught under the intended promise. The last had doubled a call of a handed-over source in place of a feed's, and was caught under 134. On a feed's call it was caught under 46.

**The judges and the recorder changed in five ways.**

- The exports `cleared` and `activity` must now list numbers without an edge, as the manual says.
- A mark's time may be as early as its batch's first attempt. The judge had taken the first attempt to end, and so called one right time a second early, in a recording of the earlier build. Nobody else has checked this change.
- A case on one number continues, as told above. Nobody else has checked this change either.
- Seed 52502 waited 25 s for the feed of alerts, where the others waited 2 s.
- For 72, an earlier tester made the recorder ask for a model other than the one served. That was checked here: the failed run had asked for the model that a shadow had just promoted, and the judge is as strict as before.

## Counts

| Verdict | Promises |
|---|--:|
| Held | 81 |
| Held in part | 118 |
| Broken | 31 |
| Not checked | 5 |

## Verdicts

| No. | Promise | Verdict | Evidence |
|--:|---|---|---|
| 1 | An acknowledged update is never lost | Broken | Known issues: the last second of writes can vanish if most witnesses lose their disks too; old logs that a rebuild could not reach can acknowledge writes; a write under a closed id can get a plain 200. 4,546 checks of the records passed. |
| 2 | Synced on three replicas first | Held in part | 3 checks of the records passed. Probe: nothing was acknowledged with three of five brokers frozen. The copies on disk were not counted. |
| 3 | A repeated id applies once | Broken | Only with faulty memory. Known issue: without ECC, a changed bit in some bookkeeping can go unnoticed. 194 checks of the records passed. |
| 4 | A batch applies whole or not at all | Held | 194 checks of the records passed. |
| 5 | A refused batch has no effect | Held | 634 checks of the records passed. |
| 6 | Positions rise, and name one batch | Held | 5,228 checks of the records passed. |
| 7 | Each operation does what the API says | Held | 194 checks of the records passed. |
| 8 | Closed and reserved ids | Held | 2,083 checks of the records passed. |
| 9 | Data that cannot be replaced is never deleted | Broken | Known issue: a store that is exchanged for a copy, which is then discarded, is among the five combinations that cannot be survived. |
| 10 | The graph is exact at each cutoff | Broken | Only with faulty memory. Known issue: without ECC, a changed bit in some bookkeeping can go unnoticed. 1,932 checks of the records passed. |
| 11 | `fraud` is exact | Broken | Only with faulty memory. Known issue: without ECC, a changed bit in some bookkeeping can go unnoticed. 24,919 checks of the records passed. |
| 12 | `cdlp`, `pagerank` and `suspicion` are exact | Broken | Only with faulty memory. Known issue: without ECC, a changed bit in some bookkeeping can go unnoticed. 464 checks of the records passed. |
| 13 | Inquiries are exact | Broken | Only with faulty memory. Known issue: without ECC, a changed bit in some bookkeeping can go unnoticed. 1,435 checks of the records passed. |
| 14 | No result depends on placement or replica | Broken | Known issue: a replica with wrong results is served until the next comparison. 24,919 checks of the records passed. |
| 15 | `verify` says "exact" only if it is | Held in part | 15 checks of the records passed. Probe (earlier build): it called a faulty replica wrong, and the sound one exact. `run` was not compared with a cluster. |
| 16 | `train` learns, and reports on what was held out | Held | Probe: outcomes cut its errors on the same graph from 11 to none. Outcomes chosen by a coin gave a report of chance (earlier build). |
| 17 | Each vertex has one owner | Held | 2,694 checks of the records passed. |
| 18 | Vertices move, and the cut falls | Held in part | 4 checks of the records passed. Placed imports were not judged. |
| 19 | Each read is of one superstep | Held | 18,303 checks of the records passed. |
| 20 | The superstep never goes back | Held | 29,062 checks of the records passed. |
| 21 | A superstep means one cutoff | Held | 5,183 checks of the records passed. |
| 22 | `min_cutoff` is kept | Held | 1,355 checks of the records passed. |
| 23 | An export is whole, or breaks | Held | 2,795 checks of the records passed. |
| 24 | A pin's exports agree | Held | 5,313 checks of the records passed. |
| 25 | The clients retry, and never go back | Held in part | Python's retries, forks and failover held (oldest build, and 210). The Rust client was used only through the commands. |
| 26 | No fault gives a wrong answer | Held | 23 checks of the records passed. |
| 27 | Faults cost only time | Broken | Known issues: with nodes on two machines whose clocks never agreed, calls are refused; a large replica may not catch up between faults; some old stalls are unexplained. Seed 52107 also failed it, as told above. 14 checks of the records passed. |
| 28 | No node ends because of another, or of a client | Held in part | 274 checks of the records passed. No hostile clients were tried. |
| 29 | The rest carry on without a lost node | Broken | Known issue: writes pause if one coordinator is down and another wiped. 5 checks of the records passed. |
| 30 | An empty or old node catches up first | Held | 2 checks of the records passed. |
| 31 | So does a broker or a controller | Held in part | Only one machine's old or empty disks were tried. |
| 32 | A lost checkpoint costs only a replay | Held | Probe: with every checkpoint deleted or damaged, the cluster came back exact. |
| 33 | Scores are served through a loss | Held | 4 checks of the records passed. |
| 34 | Replicas hide a fault, and agree | Broken | Known issue: a replica with wrong results is served until the next comparison. 4,374 checks of the records passed. |
| 35 | A sick worker is replaced, and returns | Held in part | Unreachable workers and those without the store were kept out (earlier build). A somewhat slow one fails no check and is kept, which is a known issue. |
| 36 | Resizing and new settings lose nothing | Held | 1 check of the records passed. |
| 37 | A node with the wrong store is left out | Broken | Known issue: with `imports_in_store_only`, an S3 server that is exchanged twice within one upload can lose that chunk. A private store was left out (oldest build). |
| 38 | A stray record halts, or is passed over | Held | 1 check of the records passed. |
| 39 | A full disk loses nothing | Held in part | Only the store's disk was filled, with nothing lost (earlier build). |
| 40 | Health tells the truth | Held in part | 1,020 checks of the records passed. Judged only: late results are not `running`. A cut-off gateway said so (oldest build). |
| 41 | Calls count until the window ends them | Held | 18,088 checks of the records passed. |
| 42 | No one wrong clock empties the graph | Broken | Known issues: wrong dates can end a third of the window; a new cluster on one machine believes its clock. 3 checks of the records passed. |
| 43 | A full windowed cluster takes inserts again | Held | Probe: it did so by itself after a long run of refusals. |
| 44 | An import that exits 0 is whole | Held | 9,028 checks of the records passed. Probe (earlier build): 12 million rows all counted. |
| 45 | An import may be repeated | Broken | Known issue: with `--id`, two calls with one id between the same numbers pass for one. 9,028 checks of the records passed. |
| 46 | A feed applies each record once | Broken | Known issues: with `--same-calls`, a restart between two equal calls leaves out both; forged marks make a feed skip calls; history that an earlier release's feed skipped can count twice. 11,608 checks of the records passed. |
| 47 | Dead letters count once | Broken | Known issue: letters that are recovered while a new source is behind them can count twice. 25 checks of the records passed. |
| 48 | Each crossing is told once | Held | 53,413 checks of the records passed. |
| 49 | `progress` and `delayed` are true | Held in part | 402 checks of the records passed. Only `delayed` was judged. |
| 50 | `feed alerts` delivers at least once | Held in part | 315 checks of the records passed. Seed 52202 ended with its last 22 alerts not yet in the topic, as told above. |
| 51 | A backup restores the same graph | Held in part | 9 checks of the records passed. A backup of replicas that have halted on a difference was not tried again after its fix. |
| 52 | `restore` checks first, and can be repeated | Held in part | It refused a used cluster (oldest build). No restore was interrupted. |
| 53 | Inserts are refused near the memory limit | Held | Probe: refused at about 103 of 128 MiB. |
| 54 | Writers get 429 when supersteps lag | Held | Probe: refused after 30 s of frozen workers, and all that was acknowledged applied. |
| 55 | No client can harm the rest | Broken | Known issue: one greedy reader more than doubles everyone's delay. |
| 56 | No graph stops the computation | Held in part | Probe: a hub of 60,000, a clique of 400 and ids alike in their low bits were exact. Larger ones were not tried. |
| 57 | Nothing else grows with age | Held in part | Probe: the store and the workers' memory were level, but over 100 s only. Workers' disks swung between 300 and 900 KiB, which failed the probe's bound in one run of three. |
| 58 | Roles, and revocation | Held | 510 checks of the records passed. Probe: a revoked token got 401 after 2.2 s. |
| 59 | A source belongs to its first token | Held | 300 checks of the records passed. |
| 60 | Nothing is open without TLS and a login | Held in part | Probe: a peer of another authority was not admitted. Web pages were kept out (oldest build). Listening beyond loopback was not tried. |
| 61 | The audit file records each act | Held | 7,621 checks of the records passed. A client that hangs up no longer leaves a mark without an outcome. |
| 62 | No numbers or tokens in logs or metrics | Held in part | 8 checks of the records passed. Files and logs were searched, but not the gateways' metrics. |
| 63 | Bad input gets a clear 4xx | Held | 372 checks of the records passed. |
| 64 | Trouble shows only as silence, 503 or 429 | Held | 54,061 checks of the records passed. |
| 65 | The converging programs are exact | Broken | Only with faulty memory, as for 10. `wcc`, `bfs` and `kcore` were exact (oldest build). 297 checks of the records passed. |
| 66 | A failing program is switched off | Held in part | Probe: switched off by order, its reads got 409, also after a restart. No program panicked. |
| 67 | Evidence is of one superstep | Held | Probe: it named its cluster, program and model, and agreed with a query. |
| 68 | `train` and cleared numbers, passes and samples | Held in part | Probe: random flags kept no pass. Clearances cut 464 false alerts to 4 (earlier build). The memory of `--sample` was not measured. |
| 69 | The test kit for programs | Not checked | It needs a Rust build, which this check did not make. |
| 70 | Replicas compare digests | Held in part | A faulty replica of two was found (see 158). Three replicas and the rule on trimming were not tried. |
| 71 | Nobody is answered from a shadow | Held | 1 check of the records passed. Probe: served scores stayed as they were until the promotion. |
| 72 | Replicas take turns, with no pause | Held in part | Pauses were not timed, and no rolling upgrade was tried. |
| 73 | A replica never shrinks below its graph | Held in part | Probe: a full replica kept a retired worker. Faults of the store were not judged. |
| 74 | Alerts move on from a failed replica | Held | Probe: 120 crossings were each told once, with no gap, through a freeze and a kill. |
| 75 | Every answer names its cluster | Held in part | 238 checks of the records passed. The clients' errors were not judged. |
| 76 | A cluster keeps to its own objects and logs | Held in part | Another cluster's checkpoints were left alone, and a rolled-back control log refused (oldest build). |
| 77 | A backup is complete, and replaces only its own | Broken | Shown here, and not a known issue: if the old backup has a damaged copy of a case that has since been mended, `--overwrite` keeps the damaged one and exits 0. 3 checks of the records passed. |
| 78 | A restore may take any shape | Held in part | 3 checks of the records passed. Only restores under `up` were tried. |
| 79 | Trimming waits | Held in part | Probe: a restart did not shorten a wait of 20 s. Defaults, wrong clocks and old imports were not tried. |
| 80 | All commands read files alike | Held in part | `import` was tried (187, 190), but not compared with the others. |
| 81 | A bad row stops an import | Held | Probe: exit code 1 with nothing sent, and 3 with `--rejects`. |
| 82 | A file is known by its calls | Held in part | Probe: an overlapping file was refused. Two importers at once were not tried. |
| 83 | Declaring an import changes no result | Held in part | Probe: a small import that was never ended held nothing back, and was exact. Large ones were not timed. |
| 84 | A feed never drops a call | Broken | Known issues: with `--same-calls`, a restart between two equal calls leaves out both; forged marks make a feed skip calls; recovered letters can count twice. |
| 85 | A worker stays within 1.25 times its limit | Held in part | Probe: under a flood of inserts the peak stayed within that. Other floods were not tried. |
| 86 | Every request is charged | Held in part | Probe: refused writes added nothing to the log. Chunks were not tried. |
| 87 | An analyst's sources | Held | Probe: it could take and see only its own. |
| 88 | The audit file says which marks took effect | Broken | Known issue: while the audit file fails, an import beside a stream waits. 13,521 checks of the records passed. |
| 89 | The nodes' ports say who is ready | Held in part | Probe: a worker alone was not ready; a working one, a coordinator and a feed were, and named no number. |
| 90 | A planned restart of a broker stalls under a second | Not checked | Too short a time to judge on three shared cores. |
| 91 | A log that lost a witnessed record halts | Broken | Known issues: the last second of writes can vanish unnoticed if most witnesses lose their disks too; old logs can acknowledge writes after a rebuild. |
| 92 | `Tidewater-Write` tells a lost write | Held in part | 894 checks of the records passed. No write was truly lost, so no 409 was due. |
| 93 | `rebuild` misses nothing | Held | 3 checks of the records passed. |
| 94 | Any one zone may be lost | Held in part | 1 check of the records passed. One zone was lost, after a full stop. |
| 95 | A failed broker is fenced, and rejoins | Held in part | A broker whose clock is set back now rejoins. The time to fence one was not measured. |
| 96 | No fencing below three copies | Held in part | Probe: writes went on with two of five brokers frozen, and stopped with three. The zones of each write were not counted. |
| 97 | A lone replica repairs in place | Held | 2 checks of the records passed. See also 148. |
| 98 | Workers join and leave in one epoch | Held | 1 check of the records passed. |
| 99 | Programs and model change only when asked | Broken | Shown here, and not a known issue: a coordinator that is away from one rebuild to the next brings back its old programs. 4 checks of the records passed. |
| 100 | A superstep has one model | Held | 405 checks of the records passed. |
| 101 | Call fields count once | Held in part | 1,747 checks of the records passed. Windows were under a minute. |
| 102 | Conditional marks, and their exports | Held | 1,005 checks of the records passed. The exports now list numbers without an edge too. |
| 103 | SQL is exact | Held | 1,447 checks of the records passed. |
| 104 | Bad SQL is refused | Held | Probe: five malformed or unsupported statements got 400. |
| 105 | A rule's feed tells each change | Held in part | 19,866 checks of the records passed. The judge cannot see an alert that is lost right after a gap. |
| 106 | Snapshots are kept, and `history` is exact | Held | 508 checks of the records passed. |
| 107 | Cases are kept, and exact | Held | 93 checks of the records passed. See the note on seed 52310. |
| 108 | Programs for a release keep working | Held in part | 0.1.0's model and `--milliseconds` worked. Old clients were not run. |
| 109 | A release's data opens in later builds | Held in part | Probe: data folders and backups of both releases gave the same exports. Not tried: Kafka's logs, tokens, snapshots and cases. |
| 110 | The example queries run | Held | Probe: all 14 gave the same rows by HTTP, the command and Python. |
| 111 | The columns of `subscribers` | Held | 193 checks of the records passed. |
| 112 | The times of `edges` | Held | 219 checks of the records passed. |
| 113 | `calls` and `links` | Held in part | 185 checks of the records passed. Windows were under a minute. |
| 114 | `neighbours` | Held | 85 checks of the records passed. |
| 115 | `path` | Held | 105 checks of the records passed. |
| 116 | Every clause and function works | Held in part | Probe: a sample did. Division by zero and empty aggregates give null, as the changelog now says. |
| 117 | Empty results are null | Held in part | Probe: they are, and meet `IS NULL`, as the changelog now says. `converged` was not tried. |
| 118 | All formats hold one answer | Held in part | Probe: CSV and a stream agreed. Parquet was not compared. |
| 119 | Queries of one pin agree | Held in part | 4,657 checks of the records passed. The two minutes were not waited for. |
| 120 | The limits of SQL | Held in part | Probe: length, columns and depth were refused. The limits on rows were not tried. |
| 121 | Named numbers are read alone; scans take half a core | Held in part | Probe: scans took at most about half a core of each worker. Naming numbers cost a third of a scan (earlier build), but that did not show in this build's run on starved cores. |
| 122 | A query plus alerts equals a later query | Held in part | 21,583 checks of the records passed. As for 105. |
| 123 | Unfit rules get 422 | Held | Probe: four kinds did. |
| 124 | A rule's Kafka records | Held | Probe: they named the rule, and after a gap every match came with `catch_up`. |
| 125 | Even brief crossings are told | Held in part | 24,764 checks of the records passed. As for 105. |
| 126 | The keys and gaps of `feed alerts` | Held in part | Probe: records were keyed by subscriber, and a gap reached all three partitions. Repeats were not compared. |
| 127 | A snapshot's name and contents | Held | Probe: its name, rows and metadata were right, and `--every` repeated it. |
| 128 | `history` | Held in part | 508 checks of the records passed. Only the routes were judged. |
| 129 | `case show` and `case list` | Held in part | 46 checks of the records passed. Only the routes were judged. A case on one number now `continues`, as the changelog says. |
| 130 | The routes for the past agree with the commands | Held in part | 47 checks of the records passed. Only the routes were judged. |
| 131 | A mark keeps its reason, name and time | Held | 709 checks of the records passed. |
| 132 | Marks have a budget | Held | Probe: refused after 62,000 at two workers of 128 MiB, as documented. |
| 133 | `/v1/sources` is true | Held in part | 852 checks of the records passed. Only owners and highest ids were judged. |
| 134 | After a handover the old owner has no effect | Held | 4,432 checks of the records passed. |
| 135 | Fields mean the same everywhere | Held in part | Probe: defaults and bounds held by JSON. |
| 136 | The forms of an IMEI | Held in part | Probe: a grouped one was read, and a rounded one refused. |
| 137 | Fields need a window and a weight of 1 | Held in part | Probe: a weight of 2 got 422. |
| 138 | `expire` leaves the activity | Held in part | 148 checks of the records passed. Windows were under a minute. |
| 139 | What an activity keeps | Held in part | 744 checks of the records passed. Windows were under a minute. |
| 140 | `activity` and `recent` | Held in part | 1,037 checks of the records passed. Windows were under a minute, and no count saturated. |
| 141 | `export activity` | Held in part | 148 checks of the records passed. `--activity` was not tried. |
| 142 | Calls far ahead wait | Broken | Known issue: wrong dates can still end up to a third of the window. |
| 143 | An import rejects a few stray dates | Held | One such row was rejected (oldest build). |
| 144 | The graph from before a leap is kept | Held in part | It was kept in one scene (oldest build). |
| 145 | Future calls get 422, and late ones no effect | Held | Probe: both held. |
| 146 | While clocks are in doubt | Held in part | One gateway's and one machine's wrong clock ended nothing (oldest build). |
| 147 | A lost worker is noticed, and repaired | Held in part | 2 checks of the records passed. Delays were not timed. |
| 148 | The leader, a machine or a zone is repaired | Held in part | 1 check of the records passed. Probe: the leader, and a machine of two workers, were repaired exactly in the same epoch. A zone was not tried. |
| 149 | The status counts repairs | Held in part | 2 checks of the records passed. The counts rose with each repair in 148. Fallbacks were not judged. |
| 150 | Supersteps go on in a resize | Held in part | 1 check of the records passed. One worker joined and left at a time. |
| 151 | After `retire`, a worker may be switched off | Broken | Shown here, and not a known issue: if a worker is paused right after a pin is taken, `retire` returns while the pin still needs it. A later pause is now waited out. 1 check of the records passed. |
| 152 | Spares | Held in part | Spares took part in the recordings, but were not judged closely. |
| 153 | Reads and writes in a recovery | Held in part | Probe: writes were taken for 30 s while all workers were frozen. |
| 154 | The number of replicas can change | Held in part | It changed with exact results (oldest build). Trimming was not judged. |
| 155 | One end of a slow link is left out | Not checked | The test machine's kernel cannot delay a link. |
| 156 | Migration pays for itself | Broken | Known issue: each repaired loss raises the cut, so the soak fails. |
| 157 | Migration can be steered | Held in part | Probe: pause, resume, a rate and `hash` worked. `frozen` was not tried. |
| 158 | `trust` and `verify` find the right replica | Held | Probe (earlier build): they did, with a program that was made faulty in one replica. |
| 159 | The status says what a zone's loss would cost | Held in part | Probe (earlier build): a zone became critical once the other replica froze. In this build the probe failed: for some seconds, as after a start, every zone was called critical though both replicas were listed in step. |
| 160 | Three zones get five copies | Held | Probe: five copies, on brokers as two, two and one. |
| 161 | How fast a broker is fenced | Not checked | Too short a time to judge on three shared cores. |
| 162 | Weakened topics take no writes | Held in part | Probe: none was acknowledged under a weaker `min.insync.replicas` or `flush.messages`, and writes resumed. Properties were not tried. |
| 163 | Kafka starts in any order | Held in part | 3 checks of the records passed. A power cut during the brokers' restart no longer leaves them without a leader (earlier build). `--replaces` was not judged. |
| 164 | After several brokers' disks are lost | Held in part | Probe (earlier build): with two of four copies emptied, it went on with everything. The loss of all was not tried. |
| 165 | The S3 store | Held in part | Probe: with keys and a stand-in server, the loss of one of two endpoints cost nothing. A role needs AWS. |
| 166 | A write needs any two coordinators | Held in part | Probe: writes went on with two of three. That they do not wait for the store was not judged. |
| 167 | A coordinator's lost or full disk | Held in part | 1 check of the records passed. Emptied disks were tried. A returning coordinator's nearly full disk no longer stopped writes in one scene. |
| 168 | Coordinators can be moved | Held | Probe: two were added and both old ones switched off, with nothing lost. |
| 169 | Nodes with the wrong logs are cut off | Broken | Known issue: old logs and coordinators that a rebuild could not reach can acknowledge writes while their store is out. |
| 170 | `rebuild` deletes nothing, and refuses a loss | Held in part | 42 checks of the records passed. Only the new identity was judged. |
| 171 | Supersteps rise even after a lost write | Held in part | They did after a return to a cold copy (oldest build). |
| 172 | Damage to the local logs | Held in part | A control file that was cut short cost nothing (oldest build). |
| 173 | One flipped bit in the local log is put right | Held | Probe: a replay through such a record was exact. |
| 174 | A halted cluster stays up, and says why | Held in part | It did, and went on once its log was back (oldest build). |
| 175 | Changed bits never reach an answer | Held in part | Probe: ids were changed in a worker's memory. It ended, and no export was wrong. Other kinds of data were not changed. |
| 176 | What a restore keeps | Held in part | 3 checks of the records passed. Only restores under `up` were tried. |
| 177 | A cold copy starts again | Held in part | It did, in one scene (oldest build). |
| 178 | 0.1.0's data opens as it is | Held in part | Probe: its folder and backup gave the same graph, ids, marks and scores. Its Kafka log was not tried. |
| 179 | An upgrade does not change what is served | Held | Probe: `up` remembered its window and programs. A promoted model now outlasts an upgrade. |
| 180 | A file of 0.1.0 never counts twice | Held | Probe: importing it again added nothing. A feed of the same calls now stops, and doubles none. |
| 181 | A model of version 3 | Held in part | Its results matched, and its hubs showed as not scored (oldest build). |
| 182 | One replica takes up a new model | Held in part | 2 checks of the records passed. That no checkpoint was loaded was not judged. |
| 183 | `shadow compare` is true | Held in part | Probe: its counts equalled the change that the promotion made. Its figures for `--outcomes` were not recomputed. |
| 184 | What a promotion keeps | Held in part | Only the model was promoted. |
| 185 | `verify --cutoff` uses the model of its time | Held in part | It did (oldest build). `--rescore` was not judged. |
| 186 | An epoch has one binary | Held | Probe: a worker of another build was listed and left out. |
| 187 | The forms of files | Held in part | Probe: gzip, UTF-16, four separators, a title, JSON lines and Parquet were read. Not tried: zstd, a bad checksum. |
| 188 | The forms of numbers | Held in part | National numbers were read rightly by HTTP (oldest build). |
| 189 | What is printed is read back | Held in part | It was by HTTP (oldest build), and in the console (214). |
| 190 | The forms of times | Held | Probe: eleven forms gave one time, and five doubtful ones were refused. |
| 191 | Equal rows are refused until told | Broken | Known issue: with `--id`, two calls with one id between the same numbers pass for one. |
| 192 | A damaged index gives a refusal | Held in part | A feed stopped at a damaged index, and doubled nothing. `--reindex` was not tried. |
| 193 | An import's memory, and its rejects | Held in part | Probe: 12 million rows took under 300 MiB, and a formula was guarded. The 15 minutes were not waited for. |
| 194 | A feed resumes where the cluster says | Held in part | 2 checks of the records passed. Only its catching up was judged. |
| 195 | A feed claims its sources | Broken | Known issue: a writer with a feed's token can forge its marks. |
| 196 | Dead letters are applied by a better mapping | Held in part | Probe: a letter had its headers, and applied once. None was given up. |
| 197 | `suspicion` is as defined | Held | 405 checks of the records passed. An independent program got the same bits. |
| 198 | An explanation adds up | Held in part | 186 checks of the records passed. The sentences' figures were not counted. |
| 199 | Cleared numbers and hubs | Held in part | Probe: a hub was scored with no fall at 1,024 contacts. |
| 200 | Ringing more strangers never costs points | Broken | Known issue: about 4 alerts in 100 lapse as their numbers begin to ring strangers. |
| 201 | A lone caller scores 500 to 727 | Held | Probe: so at 16, 64, 300 and 1,500 contacts. |
| 202 | The published recall can be had again | Held in part | Ordinary fraud, as shipped and from flags, gave the published figures (earlier build). There was no time for the rest, or to make the model again. |
| 203 | `threshold` | Held in part | An old snapshot was left out (oldest build). |
| 204 | What `train` reads and writes | Held | Probe: it trained from exports and outcomes, wrote its review, and the digest was the file's SHA-256. |
| 205 | The standard algorithms | Held in part | Probe: an unreached vertex was null. Graphalytics' outputs were not compared. |
| 206 | A Python write applies once | Held | Probe: a second client's repeats were skipped, counted and warned of. |
| 207 | A failed Python write says what was saved | Held in part | It did, in one scene (oldest build). |
| 208 | A frame is sent as it stands | Held in part | Several odd frames were read rightly or refused (oldest build). |
| 209 | Threads and forks may share a client | Held in part | A forked child lost no write (oldest build). |
| 210 | A frozen gateway is passed over | Held | Probe: within 0.6 s on starved cores, and within 0.22 s in the earlier build. Patience and `https://` held too. |
| 211 | Every client method works | Held in part | Queries, writes, reads and alerts were used from Python, but not every method. |
| 212 | A console mark never undoes a colleague's | Held | The project's own browser tests passed (earlier build, with the same console). |
| 213 | The console's export | Held | As for 212. |
| 214 | The console's search and numbers | Held | As for 212. |
| 215 | The console's views | Held | As for 212. |
| 216 | The console's warnings | Held | As for 212. |
| 217 | The console loads nothing from elsewhere | Held | As for 212. |
| 218 | A read without a floor is never older | Held | 9,381 checks of the records passed. |
| 219 | Answers fit `/openapi.json` | Held in part | Probe: about 100 answers fitted. A query's answer did not in the earlier build, which is mended. Most routes of administration and imports were not tried. |
| 220 | Each bound can be used in full | Held in part | Probe: five bounds and the budget of pins held. Other budgets were not tried. |
| 221 | A token is slowed | Held in part | Probe: a rate of 200 a second was kept. The default rate, inquiry work and handshakes were not tried. |
| 222 | What happens as memory fills | Held in part | Probe: at 80% inserts got 429, while reads, expiries and flags went on. The steps at 75% and 115% were not tried. |
| 223 | Tokens bring mutual TLS | Held in part | Probe: `up` refused to resume with less. |
| 224 | What a client without a token gets | Held | Probe: only health checks and static files. The file of tokens held none in clear. |
| 225 | Queries are audited, through rotation | Held | 1,447 checks of the records passed. Probe: no query was missing after eight rotations. |
| 226 | Certificates are renewed by three restarts | Held | Probe: node by node, with nothing lost. A gateway's certificate did not pass for a node's. |
| 227 | The guides work as printed | Held in part | Probe: the README's import and the guide to training worked, on a smaller graph. The guide to programs needs a build. |
| 228 | The order of settings, and exit code 78 | Held in part | Probe: flags beat the environment, which beat the file. A misspelt setting gave 78. |
| 229 | Status, metrics and alerts agree | Held in part | A cut-off gateway showed as such (oldest build). The alert rules were not fired. |
| 230 | Freshness at 5M subscribers | Not checked | It needs a quiet machine of 32 cores. |
| 231 | 400M subscribers on 600 workers | Broken | The README says that the drill misses its targets. It cannot be run on one machine. |
| 232 | What a revocation ends | Held in part | Probe: a bad line affected no other token. Feeds were broken off (oldest build). |
| 233 | No redirection, and no secret printed | Held | Probe: neither client followed one, and a bad property was named by its line. |
| 234 | Work stops when its client hangs up | Held in part | Probe: workers were idle a second after scans were abandoned. No scorer panicked. |
| 235 | A backup reads back, and supersteps never go back | Held in part | Supersteps rose after a restore (oldest build). A damaged checkpoint was not tried. |

## Afterwards

A developer (a model) added this. The finds behind 77 and 99 were then mended ([one](../bugs/overwrite-prefers-a-damaged-case.md), [the other](../bugs/second-rebuild-undoes-settings.md)), and their scripts pass. That behind 151 is a known issue.
Those fixes, one of a witness's trimming and two of feeds and imports came after the build that was checked here.
