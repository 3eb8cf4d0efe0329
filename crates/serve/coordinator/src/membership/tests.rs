//! Who is in the next epoch, in scenes played on a made-up clock.

mod refills;
mod reloads;
mod trials;
mod zones;

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_protocol::control::{ControlRecord, WorkerStatus};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::messages::Heartbeat;
use tidewater_protocol::settings::Settings;
use tidewater_protocol::sickness::{CheckResults, FAILED, Sickness};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(100);
const QUICK: Option<Duration> = Some(Duration::from_millis(1));
const SLOW: Option<Duration> = Some(Duration::from_millis(200));

/// A coordinator, and workers with one-letter names. Capitals are spares.
struct Scene {
    pool: WorkerPool,
    membership: Membership,
    state: ControlState,
    now: Duration,
    workers: BTreeMap<char, Heartbeat>,
    /// Whether supersteps are being declared.
    is_serving: bool,
}

impl Scene {
    fn new(expected: usize) -> Self {
        let (pool, membership) = (
            WorkerPool::new(0, TIMEOUT, Duration::ZERO),
            Membership::new(0, Target { replicas: 1, workers: expected }, Duration::ZERO),
        );
        let (state, now, workers) = Default::default();
        Self { pool, membership, state, now, workers, is_serving: true }
    }

    fn running(expected: usize, names: &str) -> Self {
        let mut scene = Self::new(expected);
        // Only a missing worker is waited for.
        let seconds = if names.len() < expected { 14 } else { 5 };
        assert_eq!(scene.run(names, seconds).len(), 1);
        scene
    }

    fn worker(&mut self, name: char) -> &mut Heartbeat {
        let member = Member { name: name.into(), machine: "m".into(), address: "".into(), incarnation: 0, zone: None };
        self.workers.entry(name).or_insert(Heartbeat {
            member,
            build: 0,
            own_replica: name.is_lowercase().then_some(0),
            replica: 0,
            epoch: 0,
            term: Default::default(),
            trouble: None,
            has_regained_object: false,
            memory_limit: None,
            has_read_store: true,
            has_readers: false,
            pace: Duration::ZERO,
            unix_time: Duration::ZERO,
            coordinators: Vec::new(),
            checks: CheckResults { processor: QUICK, network: QUICK, store: QUICK, logs: QUICK, graph_percent: 0 },
        })
    }

    fn give_up(&mut self, name: char, suspect: Option<char>, is_fatal: bool) {
        self.worker(name).epoch = self.state.epoch_number();
        let halt = Halt { reason: "no".into(), unreadable: None, is_shared: false };
        let ending = is_fatal.then(|| Box::new(Ending::Halt(halt)));
        self.worker(name).trouble = Some(Trouble { reason: "no".into(), suspect: suspect.map(Into::into), ending });
    }

    /// Hears these workers for some seconds. Returns the members of each epoch that was claimed or resized.
    fn run(&mut self, names: &str, seconds: u32) -> Vec<String> {
        (0..seconds * 10).filter_map(|_| self.tick(names)).collect()
    }

    fn retire(&mut self, name: &str, is_at_work: bool) {
        let mut orders = self.state.orders().clone();
        orders.revision += 1;
        orders.retire(name, is_at_work);
        self.state.apply(self.state.position(), ControlRecord::Orders(orders));
    }

    /// Makes every change of the present epoch's workers take a new one.
    fn forbid_resizing(&mut self) {
        self.worker('a').epoch = self.state.epoch_number();
        self.worker('a').term.is_memory_full = true;
    }

    /// Puts the epoch where a resize that begins so would leave it, but for its buckets.
    fn resize_at_once(&mut self, first: &Amendment) {
        let mut replicas = self.state.replicas().to_vec();
        let epoch = first.apply_to(replicas[0].epoch.as_ref().unwrap()).unwrap();
        let mut members = Vec::from_iter(epoch.staying_ranks().map(|rank| epoch.member(rank).clone()));
        members.sort_by(|one, other| one.name.cmp(&other.name));
        replicas[0].epoch = Some(Arc::new(Epoch { members, term: Default::default(), ..epoch }));
        self.state = std::mem::take(&mut self.state).assuming_replicas(replicas);
    }

