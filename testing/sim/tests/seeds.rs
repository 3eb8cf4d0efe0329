//! The scenarios, over fixed ranges of seeds.

use std::num::NonZero;
use std::process::Command;
use std::sync::Mutex;

use tidewater_sim::{LogKind, Scenario};

/// Every seed must pass, and between them they must reach each of `reached`. One in a hundred must pass on the real log
/// too, or as many as `SEATS_PERCENT` says.
fn passes(scenario: Scenario, seeds: u64, reached: &[&str]) {
    passes_with(LogKind::Model, scenario, seeds, reached);
    if !scenario.needs_seats() {
        let percent: u64 = std::env::var("SEATS_PERCENT").map_or(1, |text| text.parse().expect("a number"));
        passes_with(LogKind::Replicated, scenario, (seeds * percent).div_ceil(100), &[]);
    }
}

fn passes_with(log: LogKind, scenario: Scenario, seeds: u64, reached: &[&str]) {
    let campaign = {
        // A campaign fills the cores that it is given, so the tests of one process take turns.
        static TURN: Mutex<()> = Mutex::new(());
        let _turn = TURN.lock();
        scenario.campaign_with(log, 0..seeds, booked_cores())
    };
    let flag = if log == LogKind::Model { "" } else { " --log replicated" };
    let replay = format!("Replay one of {scenario:?}: cargo run -p tidewater-sim -- SCENARIO --seed N{flag}");
    assert!(campaign.violations.is_empty(), "{campaign}\n{replay}");
    for what in reached {
        assert!(campaign.coverage.get(what).is_some_and(|&count| count > 0), "{campaign}\nNever reached: {what}");
    }
}

/// As many as `.config/nextest.toml` books for this test, or else all.
fn booked_cores() -> usize {
    match std::env::var("NEXTEST_TEST_GROUP").as_deref() {
        Ok("on-two-cores") => 2,
        _ => std::thread::available_parallelism().map_or(1, NonZero::get),
    }
}

#[test]
fn without_faults_every_superstep_equals_the_reference() {
    passes(Scenario::Calm, 400, &["moves", "hubs promoted", "hubs demoted", "hubs offered"]);
}

#[test]
fn the_learned_score_equals_its_reference_with_faults_and_without() {
    passes(Scenario::CalmSuspicion, 100, &["moves", "hubs promoted", "hubs demoted"]);
    passes(Scenario::StormSuspicion, 40, &["moves"]);
}

#[test]
fn programs_that_converge_equal_their_references_with_faults_and_without() {
    let reached = ["moves", "hubs promoted", "hubs demoted", "reads that had not converged"];
    passes(Scenario::CalmConverging, 150, &reached);
    passes(Scenario::StormConverging, 60, &["moves", "reads from a further replica", "reads that had not converged"]);
}

#[test]
fn activities_and_their_programs_equal_the_reference_with_faults_and_without() {
    passes(Scenario::CalmFields, 80, &["activities checked", "moves", "hubs promoted"]);
    let reached = ["activities checked", "moves", "records trimmed", "reads from a further replica"];
    passes(Scenario::StormFields, 80, &reached);
    passes(Scenario::WaitingFields, 15, &["activities checked", "supersteps with waiting calls"]);
}

#[test]
fn a_score_that_reads_fields_and_shared_handsets_equals_the_reference_with_faults_and_without() {
    passes(Scenario::CalmScoredFields, 40, &["activities checked", "moves", "hubs promoted"]);
    passes(Scenario::StormScoredFields, 30, &["activities checked", "moves", "reads from a further replica"]);
    passes(Scenario::ResizedScoredFields, 10, &["activities checked", "moves", "reads from a later term"]);
}

#[test]
fn margins_hold_while_hubs_come_and_go() {
    passes(Scenario::Hubs, 100, &["hubs promoted", "hubs demoted"]);
}

