//! Who takes a lost worker's rank, with one replica and with two.

use tidewater_protocol::control::Arrival;
use tidewater_protocol::messages::KeptShare;
use tidewater_protocol::results::Proof;

use super::*;

/// Replica 0 of a scene, whose workers can be refilled. Any other replica has the workers w, x, y and z.
struct Refilling {
    scene: Scene,
    /// The workers that are heard.
    heard: String,
    /// Whether repairs and resizes complete a superstep at once.
    are_terms_quick: bool,
    /// The workers of the last new epoch that was asked for.
    claimed: String,
}

impl Refilling {
    /// Each word has the members of one machine. The `idle` workers share another.
    fn new(replicas: usize, machines: &str, idle: &str) -> Self {
        let names = machines.replace(' ', "");
        let mut scene = Scene::new(names.len());
        (scene.membership.repairs, scene.membership.target.replicas) = (true, replicas);
        for machine in machines.split(' ') {
            machine.chars().for_each(|name| scene.worker(name).member.machine = machine.into());
        }
        "wxyz".chars().for_each(|name| {
            (scene.worker(name).member.machine, scene.worker(name).own_replica) = ("other".into(), Some(1))
        });
        let mut states = Vec::new();
        for (replica, names) in [&*names, "wxyz"].into_iter().enumerate().take(replicas) {
            let members = names.chars().map(|name| scene.worker(name).member.clone()).collect();
            let epoch = Epoch { number: replica as u64 + 1, replica, replicas, members, ..Epoch::on_machines([0]) };
            states.push(ReplicaState { epoch: Some(Arc::new(epoch)), declarations: 2, met: 1, ..Default::default() });
        }
        scene.state = ControlState::default().assuming_replicas(states);
        let heard = format!("{names}{idle}{}", if replicas > 1 { "wxyz" } else { "" });
        let mut refilling = Self { scene, heard, are_terms_quick: true, claimed: String::new() };
        assert!(refilling.run(5.0).is_empty());
        refilling
    }

    /// Each word has a zone's digit, and then its workers.
    fn in_zones(mut self, zones: &str) -> Self {
        for word in zones.split(' ') {
            for name in word[1..].chars() {
                let member = &mut self.scene.worker(name).member;
                (member.zone, member.machine) = (Some(word[..1].into()), name.into());
            }
        }
        let mut states = self.scene.state.replicas().to_vec();
        for member in states.iter_mut().flat_map(|it| &mut Arc::make_mut(it.epoch.as_mut().unwrap()).members) {
            *member = self.scene.worker(member.name.chars().next().unwrap()).member.clone();
        }
        self.scene.state = std::mem::take(&mut self.scene.state).assuming_replicas(states);
        assert!(self.run(1.0).is_empty());
        self
    }

    /// Has workers say that they have stopped with their first ranks' shares, at this superstep.
    fn keep(&mut self, names: &str, superstep: u64) {
        for name in names.chars() {
            let settled = Some(Proof { epoch: 1, term: 0, superstep });
            let rank = "abcdef".find(name).unwrap();
            self.scene.worker(name).term.kept = Some(KeptShare { rank, staged: None, settled });
        }
    }

    fn silence(&mut self, names: &str) {
        self.heard.retain(|name| !names.contains(name));
    }

    fn restart(&mut self, names: &str) {
        names.chars().for_each(|name| self.scene.worker(name).member.incarnation += 1);
        self.heard.push_str(names);
    }

    /// Returns the workers by rank after each repair, with a dot for a vacant rank, or the reason for a new epoch.
    fn run(&mut self, seconds: f64) -> Vec<String> {
        let mut outcomes = Vec::new();
        for _ in 0..(seconds * 10.0) as u32 {
            self.hear();
            let Scene { membership, pool, state, now, .. } = &mut self.scene;
            match membership.decide(pool, state, false, *now) {
                Decision::Wait => {}
                Decision::Amend(amendment) => {
                    let (term, is_repair) = (amendment.term, amendment.is_repair);
                    state.apply(0, ControlRecord::Amend(Box::new(amendment)));
                    assert_eq!(state.replica(0).term_number(), term, "the control log takes what is proposed");
                    outcomes.extend(is_repair.then(|| self.ranks()));
                }
                Decision::Claim { reason, members } => {
                    self.claimed = members.iter().map(|member| &*member.name).collect();
                    return [outcomes, vec![reason]].concat();
                }
                other => panic!("{other:?}"),
            }
            if self.are_terms_quick {
                self.complete_term();
            }
        }
        outcomes
    }