    fn tick(&mut self, names: &str) -> Option<String> {
        self.now += TICK;
        let mut replicas = self.state.replicas().to_vec();
        replicas.iter_mut().for_each(|replica| replica.declarations += u64::from(self.is_serving));
        self.state = std::mem::take(&mut self.state).assuming_replicas(replicas);
        for name in names.chars() {
            let heartbeat = self.worker(name).clone();
            self.pool.hear(heartbeat, self.now);
        }
        let epoch = self.state.epoch_number();
        match self.membership.decide(&mut self.pool, &self.state, false, self.now) {
            Decision::Wait => return None,
            Decision::Halt(halt) => self.state.apply(0, ControlRecord::Halt { epoch, halt }),
            Decision::Fail(failure) => self.state.apply(0, ControlRecord::Failed { epoch, failure }),
            Decision::Amend(first) => self.resize_at_once(&first),
            Decision::Claim { members, reason } => {
                let claim = Epoch {
                    is_repairable: false,
                    cluster: Default::default(),
                    number: epoch + 1,
                    replica: 0,
                    replicas: 1,
                    is_shadow: false,
                    is_voluntary: false,
                    nonce: 0,
                    home_key: 0,
                    term: Default::default(),
                    members,
                    settings: Settings::default(),
                    reason,
                };
                self.state.apply(0, ControlRecord::Claim(Arc::new(claim)));
            }
        }
        self.state
            .replica(0)
            .halted
            .clone()
            .map(|halt| halt.reason)
            .or(Some(self.state.replica(0).members().iter().map(|member| &*member.name).collect()))
    }
}

#[test]
fn the_expected_workers_begin_at_once_and_stragglers_cause_one_epoch() {
    assert_eq!(Scene::new(3).tick("abc").unwrap(), "abc");
    let mut scene = Scene::running(5, "abc");
    assert_eq!(scene.tick("abcd"), None);
    assert_eq!(scene.run("abcde", 5), ["abcde"]);
}

#[test]
fn the_first_epoch_waits_for_a_worker_that_is_slow_to_start_but_not_for_ever() {
    for early in ["ab", "abS"] {
        let mut scene = Scene::new(3);
        assert!(scene.run(early, 8).is_empty());
        assert_eq!(scene.run(&format!("{early}c"), 5), ["abc"]);
    }
    assert_eq!(Scene::new(3).run("ab", 11), ["ab"]);
}

#[test]
fn a_spare_takes_a_silent_workers_place_and_keeps_it() {
    let mut scene = Scene::running(3, "abcS");
    assert!(scene.run("abS", 1).is_empty());
    assert_eq!(scene.run("abS", 2), ["Sab"]);
    assert!(scene.run("abcS", 60).is_empty());
    assert_eq!(scene.run("bcS", 3), ["Sbc"]);
}

#[test]
fn an_epoch_has_one_build_while_its_workers_are_upgraded_one_at_a_time() {
    let mut scene = Scene::running(4, "abcd");
    for (name, members) in [('a', "bcd"), ('b', "cd"), ('c', "abc"), ('d', "abcd")] {
        let worker = scene.worker(name);
        (worker.build, worker.member.incarnation) = (1, 1);
        assert_eq!(scene.run("abcd", 60), [members]);
        let statuses = scene.pool.statuses(&scene.state, scene.now).unwrap();
        assert_eq!(
            Vec::from_iter(statuses.into_values()),
            [tidewater_protocol::control::WorkerStatus::OtherBuild].repeat(4 - members.len())
        );
    }
}

#[test]
fn a_spare_of_another_build_takes_nobodys_place() {
    let mut scene = Scene::new(3);
    scene.worker('S').build = 1;
    assert_eq!(scene.run("abcS", 5), ["abc"]);
    assert_eq!(scene.run("abS", 60), ["ab"]);
}

#[test]
fn spares_are_drawn_from_different_machines() {
    let mut scene = Scene::new(5);
    scene.worker('U').member.machine = "n".into();
    assert_eq!(scene.run("abcdeSTU", 5), ["abcde"]);
    assert_eq!(scene.run("abcSTU", 3), ["SabcU"]);
}