#[test]
fn storms_break_no_promise_and_are_recovered_from() {
    let reached = [
        "moves",
        "records trimmed",
        "exports abandoned",
        "reads from a later term",
        "fault: wrong clock",
        "fault: workers that return one by one",
        "harms whose epochs were counted",
        "presents checked",
        "failed appends that landed later",
        "private stores found out",
        "fallbacks to an older checkpoint",
        "epochs given up: a frame was lost",
        "epochs given up: a peer was silent",
        "epochs given up: superseded",
    ];
    // The rarest faults are one draw in 96. A new fault takes from their share, and then needs more seeds.
    passes(Scenario::Storm, 1850, &reached);
}

#[test]
fn storms_on_several_replicas_break_no_promise_and_are_recovered_from() {
    let reached = [
        "reads from a further replica",
        "records trimmed",
        "fault: restart on other workers",
        "shadows promoted",
        "settings changed while running",
        "replicas added or dropped while running",
    ];
    passes(Scenario::ReplicatedStorm, 300, &reached);
}

#[test]
fn every_screening_equals_the_reference_at_its_own_superstep() {
    let reached = [
        "screenings at homes",
        "screenings from memory above 0",
        "screenings from memory in a later term",
        "screenings from memory after a repair",
        "screenings from memory of a further replica",
        "screenings from memory of a promoted shadow",
        "screenings from memory that is too small",
    ];
    passes(Scenario::Screenings, 80, &reached);
}

#[test]
fn no_client_notices_faults_in_one_replica() {
    passes(Scenario::LostReplica, 100, &["reads from a further replica", "feeds that changed replica with no gap"]);
}

#[test]
fn reads_go_on_with_a_fault_in_each_replica() {
    passes(Scenario::FaultInEach, 30, &[]);
}

#[test]
fn a_feed_goes_on_with_no_gap_from_one_replica_to_another() {
    let reached = ["feeds that changed replica with no gap", "feeds resumed", "skips of cutoffs"];
    passes(Scenario::SwitchingFeed, 100, &reached);
}

#[test]
fn a_feed_leaves_a_replica_that_falls_behind_even_at_the_cost_of_a_gap() {
    passes(Scenario::TrailingFeed, 10, &["gaps in feeds"]);
}

#[test]
fn a_feed_is_resumed_with_no_gap_though_its_replica_was_lost_meanwhile() {
    passes(Scenario::ResumedFeed, 30, &["feeds that changed replica with no gap"]);
}

#[test]
fn a_feed_tells_the_brief_crossings_that_only_another_replica_has_shown() {
    passes(Scenario::BriefCrossing, 30, &["brief crossings told"]);
}

#[test]
fn a_crossing_that_only_a_lost_replica_has_shown_is_an_alert_or_a_gap() {
    passes(Scenario::LostCrossing, 20, &["brief crossings told", "brief crossings in gaps"]);
}

#[test]
fn a_crossing_that_a_replica_has_shown_just_after_its_recovery_is_an_alert_or_a_gap() {
    passes(Scenario::RecoveredCrossing, 20, &["brief crossings told"]);
}

#[test]
fn a_feed_has_a_gap_at_a_promotion_that_its_gateway_has_not_read() {
    passes(Scenario::UnreadPromotion, 10, &["shadows promoted"]);
}

#[test]
fn a_feed_that_has_passed_on_a_wrong_replicas_crossings_has_a_gap_once_that_is_found_out() {
    passes(Scenario::FalseCrossing, 20, &["false crossings told"]);
}

#[test]
fn no_reader_goes_back_to_a_replica_that_lags() {
    passes(Scenario::LaggingReplica, 100, &["reads beside a lagging replica"]);
}

#[test]
fn a_replica_moves_no_vertices_while_the_other_is_too_slow_to_hide_it() {
    passes(Scenario::ExposedPlacement, 10, &[]);
}

#[test]
fn a_change_of_workers_never_takes_down_the_last_replica_in_step() {
    passes(Scenario::LastReplica, 20, &["fault: worker added", "fault: worker retired"]);
}

#[test]
fn only_an_operator_changes_the_settings_or_the_coordinators() {
    passes(Scenario::StaleSettings, 15, &[]);
    passes(Scenario::ReturningCoordinator, 10, &[]);
}