    fn hear(&mut self) {
        let scene = &mut self.scene;
        scene.now += TICK;
        for name in self.heard.chars() {
            let member = scene.worker(name).member.clone();
            let own = scene.state.epochs().find(|epoch| epoch.members.contains(&member)).cloned();
            let epoch = own.as_ref().or(scene.state.epochs().next()).cloned().unwrap();
            let worker = scene.worker(name);
            (worker.epoch, worker.replica, worker.term.number) = (epoch.number, epoch.replica, epoch.term.number);
            if worker.trouble.is_none() {
                (worker.term.can_refill, worker.term.protected_workers) = (own.is_some(), own.is_some().into());
            }
            let heartbeat = worker.clone();
            scene.pool.hear(heartbeat, scene.now);
        }
    }

    fn complete_term(&mut self) {
        let mut replicas = self.scene.state.replicas().to_vec();
        if replicas[0].transition.take().is_some() {
            self.scene.state = std::mem::take(&mut self.scene.state).assuming_replicas(replicas);
            let arrival = Arrival { replica: 0, epoch: 1, superstep: 0, digest: 0 };
            self.scene.state.apply(0, ControlRecord::Met { cutoff: 2, arrival });
            self.scene.workers.values_mut().for_each(|worker| worker.trouble = None);
        }
    }

    fn ranks(&self) -> String {
        let epoch = self.scene.state.replica(0).epoch.as_ref().unwrap();
        (0..epoch.rank_count()).map(|rank| if epoch.has_rank(rank) { &*epoch.member(rank).name } else { "." }).collect()
    }
}

#[test]
fn a_spare_machine_takes_a_lost_ones_ranks_in_one_repair_and_keeps_them() {
    for replicas in [1, 2] {
        for (lost, ranks) in [("cd", "abSTef"), ("ab", "STcdef")] {
            let mut refilling = Refilling::new(replicas, "ab cd ef", "ST");
            refilling.silence(&lost[..1]);
            assert!(refilling.run(0.3).is_empty());
            refilling.silence(lost);
            assert_eq!(refilling.run(2.0), [ranks]);
            refilling.restart(lost);
            assert!(refilling.run(120.0).is_empty());
            assert_eq!(refilling.ranks(), ranks);
        }
    }
}

#[test]
fn workers_that_restart_a_moment_apart_get_their_own_ranks_back_though_there_are_spares() {
    for replicas in [1, 2] {
        let mut refilling = Refilling::new(replicas, "ab cd ef", "ST");
        refilling.silence("cd");
        assert!(refilling.run(1.5).is_empty());
        refilling.restart("d");
        assert!(refilling.run(0.5).is_empty());
        refilling.restart("c");
        assert_eq!(refilling.run(0.1), ["abcdef"]);
    }
}

#[test]
fn with_too_few_spares_the_survivors_share_the_rest_after_a_wait_that_is_longer_if_another_replica_serves() {
    for (replicas, wait) in [(1, 1.5), (2, 6.5)] {
        for (spares, ranks) in [("", "ab..ef"), ("S", "abS.ef")] {
            let mut refilling = Refilling::new(replicas, "ab cd ef", spares);
            refilling.silence("cd");
            assert!(refilling.run(wait).is_empty());
            assert_eq!(refilling.run(1.0), [ranks]);
        }
    }
}

#[test]
fn a_lone_replica_gives_a_worker_that_has_ended_a_moment_to_start_again() {
    for (has_ended, outcome) in [(true, "abc"), (false, "a.c")] {
        let mut refilling = Refilling::new(1, "a b c", "");
        refilling.silence("b");
        let lost = refilling.scene.worker('b').member.clone();
        refilling.scene.pool.note_unreachable(&lost, has_ended);
        let early = refilling.run(0.5);
        refilling.restart("b");
        assert_eq!([early, refilling.run(0.1)].concat(), [outcome]);
    }
}