#[test]
fn a_late_heartbeat_of_a_former_run_costs_no_second_epoch() {
    let mut scene = Scene::running(2, "ab");
    let late = scene.worker('b').clone();
    scene.worker('b').member.incarnation += 1;
    assert_eq!(scene.tick("ab").unwrap(), "ab");
    scene.pool.hear(late, scene.now);
    assert_eq!(scene.tick("a"), None);
}

#[test]
fn a_coordinator_that_was_frozen_blames_nobody() {
    let mut scene = Scene::running(3, "abc");
    scene.now += TIMEOUT * 30;
    assert!(scene.run("a", 1).is_empty() && scene.run("abc", 30).is_empty());
}

#[test]
fn a_minority_goes_on_only_after_a_long_and_unbroken_wait() {
    let mut scene = Scene::running(5, "abcde");
    for _ in 0..5 {
        assert!(scene.run("ab", 15).is_empty());
        scene.now += TIMEOUT;
    }
    assert_eq!(scene.run("ab", 25), ["ab"]);
    scene.worker('a').member.incarnation += 1;
    assert_eq!(scene.tick("ab").unwrap(), "ab");
}

#[test]
fn half_of_the_workers_are_a_minority_if_the_other_half_has_the_epoch() {
    let mut scene = Scene::running(4, "ab");
    scene.now += TIMEOUT;
    assert!(scene.run("cd", 15).is_empty());
}

#[test]
fn endless_arrivals_do_not_put_off_a_recovery_for_ever() {
    let mut scene = Scene::running(20, "abcdefghij");
    let mut newcomers = ('k'..='z').cycle().flat_map(|name| [name; 5]).take(250);
    assert!(newcomers.any(|newcomer| scene.tick(&format!("abcdefghi{newcomer}")).is_some()));
}

#[test]
fn of_two_workers_that_blame_each_other_one_is_left_out_for_a_while() {
    let mut scene = Scene::running(3, "abc");
    scene.give_up('a', Some('b'), false);
    scene.give_up('b', Some('a'), false);
    assert_eq!(scene.run("abc", 25), ["bc"]);
    assert_eq!(scene.run("abc", 10), ["abc"]);
}

#[test]
fn a_worker_that_was_suspected_while_it_was_down_is_welcome_back() {
    let mut scene = Scene::running(3, "abc");
    scene.give_up('a', Some('b'), false);
    scene.worker('b').member.incarnation += 1;
    assert_eq!(scene.run("abc", 5), ["abc"]);
}

#[test]
fn only_a_worker_that_restarts_again_and_again_is_left_out_and_never_the_last() {
    for (names, seconds, last) in [("abc", 1, "ab"), ("abc", 11, "abc"), ("c", 1, "c")] {
        let mut scene = Scene::running(names.len(), names);
        let restart = |_| {
            scene.worker('c').member.incarnation += 1;
            scene.run(names, seconds)
        };
        assert_eq!((0..3).flat_map(restart).collect::<Vec<_>>(), [names, names, last]);
    }
}

#[test]
fn nobody_is_left_out_for_restarts_that_everyone_shares() {
    let mut scene = Scene::running(3, "abc");
    for _ in 0..6 {
        "abc".chars().for_each(|name| scene.worker(name).member.incarnation += 1);
        assert_eq!(scene.run("abc", 5), ["abc"]);
    }
}

#[test]
fn a_slow_recovery_is_not_cut_short_to_try_a_suspect_again() {
    for (is_serving, seconds) in [(true, 35), (false, 250)] {
        let mut scene = Scene::running(3, "abc");
        scene.is_serving = false;
        scene.give_up('a', Some('b'), false);
        assert_eq!(scene.run("abc", 100), ["ac"]);
        scene.is_serving = is_serving;
        assert_eq!(scene.run("abc", seconds), ["abc"]);
    }
}