#[test]
fn a_replica_that_cannot_read_what_it_has_borrowed_recovers_from_its_own_checkpoints() {
    passes(Scenario::BadLoan, 6, &[]);
}

#[test]
fn a_full_run_that_is_asked_for_during_a_repair_finds_no_difference() {
    passes(Scenario::CheckedRepair, 30, &[]);
}

#[test]
fn no_client_notices_a_change_of_the_settings_or_of_the_number_of_replicas() {
    passes(Scenario::TakingTurns, 100, &["settings changed while running", "replicas added or dropped while running"]);
}

#[test]
fn a_shadows_programs_take_over_at_one_superstep_number() {
    passes(Scenario::Promotion, 100, &["shadows promoted"]);
}

#[test]
fn a_replica_with_wrong_results_is_refused_and_recomputes_or_halts() {
    passes(Scenario::DifferingReplica, 100, &["replicas halted for differing"]);
}

#[test]
fn a_replica_that_stays_down_stops_holding_the_log_back() {
    passes(Scenario::AbandonedReplica, 20, &["records trimmed"]);
}

#[test]
fn forgotten_numbers_lose_what_the_reference_says_with_faults_and_without() {
    let reached = ["activities checked", "moves", "hubs demoted", "callers that outlasted their edges"];
    passes(Scenario::CalmForgets, 40, &reached);
    passes(Scenario::StormForgets, 30, &["activities checked", "repairs"]);
}

#[test]
fn writers_are_told_of_repeats_and_spans_through_storms() {
    passes(Scenario::StormSpans, 40, &["void records told of", "repeats told of", "calls within spans"]);
}

#[test]
fn undoing_files_through_storms_breaks_no_promise() {
    passes(Scenario::StormUndos, 40, &["undos acknowledged", "undos that came too late", "undos that were overtaken"]);
}

#[test]
fn a_file_is_undone_after_a_trim_though_every_worker_is_lost_meanwhile() {
    passes(Scenario::TrimmedUndos, 6, &["undos acknowledged"]);
}

#[test]
fn placing_imports_through_storms_breaks_no_promise() {
    passes(
        Scenario::ImportStorm,
        100,
        &["imports placed", "plans made", "import reads retried", "epochs given up: superseded"],
    );
}

#[test]
fn reads_are_answered_through_the_loss_of_any_one_machine() {
    passes(Scenario::LostMachine, 100, &[]);
}

#[test]
fn a_worker_that_its_peers_cannot_reach_is_left_out_and_nobody_else() {
    passes(Scenario::UnreachableWorker, 60, &[]);
}

#[test]
fn a_leader_that_alone_cannot_reach_the_logs_makes_way() {
    passes(Scenario::StrandedLeader, 40, &["leaders that made way"]);
}

#[test]
fn a_leader_that_alone_cannot_append_makes_way() {
    passes(Scenario::MuteLeader, 30, &["leaders that made way"]);
}

#[test]
fn a_coordinator_that_cannot_append_makes_way() {
    passes(Scenario::MuteCoordinator, 30, &[]);
}

#[test]
fn gateways_say_that_the_log_takes_no_writes_for_as_long_as_it_does_not() {
    passes(Scenario::MuteGateway, 20, &[]);
}

#[test]
fn a_follower_that_reaches_no_log_holds_up_no_recovery() {
    passes(Scenario::StrandedFollower, 20, &["checkpoints lost"]);
}

#[test]
fn a_coordinator_that_the_control_log_has_left_behind_starts_again() {
    passes(Scenario::SleepingCoordinator, 20, &["coordinators that started again"]);
}

#[test]
fn coordinators_that_cannot_reach_each_other_still_replace_an_epoch() {
    passes(Scenario::CoordinatorsApart, 20, &[]);
}

#[test]
fn one_of_several_workers_with_one_name_is_kept() {
    passes(Scenario::Namesakes, 30, &[]);
}