#[test]
fn survivors_that_lack_the_memory_for_a_share_keep_their_graphs_until_a_replacement_comes() {
    let mut refilling = Refilling::new(2, "ab cd ef", "");
    refilling.scene.worker('a').checks.graph_percent = 6 * 60;
    refilling.silence("cd");
    assert!(refilling.run(300.0).is_empty());
    refilling.restart("c");
    assert!(refilling.run(20.0).is_empty(), "the rest of its machine is on its way too");
    refilling.restart("d");
    assert_eq!(refilling.run(1.0), ["abcdef"]);
}

/// Four machines with 10M subscribers each, which take five minutes to reload.
fn large(replicas: usize, spares: &str) -> Refilling {
    let mut refilling = Refilling::new(replicas, "a b c d", spares);
    refilling.scene.worker('a').term.graph_vertices = 40_000_000;
    assert!(refilling.run(1.0).is_empty());
    refilling
}

#[test]
fn a_large_replica_waits_for_a_lost_worker_as_long_as_it_would_take_to_do_without_it() {
    for can_repair in [true, false] {
        let mut refilling = large(2, "");
        refilling.scene.membership.repairs = can_repair;
        refilling.silence("b");
        assert!(refilling.run(390.0).is_empty());
        assert_eq!(refilling.run(20.0), [if can_repair { "a.cd" } else { "b is silent" }]);
    }
    let mut refilling = large(2, "S");
    refilling.silence("b");
    assert_eq!(refilling.run(3.0), ["aScd"]);
}

/// The same while replica 0 is loading the graph.
fn recovering(replicas: usize, spares: &str) -> Refilling {
    let mut refilling = large(replicas, spares);
    let mut states = refilling.scene.state.replicas().to_vec();
    (states[0].declarations, states[0].met) = (0, 0);
    refilling.scene.state = std::mem::take(&mut refilling.scene.state).assuming_replicas(states);
    assert!(refilling.run(1.0).is_empty());
    refilling
}

#[test]
fn a_recovery_that_has_given_up_for_a_loss_begins_again_at_once_if_a_spare_stands_by() {
    for replicas in [1, 2] {
        let mut refilling = recovering(replicas, "S");
        refilling.silence("b");
        assert!(refilling.run(12.0).is_empty(), "it would go on if b woke");
        refilling.scene.give_up('a', Some('b'), false);
        (refilling.scene.worker('a').epoch, refilling.scene.worker('a').term.can_refill) = (1, false);
        assert_eq!(refilling.run(1.0), ["b is silent"]);
        assert_eq!(refilling.claimed, "acdS");
    }
}

#[test]
fn a_long_recovery_waits_for_a_silent_worker_half_as_long_as_it_has_taken_though_a_spare_stands_by() {
    for replicas in [1, 2] {
        let mut refilling = recovering(replicas, "S");
        assert!(refilling.run(200.0).is_empty());
        refilling.silence("b");
        assert!(refilling.run(100.0).is_empty());
        assert_eq!(refilling.run(10.0), ["b is silent"]);
    }
}

#[test]
fn with_nobody_serving_a_recovery_waits_for_a_lost_worker_as_long_as_it_would_be_slower_without_it() {
    for (is_back, claimed) in [(true, "abcd"), (false, "acd")] {
        let mut refilling = recovering(1, "");
        refilling.silence("b");
        assert!(refilling.run(90.0).is_empty(), "three workers would take 400 s, and four 300");
        refilling.restart(if is_back { "b" } else { "" });
        assert_eq!((refilling.run(15.0).len(), &*refilling.claimed), (1, claimed));
    }
}

#[test]
fn peers_that_have_stopped_for_a_frozen_worker_go_on_with_it_when_it_wakes() {
    let mut refilling = large(2, "");
    refilling.silence("b");
    assert!(refilling.run(12.0).is_empty());
    refilling.scene.worker('a').trouble =
        Some(Trouble { reason: "no".into(), suspect: Some("b".into()), ending: None });
    assert!(refilling.run(8.0).is_empty());
    refilling.heard.push('b');
    assert_eq!(refilling.run(60.0), ["abcd"]);
}

