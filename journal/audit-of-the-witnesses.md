# The audit of the witnesses

[Witnesses](anchors.md), leaping superstep numbers, shared cutoffs, exact imports and the rule on leaps of stream time each changed what a fault does. So a model that had written none of them repeated [the audit](../docs/audit.md)
on a release build of `2f9d59b`. It found no regression, and three faults in the check itself. The machine had 32 cores and a load of 80 to 400. The witnesses then changed again, so [part was repeated](#again-on-1d0cecd) on `1d0cecd`. **Nothing was run on a later commit.**

## The runs

No run broke a promise, no node ended by itself, and none of these runs was repeated. The first four had three minutes of random faults. The last two ran on a development build of the same commit, with chosen faults:
witnesses on empty and old disks, in turn with crashes of every process, the old and the empty leader, and strays in transactions.

| Seed | Coordinators, replicas, window | Faults | To a witness's disk | Requests | Answers compared, at cutoffs | Longest recovery | The feed caught up in |
|---|---|---|---|---|---|---|---|
| 3901 | 3, 2, none | 37 | 2 | 17,165 | 17,693 at 1,080 | 13.8 s | 0.1 s |
| 3902 | 3, 1, 50 s | 40 | 2 | 22,472 | 18,948 at 1,337 | 15.2 s | 0.0 s |
| 3903 | 2, 2, 50 s | 47 | 1 | 22,641 | 24,501 at 1,615 | 6.2 s | 24.7 s |
| 3904 | 2, 1, none | 22 | 0 | 27,196 | 23,075 at 2,058 | 15.1 s | 0.0 s |
| 3906 | 3, 1, 30 s | 8 | 5 | 14,140 | 11,036 at 670 | 13.6 s | 0.0 s |
| 3907 | 2, 2, 30 s | 8 | 4 | 12,108 | 7,322 at 381 | 13.5 s | 3.2 s |

What `4e79d53` stored opened whole with both kinds of log, resumed and restored. All 46 cases of files as people save them were right.

## What was wrong with the check

**It gave the feed 2 s to catch up, where it meant 90.** An earlier run, of seed 3, lacked the feed's last 15 calls after all brokers had been killed. The check added up all the feed's marks to see how far it had read, and one of those is the topic's id, here 2.5e18.
The feed had lost nothing: its marks stood at 613 of 628 records, just below those calls. It had rejoined its group under a new name, and Kafka waited out the old name's 10 s session. By the broker's log it got its partitions two to three seconds after the last export.

The check now adds up, for each partition, the greater of its own lowest open id and its `:read` mark, and a feed that is not there in 90 s breaks P46. A first attempt took `:read` alone, and accused `4e79d53` falsely, since a partition without gaps has no such mark.
The wait is needed: in seed 3903 a broker's connections had just been reset for 35 s, and the feed took 25 s more.

**It never harmed a witness's disk.** It gave coordinators no `dir`, since they had needed none, and it always ran two. Each now has a disk that is emptied or put back like any other, and half the seeds have three.

**Two scenes passed without being set.** They are the last two below.

## The scenes

Of 151 scenes of earlier bugs, 145 exited 0, one exited 1, and five could not be set. The six passed on `4e79d53`. Each changed copy passed on `2f9d59b`, with the original's verdict. The copies and the changes to the runs have had no second reader.

| Scene | Why | The copy | The same in the repository |
|---|---|---|---|
| `alert_feed_forgets_its_place`, which exited 1 | It judges a second reading of the topic, by a consumer that gives up after 3 s, and an empty reading fails. The load was about 400. The feed's last line shows that it began at the present, which it does only after sending a gap. That the reading was empty is inferred: it was not kept, and six more at a load of 250 were whole | Judges the reading that has the last alert | `a_feed_of_alerts_without_its_place_tells_a_gap` |
| `machine_on_a_copy_outvotes_the_store` | It must write 1.33M rows in 90 s, and had not seen a trim by then, at that load. At a load of 140 that took 63 s, and 67 s on `4e79d53`, and it held | None | `no_one_machine_outvotes_the_others_about_the_store` |
| `mixed_builds_give_scores_of_neither` | A restart keeps the served model, so its two builds gave the same scores | Asks for the built-in model | `a_worker_of_another_build_is_left_out_and_the_status_says_why` |
| `one_machines_clock_empties_graph` | It starts one of `up`'s coordinators alone on an empty disk, which now waits for the others | Lists two, which keep their disks | `one_of_two_machines_does_not_outvote_the_other_and_punctual_calls_go_on` |
| `repeated_chunk_freezes_results` | Its files share a row | Adds `--anyway` | `repeated_chunks_neither_begin_a_full_run_nor_hold_one_open` |
| `tokens_cut_a_first_import_short` | The same | The same | In part, without tokens: `a_first_import_shows_as_a_whole_and_holds_up_no_question_about_sources` |
| `dead_replica_refuses_inserts`, which held, but once lost its scene on an earlier build | It inserts until the full replica has the highest superstep. With shared cutoffs that is seldom, so the other can fill too | Sends marks once one is full | `a_replica_that_was_full_when_it_froze_refuses_no_insert` |
| `long_outage_passes_the_memory_limit` | Its one call waits, so nothing expired | Runs `confirm-time`, and requires the leap. Half of 3M edges left, at 0.89 times the limit | `most_of_a_large_graph_leaves_the_window_at_once_within_the_limit_and_the_epoch` |
| `large_snapshot_ends_both_coordinators` | It counts to 2,500 supersteps by their number, which now leaps | Counts the writes that have shown | In part, without a cluster: `the_snapshot_of_ten_replicas_of_4096_workers_fits_in_a_record` |

Not run: `largest_hub_crashes_its_worker_for_good`, and the scene of a broker's lost registration.

## The scripts of release 0.1.0's known issues

Those that have left `testing/open-bugs` were run as `4e79d53` has them. [The fault model's entry](fault-model.md#the-31-bugs-of-release-010) names the tests that replace them, which this check did not read.

| Outcome | Scripts |
|---|---|
| Exit 0 | `brief_crossing_is_lost_with_its_replica`, `damage_at_a_checkpoints_cutoff_halts`, `damage_in_the_control_log_stops_up`, `gateway_left_with_the_old_store_takes_writes`, `indexes_outlast_the_window`, `lone_clock_dates_calls_and_stops_inserts`, `new_cluster_believes_a_wrong_time`, `one_call_ends_a_replay`, `rows_from_the_middle_count_twice`, `topic_is_weakened_as_brokers_drop_out`, `two_spoilt_bits_cancel`, `write_known_only_to_an_absent_store` |
| Exit 0 once adapted | `control_log_goes_back_twice` and `control_log_goes_back_with_a_disk`. As written they get no answer, with one coordinator of two and a store that takes no puts. The copies list one, whose disk goes the way of the worker's |
| Exit 1, as the documents admit | `foreign_kafka_elects_an_old_disk`, which looks only at Kafka's replicas; `trimmed_calls_are_lost_with_a_copy_of_the_store`, where the cluster halts and says why; `one_of_two_clocks_stops_inserts` |
| Not set, and not adapted | `later_write_hides_a_lost_one`, where a write that it needs is not acknowledged; `write_whose_witnesses_are_gone`, which waits for a milestone; `brief_crossing_is_lost_after_a_recovery`, which needs a superstep while its only coordinator is frozen; `false_file_keeps_imports_out`, which was written for the old indexes, and was ended after four minutes without a verdict |

## Again on `1d0cecd`

This development build has the stricter catch-up of `a2a70a7`. No promise was broken in seed 3905, with three coordinators and 35 random faults, or in 3908, with two coordinators, four harms to their disks and two crashes.
They compared 23,872 and 8,677 answers.

Of the 151 scenes, 147 exited 0 and none exited 1. The other four are those above that need the built-in model, two coordinators or `--anyway`. The eight copies passed, and so did both of the control log that goes back,
`write_known_only_to_an_absent_store`, `gateway_left_with_the_old_store_takes_writes` and `damage_in_the_control_log_stops_up`.

The copy of `one_machines_clock_empties_graph` first needed one more change. It stopped `up` before the store had any anchor, and a blank store no longer stands in for an absent coordinator. It now waits for that anchor.