#[test]
fn a_sick_worker_or_machine_is_replaced_once_and_is_back_when_it_is_well() {
    let reached = [
        "sick leaders",
        "sick machines",
        "sick workers replaced by spares",
        "workers that saved through a peer",
        "import reads retried",
        "checkpoint writes retried",
    ];
    passes(Scenario::SickWorker, 100, &reached);
}

#[test]
fn a_worker_that_alone_cannot_write_to_the_store_is_replaced() {
    passes(Scenario::ReadOnlyStore, 20, &["checkpoint writes retried"]);
}

#[test]
fn a_harm_to_a_machine_costs_one_recovery_and_its_end_at_most_one_more() {
    passes(Scenario::ReturningMachine, 30, &["machines borrowed from another replica", "harms whose end cost nothing"]);
}

#[test]
fn trouble_in_the_store_is_not_taken_for_sick_workers() {
    passes(Scenario::PatchyStore, 10, &[]);
}

#[test]
fn a_replica_that_could_not_hold_the_graph_waits_for_its_workers() {
    passes(Scenario::ShortReplica, 6, &["replicas that waited for workers"]);
}

#[test]
fn the_loss_of_most_workers_is_noticed_as_soon_as_the_loss_of_one() {
    passes(Scenario::LostMajority, 20, &[]);
}

#[test]
fn a_sick_newcomer_is_never_let_in() {
    passes(Scenario::SickNewcomer, 100, &[]);
}

#[test]
fn one_end_of_a_slow_link_is_left_out() {
    passes(Scenario::SlowLink, 20, &["slow links between machines"]);
}

#[test]
fn workers_that_the_store_fails_for_minutes_save_through_their_peers() {
    passes(Scenario::LongPatchyStore, 10, &[]);
}

#[test]
fn nobody_is_left_out_for_being_busy_for_a_shared_slowness_or_for_a_slightly_slow_link() {
    passes(Scenario::NobodySick, 100, &[]);
}

#[test]
fn a_slow_worker_does_not_make_a_first_import_begin_again() {
    passes(Scenario::SlowImporter, 30, &[]);
}

#[test]
fn the_two_sides_of_a_partition_do_not_take_turns() {
    passes(Scenario::SplitCluster, 20, &[]);
}

#[test]
fn workers_that_were_given_up_for_dead_show_nothing() {
    passes(Scenario::ZombieEpoch, 100, &["epochs given up: superseded"]);
}

#[test]
fn a_worker_that_sleeps_through_a_recovery_raises_no_false_alarm() {
    passes(Scenario::Sleeper, 20, &["epochs given up: superseded"]);
}

#[test]
fn frames_of_an_earlier_epoch_do_no_harm() {
    passes(Scenario::LateFrames, 100, &[]);
}

#[test]
fn a_worker_that_keeps_crashing_is_left_out() {
    passes(Scenario::CrashLoop, 20, &[]);
}

#[test]
fn losing_the_active_coordinator_costs_no_epoch() {
    passes(Scenario::LostCoordinator, 20, &[]);
}

#[test]
fn gateways_say_what_is_wrong_even_on_an_idle_cluster() {
    passes(Scenario::HonestGateways, 70, &[]);
}

#[test]
fn a_dead_store_does_not_stop_supersteps() {
    passes(Scenario::DeadStore, 20, &[]);
}

#[test]
fn a_node_with_a_store_of_its_own_is_found_out_and_left_out() {
    passes(Scenario::PrivateStore, 60, &["records trimmed"]);
    passes(Scenario::TwoMachines, 20, &["ties between two machines"]);
    passes(Scenario::CollectedImport, 10, &["epochs given up: superseded"]);
}

#[test]
fn nothing_is_saved_to_or_deleted_from_a_store_that_took_the_place_of_the_clusters() {
    passes(Scenario::ReplacedStore, 20, &["records trimmed"]);
    passes(Scenario::CoordinatorsOnACopy, 20, &[]);
}

#[test]
fn an_empty_store_takes_the_place_of_the_clusters_only_on_an_operators_word() {
    passes(Scenario::UnmountedStore, 20, &["records trimmed"]);
    passes(Scenario::AdoptedStore, 10, &["records trimmed"]);
}

