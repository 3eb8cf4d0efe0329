//! Clocks that are wrong at the start, or are set later on.

use super::*;

const TRUTH: Time = 1_700_000_000;
const YEAR: i64 = 365 * 86_400;

fn off_by(seconds: i64) -> Reading {
    Reading((i64::from(TRUTH) + seconds) * 1000)
}

fn worker(machine: &str, name: &str) -> Node {
    Node::Worker { machine: machine.into(), name: name.into() }
}

fn coordinator() -> Node {
    Node::Coordinator("c".into())
}

/// A poll in which every member answers.
fn poll(clocks: &mut Clocks, own: i64, others: impl IntoIterator<Item = (Node, i64)>) {
    let readings = BTreeMap::from_iter(others.into_iter().map(|(node, error)| (node, off_by(error))));
    clocks.note(off_by(own), readings.clone(), readings.into_keys().collect());
}

fn clocks(own: i64, others: impl IntoIterator<Item = (Node, i64)>) -> Clocks {
    let mut clocks = Clocks::default();
    poll(&mut clocks, own, others);
    clocks
}

/// The coordinator is on `ash`.
fn two_machines(ash: i64, birch: i64) -> [(Node, i64); 3] {
    [(coordinator(), ash), (worker("ash", "1"), ash), (worker("birch", "2"), birch)]
}

#[test]
fn in_the_smallest_cluster_any_one_clock_that_is_set_is_passed_over_and_named() {
    for error in [-YEAR, -5, 5, YEAR] {
        for (liar, name) in ["this gateway", "coordinator c", "w"].into_iter().enumerate() {
            let [own, second, third] = std::array::from_fn(|node| if node == liar { error } else { 0 });
            let others = [(coordinator(), second), (worker("m", "w"), third)];
            // At the start, the two that agree may be one machine.
            assert_eq!(clocks(own, others.clone()).present(off_by(own), Duration::ZERO), None);
            let mut clocks = clocks(0, [(coordinator(), 0), (worker("m", "w"), 0)]);
            poll(&mut clocks, own, others);
            assert_eq!(clocks.present(off_by(own), Duration::from_secs(7)), Some(TRUTH + 7));
            assert_eq!(clocks.wrong(), [WrongClock { node: name.into(), ahead_seconds: error }]);
        }
    }
}

#[test]
fn one_clock_or_two_that_differ_tell_nothing() {
    let present = |others: &[(Node, i64)]| clocks(0, others.to_vec()).present(off_by(0), Duration::ZERO);
    assert_eq!(present(&[]), None);
    assert_eq!(present(&[(coordinator(), 0)]), None);
    assert_eq!(present(&[(worker("m", "w"), -YEAR)]), None);
    assert_eq!(present(&[(worker("m", "w"), 0)]), Some(TRUTH));
}

#[test]
fn a_machine_has_one_vote_however_many_nodes_it_runs() {
    let crowd = ["1", "2", "3"].map(|name| (worker("wrong", name), YEAR));
    let rest = [(coordinator(), YEAR), (worker("a", "4"), 0), (worker("b", "5"), 0)];
    assert_eq!(clocks(YEAR, crowd.into_iter().chain(rest)).present(off_by(YEAR), Duration::ZERO), Some(TRUTH));
}

#[test]
fn of_two_machines_the_one_whose_clock_is_set_is_passed_over() {
    for (ash, birch) in [(YEAR, 0), (-YEAR, 0), (0, YEAR), (0, -YEAR)] {
        let mut clocks = clocks(0, two_machines(0, 0));
        poll(&mut clocks, ash, two_machines(ash, birch));
        assert_eq!(clocks.present(off_by(ash), Duration::ZERO), Some(TRUTH));
    }
}

#[test]
fn the_loss_of_one_of_two_machines_does_not_lose_the_time() {
    let (mut clocks, [coordinator, ash, _]) = (clocks(0, two_machines(0, 0)), two_machines(0, 0));
    poll(&mut clocks, 0, [coordinator, ash]);
    assert_eq!(clocks.present(off_by(0), Duration::ZERO), Some(TRUTH));
}