#[test]
fn a_worker_that_dies_late_in_every_recovery_is_left_out() {
    let mut scene = Scene::running(3, "abc");
    scene.is_serving = false;
    let restart = |_| {
        scene.worker('c').member.incarnation += 1;
        scene.run("abc", 20)
    };
    assert_eq!((0..3).flat_map(restart).collect::<Vec<_>>(), ["abc", "abc", "ab"]);
}

#[test]
fn a_retired_worker_is_not_replaced() {
    let mut scene = Scene::running(3, "abcS");
    scene.retire("b", true);
    assert_eq!(scene.run("abcS", 5), ["ac"]);
}

#[test]
fn retiring_a_worker_that_is_not_at_work_leaves_the_spares_their_places() {
    let mut scene = Scene::running(3, "abcS");
    scene.retire("d", false);
    assert_eq!(scene.run("abdS", 5), ["Sab"]);
}

#[test]
fn a_halted_cluster_waits_for_a_restart() {
    let mut scene = Scene::running(2, "ab");
    scene.give_up('a', None, true);
    assert_eq!(scene.run("ab", 60), ["no"]);
    assert!(scene.run("abc", 60).is_empty());
    scene.worker('b').member.incarnation += 1;
    assert_eq!(scene.tick("ab").unwrap(), "abc");
}

#[test]
fn a_worker_whose_supersteps_were_slow_may_be_silent_for_longer_but_not_for_ever() {
    let mut scene = Scene::running(3, "abc");
    scene.worker('c').pace = Duration::from_secs(60);
    assert!(scene.run("abc", 1).is_empty());
    assert!(scene.run("ab", 7).is_empty());
    assert_eq!(scene.run("ab", 2), ["ab"]);
}

#[test]
fn a_sick_worker_is_replaced_and_its_status_says_why() {
    type Harm = fn(&mut CheckResults);
    let harms: [(Harm, Sickness); 5] = [
        (|checks| checks.processor = SLOW, Sickness::SlowProcessor),
        (|checks| checks.network = SLOW, Sickness::SlowNetwork),
        (|checks| checks.network = Some(FAILED), Sickness::Unreachable),
        (|checks| checks.store = Some(FAILED), Sickness::NoStore),
        (|checks| checks.logs = Some(FAILED), Sickness::NoLogs),
    ];
    for (harm, sickness) in harms {
        let mut scene = Scene::running(3, "abcST");
        harm(&mut scene.worker('a').checks);
        assert!(scene.run("abcST", 9).is_empty());
        assert_eq!(scene.run("abcST", 600), ["Sbc"]);
        let worker_statuses = [("T".into(), WorkerStatus::Standby), ("a".into(), WorkerStatus::Sick(sickness))];
        assert_eq!(scene.pool.statuses(&scene.state, scene.now), Some(worker_statuses.into()));
    }
}

#[test]
fn nobody_is_left_out_for_what_most_share_or_for_what_comes_and_goes() {
    let mut scene = Scene::running(4, "abcdST");
    "abc".chars().for_each(|name| scene.worker(name).checks.processor = SLOW);
    "abcd".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
    for second in 0..300 {
        scene.worker('d').checks.network = if second % 3 == 0 { QUICK } else { SLOW };
        assert!(scene.run("abcdST", 1).is_empty());
    }
}

#[test]
fn the_workers_of_a_slow_machine_leave_in_one_epoch() {
    let mut scene = Scene::running(6, "abcdef");
    scene.worker('a').checks.network = SLOW;
    assert!(scene.run("abcdef", 3).is_empty());
    scene.worker('b').checks.network = SLOW;
    assert_eq!(scene.run("abcdef", 60), ["cdef"]);
}

#[test]
fn a_lone_worker_is_joined_by_a_distant_one_but_not_by_an_unreachable_one() {
    let mut scene = Scene::running(1, "a");
    for (name, network) in [('a', Some(Duration::ZERO)), ('b', SLOW), ('c', Some(FAILED))] {
        scene.worker(name).checks.network = network;
    }
    assert_eq!(scene.run("abc", 3), ["ab"]);
    scene.worker('a').checks.network = SLOW;
    assert!(scene.run("abc", 60).is_empty());
}