#[test]
fn no_chunk_is_saved_on_the_word_of_coordinators_beside_a_copy() {
    passes(Scenario::CopyBesideCoordinators, 10, &[]);
}

#[test]
fn one_bad_answer_of_the_store_is_not_taken_for_the_truth() {
    passes(Scenario::BadDownload, 10, &[]);
}

#[test]
fn a_halt_ends_by_itself_when_the_store_has_what_was_missing() {
    passes(Scenario::DenyingStore, 30, &["halts that ended by themselves"]);
    passes(Scenario::ReturningImport, 10, &[]);
}

#[test]
fn a_recovery_does_not_wait_for_ever_for_one_object() {
    passes(Scenario::UnreadableObject, 10, &["fallbacks to an older checkpoint"]);
    passes(Scenario::LoneSurvivor, 10, &["fallbacks to an older checkpoint"]);
}

#[test]
fn a_worker_with_its_part_of_the_checkpoint_is_taken_back_while_the_store_is_down() {
    passes(Scenario::ReturningCache, 20, &[]);
}

#[test]
fn an_epoch_that_has_done_without_the_store_takes_a_worker_back_without_it() {
    passes(Scenario::SilenceInAnOutage, 20, &[]);
}

#[test]
fn no_one_machine_outvotes_the_others_about_the_store() {
    passes(Scenario::PrivateMachine, 30, &["private stores found out"]);
}

#[test]
fn a_long_log_is_replayed_only_if_the_store_stays_away() {
    passes(Scenario::StoreOutage, 100, &["replays given up for a checkpoint"]);
}

#[test]
fn full_memory_is_reported_and_operators_are_obeyed() {
    passes(Scenario::Operations, 20, &[]);
}

#[test]
fn a_read_with_no_floor_never_goes_back_and_outlasts_the_leader() {
    passes(Scenario::CommonFloor, 60, &[]);
}

#[test]
fn a_gateway_that_is_behind_together_with_other_nodes_never_goes_back() {
    passes(Scenario::HiddenFloor, 20, &["supersteps shown without their leader"]);
}

#[test]
fn a_feed_whose_replica_is_being_dropped_tells_nothing_twice() {
    passes(Scenario::OrphanedFeed, 20, &["feeds that changed replica with no gap"]);
}

#[test]
fn a_feed_misses_nothing_on_a_gateway_that_has_not_read_a_change_of_replicas() {
    passes(Scenario::CutOffFeed, 10, &["crossings told"]);
}

#[test]
fn supersteps_that_overlap_break_no_promise_through_a_fault() {
    passes(Scenario::OverlappingSupersteps, 30, &["overlapped supersteps"]);
}

#[test]
fn an_idle_replica_passes_the_number_of_one_that_is_lost() {
    passes(Scenario::PassedNumber, 20, &[]);
}

#[test]
fn a_new_epoch_counts_only_on_workers_that_were_heard_since_the_fault() {
    passes(Scenario::UnheardWorker, 20, &[]);
}

#[test]
fn what_a_reader_abandons_is_dropped_and_its_pins_give_way() {
    passes(Scenario::GreedyReader, 10, &["requests for pins abandoned"]);
}

#[test]
fn a_changed_or_truncated_update_log_halts_the_cluster() {
    passes(Scenario::ChangedLog, 20, &[]);
}

#[test]
fn a_halt_ends_though_the_log_was_put_back_while_it_was_out_of_reach() {
    passes(Scenario::MendedUnseen, 20, &[]);
}

#[test]
fn a_halt_ends_though_what_was_put_back_is_later_than_its_epochs_start() {
    passes(Scenario::MendedBeyondCutoff, 20, &[]);
}

#[test]
fn a_missing_import_halts_the_cluster() {
    passes(Scenario::LostImport, 10, &[]);
}

#[test]
fn an_unreadable_record_halts_the_cluster_until_it_is_skipped_for_good() {
    passes(Scenario::SkippedRecord, 40, &[]);
}

