# Which faults nothing survives

## The problem

Release 0.1.0 listed 31 bugs, and each fix had left a narrower one. [A fault model](../docs/fault-model.md) ends that, but can also define a bug away. Four of the 31 were argued to be impossible to mend,
each by two histories that leave the same bytes. So someone who had written neither the arguments nor the code tried to refute them, by asking what within reach could tell the two apart.
This was done by reading. What was closed has a unit test that failed first; none of it was reproduced on real processes.

## A write whose witnesses are gone

**The argument stands, but the code gave up sooner than it had to.** In these cases something within reach knew, or it was known who had not been asked:

| Case | Now |
|---|---|
| One of two coordinators starts alone, with a share that is not mounted. Any store that answered made a majority with it | Closed: `a_store_without_the_clusters_anchors_does_not_stand_in_for_an_absent_witness` |
| Of four or five coordinators, two have lost their disks, and counted each other | Closed: `witnesses_that_have_lost_their_disks_do_not_speak_for_each_other` |
| One coordinator becomes three while it is down. The newcomers went by the store, which is a second behind | Closed: `newcomers_wait_for_a_lone_witness_that_is_still_listed` |
| A gateway sleeps through a move until the witnesses have forgotten its position. They voted for any control record that old, so it trusted its copy for good, and acknowledged orders in it | Closed: `a_control_record_from_before_all_that_it_remembers_gets_no_vote`, `a_gateway_that_the_witnesses_have_left_far_behind_stops_relying_on_its_logs` |
| Two coordinators whose own settings list none. Each was a majority while it was active | Closed: their workers' list counts, in half the seeds of `a_start_waits_for_a_majority_of_witnesses_and_then_notices_a_lost_write` |
| The list changes to two, or shrinks, while a coordinator is down | Closed: `a_list_of_coordinators_that_shrinks_while_one_is_down_hides_no_lost_write`. The control log keeps the former lists until the new one has anchored what they had. Waiting for a majority of the old list in every case would need an order for a move, but that order says no more than taking them off the list does |
| The gateway that acknowledged the write still runs, only the update log went back, and no superstep had taken the write | Closed: `a_loss_that_only_the_writes_gateway_knows_of_halts_the_cluster`. A periodic look alone misses a write that the next one hides, and an exact check seemed to need a second vote. It does not: each motion names the gateway's last write, which witnesses treat as one more anchor. Like theirs, it binds neither another identity nor a log whose loss was accepted |
| Logs and store are both blank, and the witnesses' disks are not | Left: it is how a cluster is started anew. The identity changes, so clients get 409, and the witnesses set their records aside |

The price of the first three is that a coordinator waits for an absent one in those cases. Starting that, even on an empty disk, ends the wait.

**What did not refute it.**

- *An old disk while another coordinator is down.* The witness does catch up, from the third and the store. If the third missed the write, that is a sound cluster with one coordinator down. Requiring both others would close it,
  but no cluster could then restart with one down, and a second old disk would open it again. The page gives the count, since "every witness" sounded like more.
- *A witness passes over records that it cannot read.* Readers wait through outages, so only trimmed and damaged records are passed over, and a write gets no vote from a hole. But a late witness proves nothing once its records are trimmed.
- *A retry that appends nothing.* There is none: every batch is appended and anchored, and the leader drops its repeats.
- *Two coordinators that each take the store as their second vote.* Each puts before it lists, so one sees the other.
- *Two coordinators become three.* One of the two and the store's anchors hold all that was acknowledged.
- *Updates that are too old to compare.* A lagging replica needs those to pass, and its declaration is still compared.

Where it can know, it halts: `a_loss_halts_the_cluster_however_late_its_witness_returns`, `a_witness_on_an_empty_disk_catches_up_before_it_votes`, `a_read_that_names_a_write_is_refused_if_the_log_has_another_in_its_place`.

## Calls that are trimmed into a copy of the store

**The argument stands.** A mark or a counter is in the copy too. Another `store` setting, or other inodes, are what an honest move has. Witnesses could keep the records until the original cannot return, which is for ever.
[A store that goes back before the trim](bugs/store-goes-back-after-a-trim.md) was the one case to close, and is closed. No call is lost while the copy exists, so the page says "discarded".

## Two bits that cancel

