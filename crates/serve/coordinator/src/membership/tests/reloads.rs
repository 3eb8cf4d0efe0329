//! Troubles that are not worth a reload, and doubts that are not worth an outage.

use tidewater_protocol::control::Need;
use tidewater_protocol::sickness::THROUGH_PEER;

use super::*;

#[test]
fn after_a_restart_of_every_node_only_a_hopeless_attempt_is_never_made() {
    // Who held the graph, what it needed of their limit in MiB, and who is back. They try within so many minutes.
    for (held_by, percent, limit, back, minutes) in [
        ("ab", 125, 128, "a", Some(1)),
        ("abcdefgh", 240, 128, "ab", Some(1)),
        ("ab", 125, 4096, "a", Some(2)),
        ("abcd", 310, 4096, "abc", Some(2)),
        ("abcd", 310, 4096, "a", None),
    ] {
        let mut scene = Scene { state: Scene::running(held_by.len(), held_by).state, ..Scene::new(held_by.len()) };
        let record = scene.state.due_need(Need { percent, limit_bytes: limit << 20 });
        scene.state.apply(0, record.unwrap());
        for name in back.chars() {
            let worker = scene.worker(name);
            (worker.member.incarnation, worker.memory_limit) = (1, Some(limit << 20));
        }
        assert_eq!((1..10).find(|_| !scene.run(back, 60).is_empty()), minutes, "{back} of {held_by}, with {limit} MiB");
    }
}

#[test]
fn a_member_that_saves_its_checkpoints_through_a_peer_stays() {
    let mut scene = Scene::running(3, "abcS");
    scene.worker('c').checks.store = Some(THROUGH_PEER);
    assert!(scene.run("abcS", 600).is_empty());
}

#[test]
fn a_long_recovery_is_begun_again_for_a_returning_worker_only_if_something_holds_it_up() {
    for (store, epochs) in [(QUICK, 0), (Some(FAILED), 1)] {
        let mut scene = Scene::running(3, "abc");
        scene.is_serving = false;
        assert_eq!(scene.run("ab", 10), ["ab"]);
        "ab".chars().for_each(|name| scene.worker(name).epoch = 2);
        "abc".chars().for_each(|name| scene.worker(name).checks.store = store);
        assert_eq!(scene.run("abc", 1800).len(), epochs);
    }
}

#[test]
fn a_recovery_on_far_too_few_workers_makes_way_for_one_that_would_end_sooner() {
    for (vertices, epochs) in [(40_000_000, 1), (40_000, 0)] {
        let mut scene = Scene::running(4, "abcd");
        scene.worker('a').term.graph_vertices = vertices;
        scene.is_serving = false;
        assert_eq!((0..700).find_map(|_| scene.run("a", 1).pop()).unwrap(), "a");
        assert_eq!(scene.run("abcd", 60).len(), epochs);
    }
}

#[test]
fn a_coordinator_that_takes_over_does_not_begin_a_recovery_again() {
    let mut first = Scene::running(3, "abc");
    first.is_serving = false;
    assert_eq!(first.run("ab", 60), ["ab"]);
    let mut second = Scene { state: first.state, is_serving: false, ..Scene::new(3) };
    assert!(second.run("abc", 60).is_empty());
}

#[test]
fn without_the_store_workers_join_and_retire_by_terms_and_never_by_a_reload() {
    for (can_resize, changes) in [(true, 1), (false, 0)] {
        let mut scene = Scene::running(3, "abc");
        scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
        "abcd".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
        if !can_resize {
            scene.forbid_resizing();
        }
        assert_eq!(scene.run("abcd", 60).len(), changes);
        scene.retire("b", true);
        assert_eq!(scene.run("abcd", 60).len(), changes);
    }
}

#[test]
fn retired_workers_stay_through_restarts_for_as_long_as_they_are_needed_and_no_longer() {
    for restarted in "ab".chars() {
        let mut scene = Scene::running(3, "abc");
        "abc".chars().for_each(|name| scene.worker(name).checks.graph_percent = 150);
        ["b", "c"].into_iter().for_each(|name| scene.retire(name, true));
        assert_eq!(scene.run("abc", 60), ["ab"]);
        scene.worker(restarted).member.incarnation += 1;
        assert_eq!(scene.run("abc", 60), ["ab"]);
        assert_eq!(scene.run("abcd", 60), ["ad"]);
    }
}