#[test]
fn two_machines_that_differ_from_the_start_allow_only_what_is_safe_whichever_is_right() {
    let ahead = clocks(YEAR, two_machines(YEAR, 0));
    assert_eq!(ahead.rough_present(off_by(YEAR), Duration::ZERO, 1800), None);
    assert_eq!(ahead.surely_reached(0, Duration::ZERO), TRUTH);
    let behind = clocks(-YEAR, two_machines(-YEAR, 0));
    assert_eq!(behind.surely_reached(TRUTH - 9, Duration::ZERO), TRUTH - 9);
    assert_eq!(behind.surely_reached(TRUTH + 9, Duration::ZERO), TRUTH);
    let adrift = clocks(20, two_machines(20, 0));
    assert_eq!(adrift.rough_present(off_by(20), Duration::ZERO, 1800), Some(TRUTH));
}

#[test]
fn a_machine_that_is_up_first_decides_nothing_for_those_that_follow() {
    let (mut clocks, [coordinator, ash, birch]) = (Clocks::default(), two_machines(YEAR, 0));
    let members = [&coordinator, &ash, &birch].map(|(node, _)| node.clone());
    clocks.note(off_by(YEAR), [&coordinator, &ash].map(|(node, _)| (node.clone(), off_by(YEAR))), members.into());
    assert_eq!(clocks.rough_present(off_by(YEAR), Duration::ZERO, 1800), None);
    assert_eq!(clocks.surely_reached(TRUTH, Duration::ZERO), TRUTH);
    clocks.note_workers_wanted(2);
    poll(&mut clocks, YEAR, [coordinator.clone(), ash.clone()]);
    assert_eq!(clocks.present(off_by(YEAR), Duration::ZERO), None);
    clocks.note_workers_wanted(1);
    poll(&mut clocks, YEAR, [coordinator, ash]);
    assert!(clocks.present(off_by(YEAR), Duration::ZERO).is_some());
    poll(&mut clocks, YEAR, two_machines(YEAR, 0));
    assert_eq!(clocks.present(off_by(YEAR), Duration::ZERO), None);
}

const WEEK: Time = 7 * 86_400;

/// A poll of a cluster with a window of a week, whose stream time is off the truth by so many seconds.
fn poll_beside_stream(clocks: &mut Clocks, stream: i64, ash: i64, birch: i64) {
    clocks.note_stream(WEEK, Some((i64::from(TRUTH) + stream) as Time), Duration::ZERO);
    poll(clocks, ash, two_machines(ash, birch));
}

#[test]
fn clocks_that_jump_together_are_followed_only_a_little_way_or_where_the_stream_is() {
    for jump in [YEAR, -YEAR] {
        let mut clocks = clocks(0, two_machines(0, 0));
        poll_beside_stream(&mut clocks, -9, jump, jump);
        assert_eq!(clocks.rough_present(off_by(jump), Duration::ZERO, 1800), None);
        assert_eq!(clocks.surely_reached(TRUTH - 9, Duration::ZERO), if jump > 0 { TRUTH } else { TRUTH - 9 });
        poll_beside_stream(&mut clocks, -9, 0, 0);
        assert_eq!(clocks.present(off_by(0), Duration::ZERO), Some(TRUTH));
        poll_beside_stream(&mut clocks, jump, jump, jump);
        assert_eq!(clocks.present(off_by(jump), Duration::ZERO), Some(off_by(jump).time(Duration::ZERO)));
    }
    let (mut clocks, step) = (clocks(0, two_machines(0, 0)), WEEK / 10);
    poll_beside_stream(&mut clocks, -YEAR, step.into(), step.into());
    assert_eq!(clocks.present(off_by(step.into()), Duration::ZERO), Some(TRUTH + step));
}

#[test]
fn a_machine_that_was_paused_doubts_the_other_until_the_stream_shows_that_to_be_right() {
    let mut clocks = clocks(-7200, two_machines(-7200, -7200));
    assert_eq!(clocks.rival_present(Duration::ZERO), None);
    poll_beside_stream(&mut clocks, -7200, -7200, 0);
    assert_eq!(clocks.rival_present(Duration::ZERO), Some(TRUTH));
    poll_beside_stream(&mut clocks, 0, -7200, 0);
    assert_eq!(clocks.rough_present(off_by(-7200), Duration::ZERO, 1800), None);
    assert_eq!(clocks.surely_reached(TRUTH, Duration::ZERO), TRUTH);
}

#[test]
fn after_a_suspension_only_new_readings_count() {
    let members = BTreeSet::from([coordinator(), worker("m", "w")]);
    let mut clocks = clocks(0, members.iter().map(|node| (node.clone(), 0)));
    assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
    clocks.note(off_by(600), [], members.clone());
    assert_eq!(clocks.present(off_by(600), Duration::ZERO), None);
    poll(&mut clocks, 600, members.into_iter().map(|node| (node, 600)));
    assert_eq!(clocks.present(off_by(600), Duration::ZERO), Some(TRUTH + 600));
}