**The claim was wider than the argument, and the difference has been closed for what results are computed from.** The argument covers a change between a check and its use, and one that leaves any check right. Two bits in resting data passed only because the check was
one bit of parity, and one bit in a model only because there was none. [Both are now noticed](bugs/spoilt-memory-is-computed-with.md#codes-in-which-no-two-bits-cancel). That entry lists the plain data that could have a check and still has none.
The case that stands has `a_replica_with_wrong_results_is_refused_and_recomputes_or_halts`.

## One of two clocks

**The claim is wider than the argument, so the bug stays listed.** The argument needs there to be no third clock, but only workers' machines vote, and a coordinator is often on another. Its vote would need proof of that,
since containers on one host have different names and one clock, and a mistake would lose calls where today only time is lost. Nor does the argument cover [a machine that joins a lone one](bugs/one-of-two-clocks-stops-inserts.md).
With truly two clocks it stands: stream time and the notes came from those clocks, and a later fixed date only moves the pair of histories.

## Two files with an equal row

**The argument stands.** A file's name, order and neighbouring rows make one reading likelier, and guessing from them was the bug.

## The 31 bugs of release 0.1.0

| Bug | Now | Test |
|---|---|---|
| `write_known_only_to_an_absent_store` | Mended | `a_lost_write_that_one_coordinator_and_the_store_anchored_is_missed_at_a_start_without_the_store` |
| `write_whose_witnesses_are_gone` | Its scene is mended, two cases are listed, and the rest is impossible | `a_lost_write_is_missed_though_the_store_goes_back_too_and_the_worker_loses_its_disk` |
| `later_write_hides_a_lost_one` | Mended | `later_writes_do_not_hide_a_lost_one_from_a_frozen_leader` |
| `gateway_left_with_the_old_store_takes_writes` | Mended | `a_gateway_that_is_left_with_the_old_logs_and_store_takes_no_write_after_a_move` |
| `foreign_kafka_elects_an_old_disk` | Detected, and rebuilt | `no_acknowledged_update_is_missing_after_kafka_has_elected_an_old_disk` |
| `topic_is_weakened_as_brokers_drop_out` | Mended | `nothing_is_acknowledged_from_the_moment_that_the_leader_would_make_too_few_copies` |
| `one_call_ends_a_replay` | Mended, within [the rule's limits](leaps.md#what-it-does-not-stop) | `a_live_call_during_a_replay_waits_in_plain_sight_and_through_a_crash_until_the_time_is_confirmed` |
| `new_cluster_believes_a_wrong_time` | The same | `a_new_cluster_whose_clocks_are_all_far_ahead_keeps_its_graph_and_goes_on_once_they_are_mended` |
| `trimmed_calls_are_lost_with_a_copy_of_the_store` | Impossible, and detected | `a_store_that_goes_back_after_a_trim_halts_the_cluster_and_the_newer_one_brings_everything_back` |
| `rows_from_the_middle_count_twice` | Mended | `rows_from_the_middle_of_a_file_are_refused_however_few_or_scattered_even_after_a_restore` |
| `two_spoilt_bits_cancel` | Its scene is mended; still listed | `two_changed_bits_of_a_name_do_not_cancel` |
| `brief_crossing_is_lost_with_its_replica` | Mended | `a_crossing_that_only_a_lost_replica_has_shown_is_an_alert_or_a_gap` |
| `brief_crossing_is_lost_after_a_recovery` | Mended | `a_crossing_that_a_replica_has_shown_just_after_its_recovery_is_an_alert_or_a_gap` |
| `control_log_goes_back_twice`, `control_log_goes_back_with_a_disk` | Mended | `numbers_rise_though_the_control_log_and_every_disk_go_back_to_one_moment_twice`, `supersteps_never_go_back_though_no_witness_of_the_last_is_left` |
| `damage_in_the_control_log_stops_up` | Mended | `damage_to_the_control_log_stops_nothing_unless_its_mirror_has_it_too_and_then_it_is_rebuilt` |
| `damage_at_a_checkpoints_cutoff_halts` | Mended | `damage_to_the_record_at_a_checkpoints_cutoff_halts_nothing` |
| `one_of_two_clocks_stops_inserts` | Still listed | `two_clocks_that_have_never_agreed_have_calls_refused_with_the_cause_and_lose_none` |
| `lone_clock_dates_calls_and_stops_inserts` | Mended | `two_machines_outvote_the_lone_one_that_they_join_but_one_call_does_not_end_the_graph_that_it_has_dated` |
| `indexes_outlast_the_window` | Mended | `indexes_are_deleted_once_their_calls_have_left_the_window` |
| `false_file_keeps_imports_out` | Mended; a writer can still fill the store, as it can the log | `a_false_file_keeps_no_import_out` |
| Two stale brokers stop a feed; a first import does not fit; `two_machines_differ_on_the_store`, `slow_controllers_elect_nobody`, `one_slow_link_is_kept`, `long_store_fault_evicts_sound_workers`, `each_epoch_adds_a_source`, `gaps_pass_their_budget_at_each_gateway`, `one_analyst_uses_up_the_flags`, `one_batch_fills_a_feed` | Still listed | Their own |