#[test]
fn a_replica_that_is_down_blocks_no_skip_and_follows_it_when_it_returns() {
    passes(Scenario::SkipWithoutAReplica, 80, &[]);
}

#[test]
fn a_program_that_fails_is_switched_off_once_and_the_others_go_on() {
    let cracks = ["new", "schema", "start", "step", "finish", "totals", "group", "row", "misfit"];
    passes(Scenario::FailingProgram, 49, &cracks);
    passes(Scenario::FailingShadow, 10, &[]);
}

#[test]
fn with_the_log_trimmed_a_dead_store_and_a_bad_object_lose_nothing() {
    passes(Scenario::OnlyCopy, 40, &["records trimmed"]);
}

#[test]
fn a_wiped_control_log_is_refused() {
    passes(Scenario::WipedControlLog, 20, &[]);
}

#[test]
fn a_wiped_control_log_is_refused_however_long_the_store_takes_to_list() {
    passes(Scenario::SlowListing, 20, &[]);
}

#[test]
fn logs_that_went_back_while_all_was_down_are_refused_and_nothing_is_collected() {
    passes(Scenario::RolledBackLogs, 60, &["comparisons with the store put off"]);
}

#[test]
fn a_cluster_that_starts_without_its_store_goes_on_once_that_is_back() {
    passes(Scenario::RememberingStart, 20, &["comparisons with the store put off"]);
}

#[test]
fn an_update_log_that_has_lost_records_takes_no_write() {
    passes(Scenario::ShortUpdateLog, 30, &[]);
    passes(Scenario::LostWaitingWrite, 20, &[]);
}

#[test]
fn a_record_in_the_place_of_a_lost_write_does_not_hide_the_loss() {
    passes(Scenario::FilledPlace, 20, &[]);
}

#[test]
fn a_read_does_not_go_back_at_a_gateway_on_a_copy_of_the_logs() {
    passes(Scenario::ReadOnACopy, 10, &[]);
}

#[test]
fn the_youngest_write_and_superstep_outlive_a_power_cut_without_the_store_though_seats_forget_them() {
    passes(Scenario::OldSeat, 6, &[]);
    passes(Scenario::EmptySeat, 4, &[]);
    passes(Scenario::TwoOldSeats, 6, &[]);
}

#[test]
fn seats_of_which_most_have_lost_their_disks_wait_for_an_operator() {
    passes(Scenario::EmptiedSeats, 4, &[]);
}

#[test]
fn supersteps_never_go_back_though_nobody_remembers_the_last() {
    passes(Scenario::ForgottenSupersteps, 30, &[]);
}

#[test]
fn logs_that_a_rebuild_has_replaced_acknowledge_nothing_at_a_start_without_the_store() {
    passes(Scenario::UnseenRebuild, 10, &[]);
}

#[test]
fn coordinators_can_be_added_or_moved_and_still_notice_a_lost_write() {
    passes(Scenario::ChangedCoordinators, 10, &[]);
}

#[test]
fn a_lost_write_is_noticed_by_coordinators_that_never_stopped() {
    passes(Scenario::LossWithoutStart, 10, &[]);
}

#[test]
fn nothing_is_served_in_the_place_of_a_write_whose_gateway_stopped_at_once() {
    passes(Scenario::StoppedGateway, 10, &[]);
}

#[test]
fn a_later_write_does_not_hide_a_lost_one_while_the_workers_are_away() {
    passes(Scenario::LaterWrite, 10, &[]);
}

#[test]
fn a_loss_that_only_the_store_knows_of_halts_the_cluster_however_late_that_returns() {
    passes(Scenario::LateStore, 40, &["losses behind a checkpoint", "losses behind a restart"]);
}

#[test]
fn a_loss_that_only_the_writes_gateway_knows_of_halts_the_cluster() {
    let reached = [
        "losses that an idle gateway found",
        "losses that the next write found",
        "losses that a frozen gateway found late",
    ];
    passes(Scenario::RememberingGateway, 15, &reached);
}