/// A gateway that has just started, and has read machines whose clocks are off and which booted at some time by them.
/// The coordinator and the gateway are on the first. The last call was made `idle` seconds ago.
fn started(note: Option<&TimeNote>, idle: i64, machines: &[(i64, i64)]) -> Clocks {
    let (mut clocks, own) = (Clocks::default(), machines[0].0);
    let workers = || ["ash", "birch", "cedar"].into_iter().map(|name| worker(name, name)).zip(machines);
    clocks.note_stream(WEEK, Some(off_by(-idle).time(Duration::ZERO)), Duration::ZERO);
    clocks.recall(note.cloned(), Duration::ZERO);
    clocks.note_boots(workers().map(|(node, (_, boot))| (node, off_by(*boot))));
    poll(&mut clocks, own, workers().map(|(node, (error, _))| (node, *error)).chain([(coordinator(), own)]));
    clocks
}

/// A note from a month ago, of machines that had booted one, two and three years ago.
fn old_note(machines: usize) -> TimeNote {
    let note = started(None, 0, &[(0, -YEAR), (0, -2 * YEAR), (0, -3 * YEAR)][..machines]).due_note(Duration::ZERO);
    let note = note.unwrap();
    TimeNote { time: TRUTH - 30 * 86_400, ..note }
}

fn believed(clocks: &Clocks, own: i64) -> Option<Time> {
    clocks.rough_present(off_by(own), Duration::ZERO, 1800)
}

#[test]
fn a_new_gateway_does_not_believe_one_machine_that_is_far_from_the_last_known_time() {
    for note in [old_note(1), old_note(2)] {
        for error in [YEAR, 86_400, -86_400] {
            // It was set, or it has booted with that time.
            for boot in [error - YEAR, error] {
                let clocks = started(Some(&note), 9, &[(error, boot)]);
                assert_eq!((believed(&clocks, error), clocks.due_note(Duration::ZERO)), (None, None));
                assert!(clocks.surely_reached(TRUTH - 9, Duration::ZERO) <= TRUTH);

                let confirmed = clocks.draft_note(Duration::ZERO).unwrap();
                assert_eq!(believed(&started(Some(&confirmed), 9, &[(error, boot)]), error), Some(confirmed.time));
            }
        }
    }
}

#[test]
fn machines_that_booted_at_the_same_moment_count_as_one() {
    assert_eq!(believed(&started(Some(&old_note(2)), 9, &[(YEAR, YEAR); 2]), YEAR), None);
}

#[test]
fn it_believes_any_number_of_machines_after_a_short_outage_or_if_one_clock_is_undisturbed() {
    for (note, count) in [1, 2, 3].into_iter().flat_map(|noted| [1, 2, 3].map(|count| (old_note(noted), count))) {
        for (idle, boot) in [(3600, 0), (YEAR, -YEAR)] {
            let machines = &[(0, boot), (0, -60), (0, -120)][..count];
            assert_eq!(believed(&started(Some(&note), idle, machines), 0), Some(TRUTH), "{machines:?}");
        }
    }
}

#[test]
fn machines_that_agree_on_a_time_far_from_the_last_known_are_believed_only_on_an_operators_word() {
    for note in [1, 2, 3].map(old_note) {
        for error in [YEAR, 86_400, -86_400] {
            let booted = |errors: &[i64]| Vec::from_iter(errors.iter().zip(1..).map(|(it, n)| (*it, it - 60 * n)));
            for errors in [&[error; 2][..], &[error; 3], &[error, error - 5, error + 5], &[error, error, 0]] {
                let clocks = started(Some(&note), 9, &booted(errors));
                if note.is_of_one_machine && error > 0 && errors.contains(&0) {
                    // This is also how two right clocks look that join one which is behind.
                    assert!(clocks.is_unproven() && clocks.due_note(Duration::ZERO).is_none());
                    continue;
                }
                assert_eq!((believed(&clocks, error), clocks.due_note(Duration::ZERO)), (None, None), "{errors:?}");
                assert!(clocks.surely_reached(TRUTH - 9, Duration::ZERO) <= TRUTH, "{errors:?}");

                let confirmed = clocks.draft_note(Duration::ZERO).unwrap();
                assert_eq!(believed(&started(Some(&confirmed), 9, &booted(errors)), error), Some(confirmed.time));
            }
            let apart = started(Some(&note), 9, &booted(&[error, error + 5]));
            assert!(believed(&apart, error).is_none() && apart.surely_reached(TRUTH - 9, Duration::ZERO) <= TRUTH);
        }
    }
}