#[test]
fn a_large_replica_that_was_cut_off_goes_on_though_its_workers_are_heard_again_one_by_one() {
    for replicas in [1, 2] {
        let mut refilling = large(replicas, "S");
        refilling.silence("abcd");
        assert!(refilling.run(if replicas == 1 { 300.0 } else { 3000.0 }).is_empty(), "the spare cannot hold it");
        for name in "abcd".chars() {
            refilling.heard.push(name);
            assert!(refilling.run(4.0).is_empty(), "after {name}");
        }
        assert!(refilling.run(60.0).is_empty());
    }
}

#[test]
fn a_loss_during_a_refill_leaves_its_replacement_at_its_rank_and_a_return_does_not_disturb_it() {
    let mut refilling = Refilling::new(2, "a b c d e f", "ST");
    refilling.are_terms_quick = false;
    refilling.silence("b");
    assert_eq!(refilling.run(3.0), ["aScdef"]);
    refilling.silence("e");
    assert_eq!(refilling.run(3.0), ["aScdTf"]);
    refilling.restart("be");
    assert!(refilling.run(600.0).is_empty());
    refilling.silence("S");
    assert_eq!(refilling.run(3.0), ["abcdTf"]);
}

#[test]
fn workers_that_wake_before_their_replacements_are_ready_go_on_once_all_have_the_survivors_superstep() {
    for (replicas, superstep, outcome) in [(1, 7, &["abcdef"][..]), (2, 7, &["abcdef"]), (2, 6, &[])] {
        let mut refilling = Refilling::new(replicas, "ab cd ef", "ST");
        refilling.are_terms_quick = false;
        refilling.silence("cd");
        assert_eq!(refilling.run(3.0), ["abSTef"]);
        refilling.keep("abcef", 7);
        refilling.heard.push('c');
        assert!(refilling.run(20.0).is_empty(), "T would have to begin again");
        refilling.keep("d", superstep);
        refilling.heard.push('d');
        assert_eq!(refilling.run(60.0), outcome);
    }
}

#[test]
fn a_worker_that_was_replaced_for_being_slow_is_not_called_back_when_it_looks_well_at_rest() {
    let mut refilling = Refilling::new(2, "a b c d", "S");
    (refilling.are_terms_quick, refilling.scene.worker('c').checks.processor) = (false, SLOW);
    assert_eq!(refilling.run(60.0), ["abSd"]);
    refilling.keep("abcd", 7);
    refilling.scene.worker('c').checks.processor = QUICK;
    assert!(refilling.run(120.0).is_empty());
}

#[test]
fn a_worker_that_is_lost_with_the_holder_of_its_tail_takes_a_new_epoch() {
    let mut refilling = Refilling::new(2, "a b c d e f", "ST");
    refilling.silence("bc");
    assert!(refilling.run(10.0)[0].contains("lost together"));
}

#[test]
fn a_lone_replica_refills_a_whole_zone_and_one_of_several_takes_replacements_from_its_own_first() {
    for (replicas, zones, ranks) in [(1, "11223333", "abSTef"), (2, "11111131", "abTSef")] {
        let mut refilling = Refilling::new(replicas, "a b c d e f", "ST");
        let mut states = refilling.scene.state.replicas().to_vec();
        for (place, (name, zone)) in "abcdefST".chars().zip(zones.chars()).enumerate() {
            let member = &mut refilling.scene.worker(name).member;
            member.zone = Some(zone.into());
            if "cd".contains(name) {
                member.machine = "cd".into();
            }
            Arc::make_mut(states[0].epoch.as_mut().unwrap())
                .members
                .get_mut(place)
                .into_iter()
                .for_each(|it| *it = member.clone());
        }
        refilling.scene.state = std::mem::take(&mut refilling.scene.state).assuming_replicas(states);
        assert!(refilling.run(1.0).is_empty());
        refilling.silence("cd");
        assert_eq!(refilling.run(10.0), [ranks]);
    }
}