#[test]
fn a_worker_that_can_read_neither_a_chunk_nor_its_copy_holds_nobody_up() {
    passes(Scenario::CopyOutOfReach, 10, &["copies out of reach"]);
}

#[test]
fn writes_stop_short_of_full_seats_and_resume_once_the_store_is_mended() {
    passes(Scenario::FullSeats, 12, &["fault: dead store", "full stores", "fault: damaged checkpoints"]);
}

#[test]
fn no_one_lost_replica_full_seat_or_unfit_coordinator_fills_the_others_or_stops_collection() {
    let reached = ["coordinators without the store", "fault: voters' disks full", "replicas that stayed down"];
    passes(Scenario::SparedSeats, 12, &reached);
}

#[test]
fn a_running_epoch_replaces_bases_that_the_store_has_lost() {
    passes(Scenario::LostBases, 10, &[]);
}

#[test]
fn a_leader_that_reaches_only_a_deposed_leader_of_the_log_halts_nothing() {
    passes(Scenario::DeposedLeader, 10, &[]);
}

#[test]
fn nothing_is_acknowledged_or_shown_while_most_seats_are_away() {
    passes(Scenario::NoQuorum, 4, &[]);
}

#[test]
fn the_store_gets_one_anchor_a_second_and_keeps_the_last() {
    passes(Scenario::FewAnchors, 10, &[]);
}

#[test]
fn a_gateway_on_a_copy_of_the_logs_acknowledges_nothing() {
    passes(Scenario::GatewayOnACopy, 30, &["gateways that found their logs foreign"]);
}

#[test]
fn a_leader_on_other_logs_is_left_out_and_halts_nobody() {
    passes(Scenario::LeaderOnOtherLogs, 30, &["leaders that found their logs foreign"]);
}

#[test]
fn a_long_recovery_outlasts_brief_outages_of_the_store() {
    passes(Scenario::LongRecovery, 40, &[]);
}

#[test]
fn an_earlier_releases_calls_wait_for_evidence_and_alike_after_any_crash() {
    passes(Scenario::WrongDates, 30, &["supersteps with waiting calls"]);
}

#[test]
fn no_call_ends_another_that_counts_however_a_move_of_the_window_races_with_it() {
    let races = ["moves of the window", "refused moves of the window", "calls that a move has overtaken"];
    passes(Scenario::MovedWindow, 30, &races);
}

#[test]
fn a_full_store_log_or_workers_disk_costs_only_time() {
    passes(Scenario::FullStore, 40, &["stores that filled"]);
    passes(Scenario::FullLogs, 40, &["logs that filled"]);
    passes(Scenario::FullWorkers, 20, &["workers' disks that filled"]);
}

#[test]
fn a_machine_that_has_slept_shows_nothing_stale() {
    passes(Scenario::SuspendedMachine, 40, &[]);
}

#[test]
fn no_one_wrong_clock_costs_a_punctual_call() {
    passes(Scenario::WrongClock, 60, &["fault: wrong clock", "clocks that were wrong from the start"]);
}

#[test]
fn a_cluster_whose_graph_is_empty_is_not_full() {
    passes(Scenario::EmptyGraph, 20, &[]);
}

#[test]
fn a_full_window_moves_with_real_time_and_never_past_the_present() {
    passes(Scenario::FullWindow, 30, &[]);
}

#[test]
fn the_log_is_trimmed_on_time_however_often_coordinators_restart() {
    passes(Scenario::TrimClock, 20, &["records trimmed"]);
}

#[test]
fn workers_join_and_leave_with_no_new_epoch_and_no_failed_read() {
    let reached = ["workers that joined an epoch again", "recoveries from checkpoints with vacant ranks", "plans made"];
    passes(Scenario::LiveResize, 60, &reached);
    passes(Scenario::ReleasedSpare, 10, &["reads from a later term"]);
}

#[test]
fn a_node_that_is_lost_as_a_term_begins_fails_no_read() {
    passes(Scenario::BrokenHandover, 80, &["faults between two terms"]);
}

