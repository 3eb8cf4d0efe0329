# Are the adapted tests as strict as those of 0.1.0?

[Anchors](anchors.md), [leaps](leaps.md), [exact imports](exact-imports.md) and [shared cutoffs](feeds-across-replicas.md#shared-cutoffs) replaced 21 scripts of `testing/open-bugs`, and changed many scenarios.
This is a second reading, by a model that wrote none of those changes. It asked of each test: does it set the old scene, or the nearest that the design allows? Does it fail if the scene was not set? Would the old bug fail it?

The last question was answered by reading. No new test was run on 0.1.0, and the planted bugs were not run. What this reading made stricter was checked by nobody else.

It found [one bug](bugs/late-anchor-is-passed-over.md), which is mended.

## Scripts

Each script's file in [bugs](bugs/README.md) names its test.

| Script | Test | Verdict |
|---|---|---|
| `write_known_only_to_an_absent_store` | `a_lost_write_that_one_coordinator_and_the_store_anchored_…` | As strict. The coordinator keeps its disk; `empty-witness` has the scene without it |
| `write_whose_witnesses_are_gone` | `a_lost_write_is_missed_though_the_store_goes_back_too_…` | As strict, in the nearest scene. If every coordinator's disk goes too, only `Tidewater-Write` tells, which is tested with a second cluster as a stand-in |
| `later_write_hides_a_lost_one` | `later_writes_do_not_hide_a_lost_one_…` | Was weaker: nothing made sure that the lost write's place was filled. **Made strict** |
| `gateway_left_with_the_old_store_takes_writes` | `a_gateway_that_is_left_with_the_old_logs_…` | Stricter: the gateway gets no ten seconds to find out |
| `control_log_goes_back_twice`, `control_log_goes_back_with_a_disk` | `numbers_rise_though_the_control_log_and_every_disk_go_back_…` | Was weaker: 10 supersteps for 50, and no check that they ran. **Made strict** |
| `damage_at_a_checkpoints_cutoff_halts` | `damage_to_the_record_at_a_checkpoints_cutoff_halts_nothing` | As strict, with one worker for two |
| `damage_in_the_control_log_stops_up` | `damage_to_the_control_log_stops_nothing_unless_…` | Stricter |
| `foreign_kafka_elects_an_old_disk` | `no_acknowledged_update_is_missing_after_kafka_has_elected_an_old_disk` | Same scene, which must be set. Kafka still erases its replicas, so it judges the halt and the rebuild |
| `topic_is_weakened_as_brokers_drop_out` | `nothing_is_acknowledged_from_the_moment_that_…` | Stricter: it has no race to win. It appends to the log, without a gateway |
| `brief_crossing_is_lost_with_its_replica` | `lost-crossing` | Stricter: a short pause may not even make a gap |
| `brief_crossing_is_lost_after_a_recovery` | `recovered-crossing` | As strict. No coordinator is frozen, since writes need them now |
| `rows_from_the_middle_count_twice` | `rows_from_the_middle_of_a_file_are_refused_…` | Stricter: 1, 3 and 30 rows, and after a restore |
| `indexes_outlast_the_window` | `indexes_are_deleted_once_their_calls_have_left_the_window` | As strict |
| `false_file_keeps_imports_out` | `a_false_file_keeps_no_import_out` | Stricter on keeping imports out, though without tokens. **Missing** on filling the store: a writer can still keep indexes of files that have no rows. Its budget of 250,000 runs bounds the leader's memory, and hardly the store |
| `one_call_ends_a_replay` | `a_live_call_during_a_replay_waits_…` | Stricter: also through a trim and a crash |
| `new_cluster_believes_a_wrong_time` | `a_new_cluster_whose_clocks_are_all_far_ahead_…` | As strict |
| `lone_clock_dates_calls_and_stops_inserts` | `two_machines_outvote_the_lone_one_…` | As strict, but for the script's limit of 15 s. The call is taken, and waits until ten bear it out |
| `two_spoilt_bits_cancel` | `two_changed_bits_of_a_name_do_not_cancel` | Was weaker: a unit test of the checksum. **Made strict** by `an_update_does_not_count_again_when_two_bits_…`, on a real worker. Other pairs of bits still cancel, and no script shows that now |
| `one_of_two_clocks_stops_inserts` | `two_clocks_that_have_never_agreed_…` | Same scene, but **the bug is not mended**. The test requires the refusal, with its cause, and that nothing is lost |
| `trimmed_calls_are_lost_with_a_copy_of_the_store` | `a_store_that_goes_back_after_a_trim_halts_the_cluster_…` | Same scene, but **the bug is not mended**. The test requires a halt with its cause, and that the newer store brings everything back |

## The simulator

No count of seeds went down, and no time limit grew.

| Of 0.1.0 | Now | Verdict |
|---|---|---|
| The seeds | | A seed is mixed with its scenario's place in the list. Three new scenarios stood in the middle, which changed the seeds of all behind them. **Moved to the end** |
| `late-receipt`, `receipt-behind-notes`, `receipt-after-restart`, `old-receipt` | `absent-witnesses`, `late-witness` | Were weaker: the store never spoke after the cluster had gone on. **Added `late-store`**, which failed |
| `stopped-gateway`, `later-write`, `late-worker` | The same, and `late-witness-of-both` | Were weaker: a complaint about either log would do. **Made strict** |
| `short-rollback` | The same | **Weaker, as the design is.** One coordinator now keeps its disk. With every disk lost, 0.1.0 refused a control log that lacked its last second. Now the cluster goes on, with higher numbers, as in `forgotten-supersteps` |
| `coordinators-on-a-copy` | The same | Looser by design: anchors may be deleted from the copy, if another is left |
| `lost-write-without-store`, `receipt-without-start`, `waiting-receipts`, `foreign-disk`, `mended-beyond-cutoff`, `changed-log` | The same, `loss-without-start` and `few-anchors` | As strict, with coordinators as the witnesses |
| `no-witness`, `forgotten-supersteps`, `honest-gateways`, `orphaned-feed`, and the judge of feeds | The same | Stricter |
| `false-crossing` | The same | As strict. The faulty replica is the feed's own, since a feed reads no other now |
| Warnings that any run may have | Three more | Looser: one says that a coordinator's disk is damaged, and is excused even where none was |
| Planted bugs | Six dropped or replaced | The code of each is gone |

Most scenarios still have two coordinators, where `up` has three. Storms and most scenarios of losses draw either.

## Real processes

| Test | Verdict |
|---|---|
| Those that freeze or kill every coordinator | As strict: they take all three. In `monitoring` the write is put in the log directly, since none is taken then |
| A write on a wholly full disk: the spare note in `roles`, and a line of `full_disks` | Their code is gone, but the risk has moved to the coordinators. **Missing:** no test fills a coordinator's disk |
| `partitions`, and the campaigns of `testing/blackbox` on many machines | Unchanged, so with two coordinators. **Missing:** a cut between three real ones |
| The recorder's imports | **Weaker:** they pass `--anyway`, so it never meets a refusal for shared rows under faults |
| `the_store_takes_only_the_segments_that_a_record_names_and_only_from_its_owner` | Dropped with its rule. Any writer may store a node under any source. Nodes are named by their content, and swept |
| `rows_go_in_while_the_store_refuses_their_index_…` | Reversed by design: an import now waits for the store |
| Other tests of overlaps | Replaced by stricter ones, one of them against a model |
| `crates/io/storage`, `testing/harness`, `testing/checker`, `testing/releases` | Nothing was loosened |
| `differences`, which looks for a line in any of three coordinators' logs; `bench`, which follows a reworded report | As strict |
| `definition` of `suspicion`, after [the caps](mass-callers.md) | As strict. Version 3 is still held against the reference. The versions are compared with the caps put on both, and one pinned score follows the change, from 411 to 603 |