#[test]
fn a_newcomer_is_let_in_only_once_it_has_passed_its_checks() {
    let mut scene = Scene::running(3, "abc");
    for network in [None, Some(FAILED)] {
        scene.worker('d').checks.network = network;
        assert!(scene.run("abcd", 60).is_empty());
    }
    assert_eq!(scene.run("abd", 5), ["ab"]);
    scene.worker('d').member.incarnation += 1;
    scene.worker('d').checks.network = QUICK;
    assert_eq!(scene.run("abd", 2), ["abd"]);
}

#[test]
fn a_worker_that_is_sick_whenever_it_works_is_tried_ever_more_seldom() {
    let (mut scene, mut epochs) = (Scene::running(3, "abc"), 0);
    for _ in 0..3600 {
        scene.worker('c').checks.processor = if scene.state.replica(0).members().len() == 3 { SLOW } else { QUICK };
        epochs += scene.run("abc", 1).len();
    }
    assert_eq!(epochs, 17);
}

#[test]
fn a_slow_worker_is_kept_while_the_others_lack_the_memory_for_its_share() {
    let mut scene = Scene::running(3, "abc");
    scene.worker('a').checks.graph_percent = 3 * 60;
    scene.worker('c').checks.network = SLOW;
    assert!(scene.run("abc", 60).is_empty());
    assert_eq!(scene.run("abcS", 60), ["Sab"]);
    assert_eq!(scene.run("abc", 60), ["abc"]);
    scene.worker('a').checks.graph_percent = 3 * 50;
    assert_eq!(scene.run("abc", 60), ["ab"]);
    scene.worker('a').checks.graph_percent = 2 * 90;
    assert!(scene.run("abc", 60).is_empty());
}

#[test]
fn after_a_restart_of_every_node_too_few_workers_wait_unless_they_have_grown_or_fewer_are_wanted() {
    for (wanted, limit, epochs) in [(4, Some(100), 0), (4, Some(400), 1), (4, None, 1), (1, Some(100), 1)] {
        let mut scene = Scene { state: Scene::running(4, "abcd").state, ..Scene::new(wanted) };
        let record = scene.state.due_need(tidewater_protocol::control::Need { percent: 300, limit_bytes: 100 << 30 });
        scene.state.apply(0, record.unwrap());
        scene.worker('a').member.incarnation = 1;
        scene.worker('a').memory_limit = limit.map(|gibibytes: u64| gibibytes << 30);
        assert_eq!(scene.run("a", 60).len(), epochs, "{wanted} wanted, of {limit:?}");
    }
}

#[test]
fn slowness_alone_never_takes_more_than_half_of_the_workers() {
    let mut scene = Scene::running(6, "abcdef");
    for name in "fedc".chars() {
        scene.worker(name).checks.network = SLOW;
        scene.run("abcdef", 20);
        assert!(scene.state.replica(0).members().len() >= 3);
    }
}

#[test]
fn a_recovery_is_ended_for_a_worker_that_cannot_reach_the_store_but_not_for_a_slow_one() {
    let mut scene = Scene::new(4);
    scene.is_serving = false;
    scene.worker('c').checks.network = SLOW;
    scene.worker('d').checks.store = Some(FAILED);
    scene.worker('c').checks.logs = None;
    scene.worker('d').checks.logs = None;
    assert_eq!(scene.run("abcd", 1), ["abcd"]);
    "cd".chars().for_each(|name| scene.worker(name).checks.logs = QUICK);
    assert_eq!(scene.run("abcd", 200), ["abc"]);
}

#[test]
fn a_worker_that_is_blamed_as_soon_as_it_is_back_stays_out_for_twice_as_long() {
    let mut scene = Scene::running(3, "abc");
    for term in [30, 60, 120] {
        scene.give_up('a', Some('b'), false);
        assert_eq!(scene.run("abc", term - 1), ["ac"]);
        assert_eq!(scene.run("abc", 3), ["abc"]);
    }
}