#[test]
fn no_replacement_comes_from_the_other_replicas_zone_and_the_lost_worker_is_waited_for_instead() {
    let mut refilling = large(2, "S").in_zones("1abcd 2wxyzS");
    refilling.silence("b");
    assert!(refilling.run(60.0).is_empty());
    refilling.restart("b");
    assert_eq!(refilling.run(1.0), ["abcd"]);

    // A zone in which the operator has put workers of both has nothing to lose.
    let mut refilling = large(2, "S").in_zones("1abwx 2cdyzS");
    refilling.silence("b");
    assert_eq!(refilling.run(3.0), ["aScd"]);
}

#[test]
fn a_replacement_that_has_joined_the_two_replicas_zones_leaves_once_the_replicas_own_worker_is_back() {
    for (zones, ranks) in [("1abcd 2wxyzS", "a.cdb"), ("1abcd 2wxyz 3S", "aScd"), ("1acwx 2bdyzS", "aScd")] {
        let mut refilling = Refilling::new(2, "a b c d", "S");
        refilling.silence("b");
        assert_eq!(refilling.run(3.0), ["aScd"]);
        refilling = refilling.in_zones(zones);
        refilling.restart("b");
        refilling.scene.worker('S').term.is_empty = true;
        assert!(refilling.run(120.0).is_empty());
        assert_eq!(refilling.ranks(), ranks, "{zones}");
    }
}

#[test]
fn no_replacement_has_another_build_is_retired_or_is_sick() {
    let harms: [fn(&mut Scene); 3] = [
        |scene| scene.worker('S').build = 1,
        |scene| scene.retire("S", false),
        |scene| scene.worker('S').checks.network = Some(FAILED),
    ];
    for harm in harms {
        let mut refilling = Refilling::new(1, "a b c", "ST");
        harm(&mut refilling.scene);
        assert!(refilling.run(15.0).is_empty());
        refilling.silence("b");
        assert_eq!(refilling.run(3.0), ["aTc"]);
    }
}

#[test]
fn a_slow_spare_stands_in_only_if_the_graph_would_not_fit_without_it() {
    for (percent, ranks) in [(30, "a.cd"), (70, "aScd")] {
        let mut refilling = Refilling::new(1, "a b c d", "S");
        refilling.scene.worker('a').checks.graph_percent = 4 * percent;
        refilling.scene.worker('S').checks.processor = SLOW;
        assert!(refilling.run(15.0).is_empty());
        refilling.silence("b");
        assert_eq!(refilling.run(60.0), [ranks]);
    }
}

#[test]
fn one_of_several_replicas_goes_on_without_a_sick_worker() {
    let harms: [fn(&mut CheckResults); 5] = [
        |checks| checks.processor = SLOW,
        |checks| checks.processor = Some(Duration::from_millis(60)),
        |checks| checks.network = SLOW,
        |checks| checks.network = Some(FAILED),
        |checks| checks.store = Some(FAILED),
    ];
    for harm in harms {
        let mut refilling = Refilling::new(2, "a b c d", "S");
        harm(&mut refilling.scene.worker('c').checks);
        assert_eq!(refilling.run(600.0), ["abSd"]);
    }
    let mut refilling = Refilling::new(2, "a b c d", "");
    refilling.scene.worker('c').checks.processor = SLOW;
    assert_eq!(refilling.run(60.0), ["ab.d"], "every worker reloads");
}

#[test]
fn no_epoch_ends_for_the_store_while_another_replica_saves() {
    let mut refilling = Refilling::new(2, "a b c d", "S");
    refilling.scene.membership.repairs = false;
    refilling.scene.worker('c').checks.store = Some(FAILED);
    assert!(refilling.run(3600.0).is_empty());
    refilling.scene.worker('w').checks.store = Some(FAILED);
    assert_eq!(refilling.run(1.0), ["c is sick (no_store)"]);
}

#[test]
fn a_worker_that_only_its_peers_cannot_reach_is_replaced_if_they_have_kept_their_graphs() {
    for (have_kept, outcome) in [(true, "abSd"), (false, "a gave up: no")] {
        let mut refilling = Refilling::new(2, "a b c d", "S");
        let worker = refilling.scene.worker('a');
        worker.trouble = Some(Trouble { reason: "no".into(), suspect: Some("c".into()), ending: None });
        worker.term.can_refill = have_kept;
        assert_eq!(refilling.run(25.0), [outcome]);
    }
}