#[test]
fn a_feed_has_no_gap_for_a_worker_that_was_drained() {
    passes(Scenario::DrainedHistory, 20, &["crossings told"]);
}

#[test]
fn lost_shares_are_refilled_with_no_new_epoch_and_no_failed_read() {
    let reached = ["machines lost", "leaders lost", "losses between two terms", "activities checked"];
    let ways = ["shares that replacements loaded", "shares that were shared out", "refills of the lost vertices alone"];
    passes(Scenario::RepairedLosses, 120, &[&reached[..], &ways].concat());
    passes(Scenario::LossDuringRepair, 60, &["losses during a repair"]);
    passes(Scenario::NeedlessRepairs, 120, &["repairs"]);
}

#[test]
fn workers_that_are_starved_along_with_their_coordinators_are_not_given_up() {
    passes(Scenario::StarvedCluster, 40, &["freezes after starvation", "deaths amid starvation"]);
}

#[test]
fn a_loss_is_refilled_during_a_full_run_and_while_the_store_is_down() {
    passes(Scenario::LossesDuringFullRuns, 30, &["refills that were full runs"]);
    passes(Scenario::LossesInAnOutage, 20, &["shares that replacements loaded", "shares that were shared out"]);
}

#[test]
fn a_repair_takes_back_what_only_some_homes_had_staged() {
    passes(Scenario::UndoneResults, 10, &["repairs"]);
}

#[test]
fn a_change_of_coordinators_that_is_given_up_does_not_stay_in_force() {
    passes(Scenario::AbandonedCoordinator, 20, &[]);
}

#[test]
fn no_epoch_is_ended_or_withheld_for_a_trouble_that_costs_less_than_a_reload() {
    passes(Scenario::ChangeDuringRecovery, 20, &[]);
    passes(Scenario::ReturnInAnOutage, 10, &["repairs"]);
    passes(Scenario::WaitingRetirement, 20, &["replicas that waited for workers"]);
}

#[test]
fn a_program_is_switched_on_whichever_replicas_are_lost() {
    passes(Scenario::SwitchWithoutAReplica, 20, &[]);
}

#[test]
fn a_gateway_that_is_cut_off_with_a_replica_is_not_ready_and_shared_outages_leave_all_ready() {
    passes(Scenario::CutOffZone, 10, &[]);
}

#[test]
fn other_programs_cost_no_reload() {
    passes(Scenario::KeptGraph, 40, &["graphs kept", "repairs"]);
}

#[test]
fn a_repair_that_cannot_be_proved_falls_back_to_a_new_epoch() {
    passes(Scenario::FailedRepair, 20, &["epochs given up: a repair fell back"]);
    passes(Scenario::StormRepairs, 200, &["repairs", "repairs that fell back"]);
}

#[test]
fn storms_that_harm_the_replicated_log_too_break_no_promise_and_replay_exactly() {
    let reached = [
        "records trimmed",
        "files of voters that lost what was not synced",
        "fault: voters killed",
        "fault: voters frozen",
        "fault: voters cut off",
        "fault: voters' disks full",
        "fault: a voter's disk lost",
        "fault: a voter's disk stale",
        "fault: a voter's disk damaged",
    ];
    passes_with(LogKind::Replicated, Scenario::Storm, 60, &reached);
    let run = || Scenario::Storm.run_with(LogKind::Replicated, 0, false);
    assert_eq!(run(), run());
}

#[test]
fn a_seed_replays_exactly_in_another_process() {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_tidewater-sim"));
    let output = simulator.args(["storm", "--count", "20", "--threads", "2"]).output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim_end(), Scenario::Storm.campaign(0..20, 1).to_string());
}

#[test]
fn a_worker_that_wakes_before_its_replacement_is_ready_goes_on_with_its_share() {
    let reached = ["workers that came back with their shares", "workers that came back too late"];
    passes(Scenario::ReturnDuringRefill, 40, &reached);
}

#[test]
fn a_replica_that_gets_nowhere_does_not_fill_the_coordinators_disks() {
    passes(Scenario::StuckReplica, 4, &[]);
}