#[test]
fn an_epoch_that_works_is_not_given_up_while_the_next_could_not_reach_the_store() {
    for (names, slow, next) in [("abc", "c", "ab"), ("abcd", "", "abcd")] {
        let mut scene = Scene::running(3, "abc");
        scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
        names.chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
        slow.chars().for_each(|name| scene.worker(name).checks.network = SLOW);
        scene.forbid_resizing();
        assert!(scene.run(names, 60).is_empty());
        names.chars().for_each(|name| scene.worker(name).checks.store = QUICK);
        assert_eq!(scene.run(names, 5), [next]);
    }
}

#[test]
fn a_worker_without_the_store_is_kept_while_the_others_lack_the_memory_for_its_share() {
    let mut scene = Scene::running(2, "ab");
    scene.worker('a').checks.graph_percent = 2 * 70;
    scene.worker('b').checks.store = Some(FAILED);
    assert!(scene.run("ab", 60).is_empty());
    assert_eq!(scene.run("abS", 5), ["Sa"]);
}

#[test]
fn workers_that_return_one_by_one_are_taken_in_together_but_not_kept_waiting_for_ever() {
    let mut scene = Scene::running(6, "abcdef");
    assert_eq!(scene.run("abc", 30), ["abc"]);
    assert!(scene.run("abcd", 25).is_empty() && scene.run("abcde", 25).is_empty());
    assert_eq!(scene.tick("abcdef").unwrap(), "abcdef");

    assert_eq!(scene.run("abc", 30), ["abc"]);
    assert_eq!(scene.run("abcd", 35), ["abcd"]);
}

#[test]
fn no_recovery_is_started_again_for_a_returning_worker() {
    for away in [4, 10] {
        let mut scene = Scene::running(3, "abc");
        scene.is_serving = false;
        assert_eq!([scene.run("ab", away), scene.run("abc", 60)].concat(), ["ab"]);
        scene.is_serving = true;
        assert_eq!(scene.run("abc", 1), ["abc"]);
    }
}

#[test]
fn added_workers_do_not_wait_for_a_recovery_that_follows_a_want_of_memory() {
    let mut scene = Scene::running(2, "ab");
    scene.is_serving = false;
    scene.give_up('a', None, false);
    scene.worker('a').trouble.as_mut().unwrap().reason = OUT_OF_MEMORY.into();
    assert_eq!(scene.run("ab", 10), ["ab"]);
    assert_eq!(scene.run("abcd", 5), ["abcd"]);
}

#[test]
fn a_machine_whose_workers_restart_a_moment_apart_costs_one_epoch() {
    let mut scene = Scene::running(4, "abcd");
    assert!(scene.tick("ab").is_none());
    scene.worker('c').member.incarnation += 1;
    assert!(scene.run("abc", 1).is_empty());
    scene.worker('d').member.incarnation += 1;
    assert_eq!(scene.run("abcd", 5), ["abcd"]);
}

#[test]
fn a_minority_goes_on_at_once_only_if_supersteps_have_stopped_and_the_standby_hears_no_more() {
    for (is_serving, heard_by_standby, is_claimed) in [(false, 1, true), (true, 1, false), (false, 4, false)] {
        let mut scene = Scene::running(4, "abcd");
        scene.is_serving = is_serving;
        let tick = |_| {
            scene.pool.note_second_opinion(heard_by_standby, scene.now);
            scene.tick("a")
        };
        assert_eq!((0..25).filter_map(tick).count(), usize::from(is_claimed));
    }
}

#[test]
fn a_lone_replica_goes_on_with_workers_that_will_be_full_but_not_with_too_few_for_the_graph() {
    let mut scene = Scene::running(4, "abcd");
    scene.worker('a').checks.graph_percent = 4 * 70;
    assert!(scene.run("ab", 300).is_empty());
    assert_eq!(scene.run("abc", 5), ["abc"]);
}

#[test]
fn workers_on_several_machines_that_stay_without_the_store_are_left_out_in_the_end() {
    let mut scene = Scene::new(5);
    scene.worker('e').member.machine = "n".into();
    assert_eq!(scene.run("abcde", 5), ["abcde"]);
    "de".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
    assert!(scene.run("abcde", 110).is_empty());
    assert_eq!(scene.run("abcde", 20), ["abc"]);
}