/// A cluster starts with the workers that it has, and one wrong clock must not stop it once the others have come.
#[test]
fn machines_that_join_a_lone_one_outvote_its_note_unless_calls_are_dated_beyond_their_time() {
    const NO_CALL: i64 = TRUTH as i64;
    let joined = |error: i64, idle, count| {
        let lone = (error, error - YEAR);
        let note = started(None, idle, &[lone]).due_note(Duration::ZERO).unwrap();
        started(Some(&note), idle, &[lone, (0, -60), (0, -120)][..count])
    };
    for (error, idle) in [(YEAR, 9), (YEAR, YEAR), (YEAR, NO_CALL), (-YEAR, NO_CALL)] {
        let clocks = joined(error, idle, 3);
        assert_eq!(believed(&clocks, error), Some(TRUTH), "{error} {idle}");
        assert!(clocks.due_note(Duration::ZERO).is_some_and(|note| note.time == TRUTH && !note.is_of_one_machine));
    }
    assert_eq!(joined(YEAR, 7200, 2).surely_reached(TRUTH - 7200, Duration::ZERO), TRUTH);
    // The lone machine has dated calls. Those that the newcomers dated would be dropped as late.
    assert_eq!(believed(&joined(YEAR, -YEAR, 3), YEAR), None);

    // The newcomers may be the ones that are wrong, so their time is unproven until the stream has reached it.
    let mut clocks = joined(-YEAR, YEAR, 3);
    assert_eq!((believed(&clocks, -YEAR), clocks.due_note(Duration::ZERO)), (Some(TRUTH), None));
    assert!(clocks.is_unproven());
    clocks.note_stream(WEEK, Some(TRUTH), Duration::ZERO);
    assert!(!clocks.is_unproven() && clocks.due_note(Duration::ZERO).is_some());
    assert_eq!(believed(&joined(-YEAR, YEAR, 2), -YEAR), None, "one newcomer is no majority");
}

/// Otherwise the loss of the last such machine, with its gateway, could leave an idle cluster in doubt.
#[test]
fn a_note_is_renewed_while_one_machine_that_it_knows_is_left() {
    let is_due = |machines| started(Some(&old_note(3)), 9, machines).due_note(Duration::ZERO).is_some();
    assert!(!is_due(&[(0, -YEAR), (0, -2 * YEAR), (0, 0)]));
    assert!(is_due(&[(0, -YEAR), (0, -60), (0, 0)]));
}

#[test]
fn of_two_machines_that_differ_it_believes_the_one_whose_clock_is_undisturbed() {
    for error in [YEAR / 2, -YEAR / 2] {
        let machines = [(0, -YEAR), (error, error)];
        assert_eq!(believed(&started(Some(&old_note(2)), YEAR, &machines), 0), Some(TRUTH));
        assert_eq!(
            believed(&started(Some(&old_note(1)), YEAR, &machines), 0),
            None,
            "it may have been wrong all along"
        );
    }
}

#[test]
fn of_two_machines_that_have_both_booted_it_passes_over_one_whose_time_is_known_to_have_passed() {
    let (note, reset) = (old_note(2), -i64::from(TRUTH));
    for (note, behind) in [(Some(&note), -YEAR), (Some(&note), -7200), (None, reset)] {
        for machines in [[(0, 0), (behind, behind)], [(behind, behind), (0, 0)]] {
            let clocks = started(note, 9, &machines);
            assert_eq!(believed(&clocks, machines[0].0), Some(TRUTH), "{machines:?}");
            assert_eq!(clocks.due_note(Duration::ZERO), None, "only what two agree on is noted");
        }
    }
    for (note, machines) in [
        (Some(&note), [(0, 0), (7200, 7200)]),
        (Some(&note), [(YEAR, YEAR), (reset, reset)]),
        (Some(&note), [(-7200, -7200), (reset, reset)]),
        (None, [(0, 0), (-YEAR, -YEAR)]),
    ] {
        assert_eq!(believed(&started(note, 9, &machines), machines[0].0), None, "{machines:?}");
    }
}