#[test]
fn a_spare_replaces_a_lost_worker_while_a_retirement_waits() {
    let mut scene = Scene::running(2, "abS");
    "abS".chars().for_each(|name| scene.worker(name).checks.graph_percent = 150);
    scene.retire("b", true);
    assert!(scene.run("abS", 60).is_empty());
    assert_eq!(scene.run("bS", 60), ["Sb"]);
}

#[test]
fn a_worker_joins_while_the_leaders_retirement_waits_for_the_store() {
    let mut scene = Scene::running(3, "abc");
    scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
    "abcd".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
    scene.retire("a", true);
    assert_eq!(scene.run("abcd", 60), ["abcd"], "the newcomer stays out");
    scene.retire("b", true);
    assert_eq!(scene.run("abcd", 60), ["acd"]);
    "abcd".chars().for_each(|name| scene.worker(name).checks.store = QUICK);
    assert_eq!(scene.run("abcd", 60), ["cd"]);
}

#[test]
fn survivors_that_may_hold_the_graph_try_after_a_wait_and_too_few_never_do() {
    for (percent, epochs) in [(250, 1), (450, 0)] {
        let mut scene = Scene::running(6, "abcdef");
        for name in "abcdef".chars() {
            let worker = scene.worker(name);
            (worker.checks.graph_percent, worker.memory_limit) = (percent, Some(4 << 30));
        }
        assert!(scene.run("abcdef", 600).is_empty() && scene.run("ab", 60).is_empty());
        assert_eq!(scene.run("ab", 600).len(), epochs, "{percent}%");
    }
}

#[test]
fn other_programs_are_run_by_the_workers_that_have_the_graph() {
    let mut scene = Scene::running(3, "abcS");
    assert_eq!([scene.run("abS", 5), scene.run("abcS", 5)].concat(), ["Sab"]);
    let mut replicas = scene.state.replicas().to_vec();
    replicas[0].dismissal = Some(Dismissal::ProgramsChanged);
    scene.state = scene.state.assuming_replicas(replicas);
    assert_eq!(scene.run("abcS", 5), ["Sab"]);
}

/// Four workers that keep tails.
fn protected() -> Scene {
    let mut scene = Scene::running(4, "abcd");
    scene.membership.repairs = true;
    let mut replicas = scene.state.replicas().to_vec();
    Arc::make_mut(replicas[0].epoch.as_mut().unwrap()).is_repairable = true;
    scene.state = scene.state.assuming_replicas(replicas);
    for name in "abcd".chars() {
        let worker = scene.worker(name);
        (worker.epoch, worker.term.can_refill, worker.term.protected_workers) = (1, true, 4);
    }
    scene
}

#[test]
fn a_repair_for_the_last_worker_to_come_back_tells_that_all_were_silent() {
    let mut scene = protected();
    assert!(scene.run("", 5).is_empty());
    for name in "abc".chars() {
        let heartbeat = scene.worker(name).clone();
        scene.pool.hear(heartbeat, scene.now);
    }
    let decision = scene.membership.decide(&mut scene.pool, &scene.state, false, scene.now + TICK);
    let Decision::Amend(repair) = decision else { panic!("{decision:?}") };
    assert_eq!(repair.resizing.unwrap(), "d is silent, after all 4 workers were silent");
}

#[test]
fn a_slow_worker_is_left_out_by_a_repair() {
    let mut scene = protected();
    scene.worker('c').checks.processor = SLOW;
    assert_eq!(scene.run("abcd", 60), ["abd"]);
    assert_eq!(scene.state.epoch_number(), 1);
}

/// In a trial of 20 ms of work, such a worker waits for 60 ms.
#[test]
fn a_worker_with_a_quarter_of_a_processor_is_left_out() {
    let mut scene = Scene::running(3, "abcS");
    scene.worker('c').checks.processor = Some(Duration::from_millis(60));
    assert_eq!(scene.run("abcS", 600), ["Sab"], "it is kept");
}