/// That machine may have served a part of the store.
#[test]
fn a_worker_without_the_store_is_given_as_long_while_another_machine_is_silent() {
    let mut scene = Scene::running(5, "abcde");
    assert_eq!(scene.run("abcd", 10), ["abcd"]);
    scene.worker('d').checks.store = Some(FAILED);
    assert!(scene.run("abcd", 110).is_empty());
    assert_eq!(scene.run("abcd", 20), ["abc"]);
}

#[test]
fn a_worker_that_was_only_silent_is_taken_back_while_the_store_is_down() {
    for (restarts, epochs) in [(0, 1), (1, 0)] {
        let mut scene = Scene::running(3, "abc");
        scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
        "abc".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
        assert_eq!(scene.run("ab", 10), ["ab"]);
        scene.forbid_resizing();
        scene.worker('c').member.incarnation += restarts;
        assert_eq!(scene.run("abc", 60).len(), epochs);
    }
}

#[test]
fn a_quick_recovery_that_needed_no_store_is_repeated_for_a_wiped_worker() {
    for (has_read_store, seconds, epochs) in [(false, 20, 1), (true, 20, 0), (false, 200, 0)] {
        let mut scene = Scene::running(3, "abc");
        scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
        "abc".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
        scene.is_serving = false;
        assert_eq!(scene.run("ab", seconds), ["ab"]);
        scene.is_serving = true;
        assert!(scene.run("ab", 1).is_empty());
        for name in "ab".chars() {
            let worker = scene.worker(name);
            (worker.epoch, worker.has_read_store) = (2, has_read_store && name == 'b');
        }
        scene.forbid_resizing();
        scene.worker('c').member.incarnation += 1;
        assert_eq!(scene.run("abc", 60).len(), epochs);
    }
}

#[test]
fn without_the_store_the_leader_of_the_newest_checkpoint_leads_again() {
    let mut scene = Scene::running(3, "bc");
    scene.state.apply(0, ControlRecord::Checkpoint { epoch: 1, term: 0, base: 1, head: 1, cutoff: 1 });
    assert_eq!(scene.run("abc", 10), ["abc"]);
    assert_eq!(scene.run("ab", 10), ["ab"]);
    "abc".chars().for_each(|name| scene.worker(name).checks.store = Some(FAILED));
    scene.forbid_resizing();
    assert_eq!(scene.run("abc", 60), ["bac"]);
}

#[test]
fn a_halted_cluster_tries_again_when_its_workers_have_been_replaced() {
    let mut scene = Scene::running(2, "ab");
    scene.give_up('a', None, true);
    assert_eq!(scene.run("ab", 60), ["no"]);
    assert_eq!(scene.run("cd", 60), ["cd"]);
}

#[test]
fn newcomers_are_not_blamed_for_missing_members_that_have_all_restarted() {
    let mut scene = Scene::running(1, "a");
    scene.worker('a').member.incarnation += 1;
    "bc".chars().for_each(|name| scene.worker(name).checks.network = Some(FAILED));
    assert_eq!(scene.run("abc", 3), ["abc"]);
}

#[test]
fn an_epochs_reason_tells_of_all_the_workers_that_were_lost() {
    let reason = |scene: &Scene| scene.state.replica(0).epoch.as_ref().unwrap().reason.clone();
    let mut scene = Scene::running(4, "abcd");
    "abcd".chars().for_each(|name| scene.worker(name).member.incarnation += 1);
    assert_eq!(scene.run("abcd", 5).len(), 1);
    assert_eq!(reason(&scene), "all 4 workers have restarted");

    let mut scene = Scene::running(4, "abcd");
    assert!(scene.run("", 5).is_empty());
    assert_eq!(scene.run("abc", 5).len(), 1);
    assert_eq!(reason(&scene), "all 4 workers were silent");

    let mut scene = Scene::running(4, "abcd");
    assert!(scene.run("", 5).is_empty() && scene.run("abcd", 5).is_empty());
    assert_eq!(scene.run("abc", 5).len(), 1);
    assert_eq!(reason(&scene), "d is silent");
}