#[test]
fn a_note_is_renewed_only_after_a_boot_or_a_long_lull_or_for_a_second_machine() {
    let is_due = |idle, machines| started(Some(&old_note(1)), idle, machines).due_note(Duration::ZERO).is_some();
    assert!(!is_due(3600, &[(0, -YEAR)]));
    assert!(is_due(9, &[(0, 0)]) && is_due(86_400, &[(0, -YEAR)]) && is_due(9, &[(0, -YEAR), (0, -YEAR)]));
}

#[test]
fn a_lone_machine_is_not_believed_for_posing_as_two() {
    let note = old_note(1);
    assert_eq!(believed(&started(Some(&note), 9, &[(YEAR, YEAR); 2]), YEAR), None);
    assert_eq!(believed(&started(Some(&note), YEAR, &[(0, -YEAR); 2]), 0), Some(TRUTH));
}

/// A gateway that has just started on the first of these machines. Each has a name, an error and an uptime.
fn with_coordinators(workers: &[(&str, i64, u64)], coordinators: &[(&str, i64, u64)], wanted: usize) -> Option<Time> {
    let coordinators = coordinators.iter().zip(1..).map(|(it, n)| (Node::Coordinator(format!("c{n}")), it));
    let nodes = Vec::from_iter(workers.iter().map(|it| (worker(it.0, it.0), it)).chain(coordinators));
    let run = |uptime| Run { uptime: Duration::from_secs(uptime), heard_at: Duration::ZERO };
    let (mut clocks, own) = (Clocks::default(), workers[0].1);
    clocks.note_stream(WEEK, Some(0), Duration::ZERO);
    clocks.note_workers_wanted(wanted);
    clocks.note_runs(nodes.iter().map(|(node, it)| (node.clone(), (it.0.into(), run(it.2)))));
    poll(&mut clocks, own, nodes.into_iter().map(|(node, it)| (node, it.1)));
    believed(&clocks, own)
}

#[test]
fn a_coordinator_breaks_a_tie_only_from_a_machine_that_is_shown_to_be_another() {
    for error in [YEAR, -YEAR] {
        let workers = [("ash", error, 100), ("birch", 0, 200)];
        assert_eq!(with_coordinators(&workers, &[workers[0], ("cedar", 0, 300)], 2), Some(TRUTH));
        assert_eq!(with_coordinators(&workers, &[("container", error, 100)], 2), None);
        assert_eq!(with_coordinators(&workers, &[("ash", error, 300)], 2), None);
        let wrong = [("cedar", error, 300), ("container", error, 300)];
        assert_eq!(with_coordinators(&workers[1..], &wrong, 1), None);
        let most_wrong = [300, 400, 500].map(|uptime| (["c", "d", "e"][uptime as usize / 100 - 3], error, uptime));
        assert_eq!(with_coordinators(&[("ash", 0, 100), workers[1]], &most_wrong, 2), Some(TRUTH));
    }
}

#[test]
fn the_first_machine_of_a_new_cluster_is_believed_only_if_it_has_every_worker_or_another_agrees() {
    let (ash, cedar, damson) = (("ash", 0, 100), ("cedar", 0, 300), ("damson", 0, 400));
    assert_eq!(with_coordinators(&[ash], &[ash], 1), Some(TRUTH));
    assert_eq!(with_coordinators(&[ash], &[ash], 2), None);
    assert_eq!(with_coordinators(&[ash], &[ash, cedar], 2), Some(TRUTH));
    assert_eq!(with_coordinators(&[("ash", YEAR, 100)], &[cedar, damson], 2), Some(TRUTH));
}

#[test]
fn the_last_of_several_machines_is_believed_only_if_it_is_undisturbed_or_at_stream_time() {
    let last = |note, error, boot| {
        let mut clocks = Clocks { precedent: None, workers_wanted: 2, ..started(Some(&note), 9, &[(error, boot)]) };
        poll(&mut clocks, error, [(worker("ash", "ash"), error), (coordinator(), error)]);
        (believed(&clocks, error), clocks.due_note(Duration::ZERO).is_some())
    };
    assert_eq!(last(old_note(2), 12 * 3600, 0), (None, false));
    assert_eq!(last(old_note(2), 0, 0), (Some(TRUTH), false));
    assert_eq!(last(old_note(2), 0, -YEAR), (Some(TRUTH), false));
    assert_eq!(last(old_note(1), 0, 0), (Some(TRUTH), true));
}