#[test]
fn a_worker_that_is_only_somewhat_slow_stays_for_a_minute_and_until_another_can_take_its_place() {
    for (names, seconds) in [("abcS", 55), ("abc", 600)] {
        let mut scene = Scene::running(3, names);
        scene.worker('c').checks.processor = Some(Duration::from_millis(60));
        assert!(scene.run(names, seconds).is_empty());
        assert_eq!(scene.run("abcS", 10), ["Sab"]);
    }
}

/// Supersteps are quick, so only its lateness can have its processor tried.
#[test]
fn a_worker_that_all_wait_for_is_replaced_if_its_processor_is_why_and_is_otherwise_tried_seldom() {
    for (late_ms, wait_ms, changes, trial_seconds) in [(100, 60, 0, 0..1), (400, 60, 1, 60..90), (400, 1, 0, 15..30)] {
        let (mut scene, mut seen, mut trials) = (Scene::running(3, "abcS"), 0, 0);
        for _ in 0..600 {
            let (is_tried, is_at_work) = (scene.pool.are_trials_wanted(scene.now), seen == 0);
            let worker = scene.worker('c');
            worker.term.late_milliseconds += if is_at_work { late_ms } else { 0 };
            worker.checks.processor = if is_tried { Some(Duration::from_millis(wait_ms)) } else { QUICK };
            trials += u32::from(is_tried);
            seen += scene.run("abcS", 1).len();
        }
        assert!(seen == changes && trial_seconds.contains(&trials), "{late_ms}, {wait_ms}: {seen} after {trials}");
    }
}

#[test]
fn the_slowest_of_many_workers_that_lose_time_to_their_hosts_stays_unless_it_is_far_slower() {
    let mut scene = Scene::running(8, "abcdefgh");
    for (worst, epochs) in [(130, 0), (1000, 1)] {
        for (name, wait) in [('f', 40), ('g', 45), ('h', worst)] {
            scene.worker(name).checks.processor = Some(Duration::from_millis(wait));
        }
        assert_eq!(scene.run("abcdefgh", 600).len(), epochs);
    }
}

#[test]
fn a_slow_worker_is_borne_for_twice_as_long_as_a_recovery_without_it_would_take() {
    for (vertices, seconds) in [(300_000, 70), (300_000_000, 310)] {
        let mut scene = Scene::running(4, "abcd");
        (scene.worker('c').checks.processor, scene.worker('c').term.graph_vertices) = (SLOW, vertices);
        assert!(scene.run("abcd", seconds - 2).is_empty());
        assert_eq!(scene.run("abcd", 4), ["abd"]);
    }
}

#[test]
fn nobody_is_replaced_on_a_busy_machine_that_keeps_every_worker_waiting_now_and_then() {
    for (seed, busiest_ms) in [(1, 80), (2, 65), (3, 55)] {
        let mut scene = Scene::running(4, "abcdS");
        for second in 0..3600 {
            for name in "abcd".chars() {
                let draw = tidewater_model::hash::mix_all([seed, second, name.into()]);
                // One works harder than the others, and is kept waiting two times in three.
                let waits = draw % 6 < if name == 'a' { 4 } else { 1 };
                scene.worker(name).checks.processor =
                    if waits { Some(Duration::from_millis(busiest_ms - 1)) } else { QUICK };
            }
            assert!(scene.run("abcdS", 1).is_empty(), "after {second} s");
        }
    }
}

#[test]
fn a_lag_that_goes_with_the_work_and_not_the_worker_changes_hands_ever_more_seldom() {
    let (mut scene, mut changes) = (Scene::running(3, "abcS"), [0; 4]);
    for second in 0..4 * 3600 {
        for name in "cS".chars() {
            let is_at_work = scene.state.members().any(|member| member.name.starts_with(name));
            scene.worker(name).checks.processor = if is_at_work { Some(Duration::from_millis(60)) } else { QUICK };
        }
        changes[second / 3600] += scene.run("abcS", 1).len();
    }
    assert!(changes[0] <= 10 && changes[3] <= 2, "{changes:?}");
}
