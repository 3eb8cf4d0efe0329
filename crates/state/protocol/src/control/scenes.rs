//! The rules among replicas, played record by record.

mod kept;
mod sizes;
mod skips;
mod switches;

use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use tidewater_model::hash::Digest;
use tidewater_model::{ClusterId, Omission, Position};
use tidewater_programs::{ModelFile, ProgramSpec};

use super::backups::{FinishedBackup, Restoration};
use super::claims::{Configuration, Role};
use super::consistency_checks::Arrival;
use super::replica::{Declaration, Halt, ReplicaState};
use super::retention::Retention;
use super::shadows::{Trial, TrialError};
use super::state::{ControlRecord, ControlState, Orders, SkipError};
use super::switches::{Cause, SwitchError, SwitchOff};
use super::time_note::TimeNote;
use super::worker_status::WorkerStatus;
use crate::epoch::Epoch;
use crate::settings::Settings;
use crate::sickness::Sickness;
use crate::store::checkpoint_keys::Origin;

/// A control state with replicas that run the program "old". Each has a checkpoint, and all are in step.
struct Scene {
    state: ControlState,
    /// The position of the last consistency check.
    consistency_check: Position,
    records: Vec<ControlRecord>,
}

impl Scene {
    fn new(replicas: usize) -> Self {
        let mut scene = Self { state: ControlState::default(), consistency_check: 0, records: Vec::new() };
        scene.configure("old", replicas);
        for replica in 0..replicas {
            assert!(scene.claim(replica, false));
        }
        (0..replicas).for_each(|replica| scene.save(replica, 1));
        scene.meet(&"a".repeat(replicas));
        scene
    }

    fn log(&mut self, record: ControlRecord) {
        self.records.push(record.clone());
        self.state.apply(self.state.position + 1, record);
    }

    fn configure(&mut self, program: &str, replicas: usize) {
        self.configure_as(program, program, replicas);
    }

    /// As if the release had made `program` of what was `written`.
    fn configure_as(&mut self, written: &str, program: &str, replicas: usize) {
        let trim_after = Some(Duration::ZERO);
        let settings = Settings { programs: vec![program.into()], trim_after, ..Settings::default() };
        let configuration = Box::new(Configuration { settings, replicas, programs_as_written: written.into() });
        self.log(ControlRecord::Configure { term: 0, configuration });
    }

    /// The claim that a coordinator would make now.
    fn next_epoch(&self, replica: usize, is_voluntary: bool) -> Epoch {
        let Role { settings, replicas, is_shadow } = self.state.next_role(replica, false).unwrap();
        Epoch { replica, replicas, settings, is_shadow, is_voluntary, ..Epoch::on_machines(["m"]) }
    }

    /// Returns whether the claim was accepted.
    fn propose(&mut self, epoch: Epoch) -> bool {
        let number = self.state.epoch_number() + 1;
        self.log(ControlRecord::Claim(Arc::new(Epoch { number, ..epoch })));
        self.state.epoch_number() == number
    }

    fn claim(&mut self, replica: usize, is_voluntary: bool) -> bool {
        self.propose(self.next_epoch(replica, is_voluntary))
    }

    fn epoch(&self, replica: usize) -> u64 {
        self.state.replica(replica).epoch_number()
    }

    fn save(&mut self, replica: usize, base: u64) {
        self.log(ControlRecord::Checkpoint {
            epoch: self.epoch(replica),
            term: 0,
            base,
            head: base,
            cutoff: self.consistency_check,
        });
    }

    fn arrive(&mut self, replica: usize, digest: char) {
        let (epoch, cutoff) = (self.epoch(replica), self.consistency_check);
        let superstep = cutoff * 1000 + replica as u64;
        self.log(ControlRecord::Declare {
            epoch,
            term: 0,
            declaration: Declaration { superstep, cutoff, ..Declaration::default() },
        });
        self.log(ControlRecord::Met { cutoff, arrival: Arrival { replica, epoch, superstep, digest: digest.into() } });
    }

    /// A consistency check, with a letter for each replica's digest. `-` is found absent, and `?` is still on its way.
    fn meet(&mut self, digests: &str) {
        self.consistency_check += 1;
        for (replica, digest) in digests.chars().enumerate() {
            match digest {
                '-' => self.log(ControlRecord::Absent { epoch: self.epoch(replica), cutoff: self.consistency_check }),
                '?' => {}
                _ => self.arrive(replica, digest),
            }
        }
    }

    /// A letter for each replica: halted, ended, disputed, in step, or out of step.
    fn summary(&self) -> String {
        let letter = |(number, replica): (usize, &ReplicaState)| match replica {
            ReplicaState { halted: Some(_), .. } => 'h',
            ReplicaState { dismissal: Some(_), .. } => 'e',
            ReplicaState { dispute: Some(_), .. } => 'd',
            _ if self.state.is_in_step(number) => 'i',
            _ => 'o',
        };
        self.state.replicas.iter().enumerate().map(letter).collect()
    }

    /// Which replica wrote this one's newest checkpoint.
    fn writer(&self, replica: usize) -> usize {
        self.state.replica(replica).checkpoints[0].epoch.replica
    }

    fn order(&mut self, trial: Option<Trial>) {
        self.log(ControlRecord::Try { revision: self.state.served.revision + 1, trial });
    }

    fn trust(&mut self, replica: usize) {
        self.log(ControlRecord::Trust { epoch: self.epoch(replica) });
    }

    fn start_shadow(&mut self, program: &str) {
        self.order(Some(Trial { replica: 1, programs: vec![program.into()], is_automatic: false }));
        assert!(self.claim(1, true) && self.state.replica(1).is_shadow());
    }

    fn served(&self) -> &str {
        &self.state.served.programs[0].name
    }
}

fn failure(program: &str) -> SwitchOff {
    SwitchOff { program: program.into(), cause: Cause::Panic, detail: "oops".into() }
}

/// One record of each kind, and a snapshot in which as much as possible is filled in.
pub(super) fn every_kind_of_record() -> Vec<ControlRecord> {
    let mut scene = Scene::new(3);
    scene.start_shadow("new");
    scene.meet("aba");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    assert!(scene.claim(0, false) && scene.claim(2, false));
    scene.meet("ab-");
    let program = ProgramSpec { model: Some(ModelFile::new("model")), ..ProgramSpec::from("newer:rounds=2") };
    let omission = Omission { reason: "damaged".into(), may_lose_updates: true, is_accepted: false };
    let halt = Halt { reason: "stuck".into(), unreadable: Some((9, omission.clone())), is_shared: false };
    let mut orders = Orders { revision: 1, migration_bytes_per_s: Some(300), ..Orders::default() };
    orders.retire("old-worker", false);
    let restoration = Restoration {
        cluster: ClusterId::from_seed(1),
        backup: Digest::of(b"backup"),
        window: Some(600),
        checkpoint: scene.state.checkpoints().next().cloned(),
        saved: 1,
        declared: scene.state.declared,
        skipped: [(2, omission)].into(),
        switched_off: vec![failure("old")],
        generation: 3,
        is_complete: true,
    };
    let saved = scene.state.checkpoints().next().unwrap().clone();
    for record in [
        ControlRecord::Complete {
            epoch: scene.epoch(0),
            term: 0,
            superstep: scene.state.replica(0).declared.superstep,
        },
        ControlRecord::Try {
            revision: 3,
            trial: Some(Trial { replica: 2, programs: vec![program], is_automatic: false }),
        },
        ControlRecord::TakeOver { term: 1, coordinator: "coordinator:7402".into() },
        ControlRecord::WorkerStatuses {
            term: 1,
            worker_statuses: [("w".into(), WorkerStatus::Sick(Sickness::NoStore))].into(),
        },
        ControlRecord::Dated { term: 1, event: super::history::EpochEvent::Claimed(1), unix_ms: 17 },
        ControlRecord::Amend(Box::new(crate::term::Amendment::example())),
        ControlRecord::Orders(orders),
        ControlRecord::Time(TimeNote { revision: 1, time: 14, boots: vec![-15], is_of_one_machine: true }),
        ControlRecord::Retention(Retention::default().after(Duration::ZERO, 5, Duration::from_secs(60)).unwrap()),
        ControlRecord::Halt { epoch: scene.epoch(2), halt },
        ControlRecord::Skip { position: 9, accepts_loss: true, log_end: 11 },
        ControlRecord::Chunks(super::chunks::Chunks { generation: 4, collected: 2 }),
        ControlRecord::Name("production".into()),
        ControlRecord::Hold(7),
        ControlRecord::TimeJumpHold { cutoff: 18, time_jump: Some(17) },
        ControlRecord::EndHold { id: 8, backup: Some(FinishedBackup { cutoff: 3, time: 4 }) },
        ControlRecord::Restore(Box::new(restoration)),
        ControlRecord::Release { epoch: 2 },
        ControlRecord::Trust { epoch: 3 },
        ControlRecord::Failed { epoch: scene.epoch(0), failure: failure("new") },
        ControlRecord::Switch { revision: 9, program: "new".into(), is_on: true },
        ControlRecord::Marker,
        ControlRecord::Inherit {
            configuration: Box::new(scene.state.configured.clone().unwrap()),
            served: vec!["new".into()],
        },
        ControlRecord::Cutoff { epoch: scene.epoch(1), after: 0, cutoff: 5 },
        ControlRecord::Greeting(12),
        ControlRecord::Lease(16),
        ControlRecord::Acknowledged(crate::record_id::RecordId::new(13, b"waiting")),
        ControlRecord::Lost(crate::record_id::RecordId::new(13, b"lost")),
        ControlRecord::Found(crate::record_id::RecordId::new(13, b"found")),
        ControlRecord::ListedByWorkers { term: 1, coordinators: vec!["coordinator:7402".into()] },
        ControlRecord::Enrol("coordinator:7402".into()),
        ControlRecord::ReleasedRenumber { epoch: scene.state.epoch_number() + 1, present: 17 },
        ControlRecord::Renumber { epoch: scene.state.epoch_number() + 1, above: Some(19) },
        ControlRecord::BaseParts { epoch: saved.epoch.number, base: saved.base, parts: 20 },
        ControlRecord::Start {
            revision: 1,
            start: Box::new(super::starts::Start {
                coordinator: "c:7402".into(),
                configuration: scene.state.configured.clone().unwrap(),
                supervision: super::starts::Supervision {
                    workers: 21,
                    failure_timeout: Duration::from_secs(2),
                    repairs: true,
                    is_trim_after_given: true,
                },
                site: Some(crate::site::Site { coordinators: vec![], store: "/store".into() }),
            }),
        },
        ControlRecord::Need { term: 1, need: super::need::Need { percent: 22, limit_bytes: 23 } },
        ControlRecord::InheritLosses { cluster: saved.epoch.cluster, positions: [24].into() },
        ControlRecord::Replaced(saved.epoch.cluster),
        ControlRecord::LaterTimeJumpHold { cutoff: 20, time_jump: Some(19) },
        ControlRecord::WindowEnd {
            revision: 1,
            end: super::WindowEnd { until: tidewater_model::Until::Date(25), has_calls: true },
        },
        ControlRecord::OldCalls { revision: 2, coordinator: "c:7402".into(), are_taken: true },
        ControlRecord::Rule {
            revision: 1,
            name: "high".into(),
            rule: Some(super::StoredRule { when: "score > 500".into(), until: Some("score < 100".into()) }),
        },
        ControlRecord::Fallback { epoch: 1, base: 2, cutoff: 3 },
        ControlRecord::UndoPoints(super::PointChange::Keep { seconds: 26, bytes_max: 27 }),
        ControlRecord::Undo(super::LoggedUndo {
            record: crate::record_id::RecordId::new(30, b"undo"),
            files: vec![tidewater_model::UndoneFile {
                source: tidewater_model::Source::new("import:a").unwrap(),
                began: 28,
                closed_below: 29,
            }],
        }),
        ControlRecord::ListChanged(18),
        ControlRecord::Rename("moved".into()),
        ControlRecord::Settle(crate::site::Site { coordinators: vec![], store: "/store".into() }),
        ControlRecord::Move(crate::site::Site { coordinators: vec!["c:7402".into()], store: "/store".into() }),
    ] {
        scene.log(record);
    }
    scene.log(ControlRecord::Snapshot(Box::new(scene.state.clone())));
    let mut records = Vec::new();
    for record in scene.records.into_iter().rev() {
        if records.iter().all(|later| discriminant(later) != discriminant(&record)) {
            records.push(record);
        }
    }
    records
}

#[test]
fn only_a_checkpoint_from_before_an_agreement_outlasts_a_dispute_undoubted() {
    let mut scene = Scene::new(2);
    scene.save(0, 2);
    scene.meet("ab");
    scene.save(1, 2);
    let super::DisputedCheckpoints { agreed, doubtful } = scene.state.disputed_checkpoints();
    let cutoffs = [agreed, doubtful].map(|checkpoints| Vec::from_iter(checkpoints.iter().map(|it| it.cutoff)));
    assert_eq!(cutoffs, [vec![1, 0, 0], vec![2]]);
}

#[test]
fn replicas_that_differ_keep_a_checkpoint_from_before_they_last_agreed_however_long_ago_that_was() {
    for (replicas, saves, missed_consistency_checks) in itertools::iproduct!([2, 3], [0, 2, 8], [0, 3, 40]) {
        let mut scene = Scene::new(replicas);
        scene.save(1, 2);
        scene.meet(&"aaa"[..replicas]);
        let expected = scene.state.replica(1).checkpoints[0].clone();
        (0..missed_consistency_checks).for_each(|_| scene.meet(&"a--"[..replicas]));
        scene.meet(&"a??"[..replicas]);
        for (base, replica) in itertools::iproduct!(3..3 + saves, 0..replicas) {
            scene.save(replica, base);
        }
        (1..replicas).zip("bc".chars()).for_each(|(replica, digest)| scene.arrive(replica, digest));
        (0..replicas).for_each(|replica| assert!(scene.claim(replica, false)));

        assert_eq!(scene.state.disputed_checkpoints().agreed.first(), Some(&expected));
        let is_garbage = |name: &String| Origin::of(&expected.key_of(name)).unwrap().is_garbage(&scene.state);
        assert!(!expected.first_names().iter().any(is_garbage));
        assert!(scene.state.reserved_checkpoints().any(|kept| *kept == expected), "the log after it may be trimmed");
    }
}

#[test]
fn no_checkpoint_is_kept_for_a_comparison_that_cannot_come() {
    let endings: [fn(&mut Scene); 3] = [
        |scene| scene.start_shadow("new"),
        |scene| scene.log(ControlRecord::Release { epoch: scene.epoch(1) }),
        |scene| {
            scene.configure("old", 1);
            assert!(scene.claim(0, false));
        },
    ];
    for (number, end) in endings.into_iter().enumerate() {
        let mut scene = Scene::new(2);
        (2..5).for_each(|base| scene.save(0, base));
        scene.meet(if number == 1 { "a-" } else { "aa" });
        assert!(scene.state.agreed.is_some());
        end(&mut scene);
        assert_eq!(scene.state.agreed, None, "{number}");
    }
}

#[test]
fn a_replica_is_in_step_from_a_consistency_check_that_it_reaches_in_time_until_it_misses_one_or_starts_again() {
    let mut scene = Scene::new(2);
    scene.meet("a-");
    scene.arrive(1, 'a');
    assert_eq!(scene.summary(), "io");
    scene.meet("aa");
    assert_eq!(scene.summary(), "ii");
    scene.claim(0, false);
    scene.arrive(0, 'a');
    assert_eq!(scene.summary(), "oi", "that consistency check was over before it began");
}

#[test]
fn only_a_forced_claim_ends_the_last_serving_replica_in_step() {
    let mut scene = Scene::new(2);
    assert_eq!([0, 1].map(|replica| scene.claim(replica, true)), [true, false]);
    scene.meet("aa");
    scene.start_shadow("new");
    scene.meet("ab");
    assert_eq!([true, false].map(|is_voluntary| scene.claim(0, is_voluntary)), [false, true]);
}

#[test]
fn two_that_differ_recompute_and_are_served_again_only_once_they_agree() {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    assert_eq!((scene.summary(), scene.state.refused_epochs.len()), ("ee".into(), 2));
    scene.claim(0, false);
    scene.meet("a-");
    scene.claim(1, false);
    assert_eq!(scene.summary(), "dd");
    scene.meet("aa");
    assert_eq!((scene.summary(), scene.state.refused_epochs.len()), ("ii".into(), 2));
}

#[test]
fn a_digest_from_before_cutoffs_were_shared_is_not_compared_with_one_from_after() {
    let mut scene = Scene::new(2);
    scene.meet("a?");
    scene.claim(1, false);
    scene.log(ControlRecord::Cutoff { epoch: scene.epoch(1), after: 0, cutoff: scene.consistency_check });
    scene.arrive(1, 'b');
    assert!(scene.state.refused_epochs.is_empty());
}

#[test]
fn a_second_difference_halts_and_only_a_trusted_replica_lends() {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    assert!(scene.claim(0, false) && scene.claim(1, false));
    scene.meet("ab");
    assert!(scene.summary() == "hh" && scene.state.halt_in_force().is_some());
    scene.claim(1, false);
    assert_eq!(scene.writer(1), 1);
    scene.meet("-b");
    scene.log(ControlRecord::Trust { epoch: scene.epoch(0) });
    scene.claim(0, false);
    scene.meet("ab");
    assert_eq!(scene.summary(), "eh");
}

#[test]
fn going_down_to_one_replica_does_not_settle_a_dispute() {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    scene.configure("old", 1);
    assert!(!scene.claim(0, false));
    scene.trust(0);
    assert!(scene.claim(0, false));
    assert_eq!((scene.state.replicas.len(), scene.writer(0)), (1, 0));
}

#[test]
fn a_disputed_replica_that_goes_on_alone_starts_from_the_trusted_ones_checkpoints() {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    scene.save(0, 2);
    scene.trust(1);
    scene.configure("old", 1);
    assert!(scene.claim(0, false));
    assert!(scene.state.replica(0).checkpoints.iter().all(|checkpoint| checkpoint.epoch.replica == 1));
    assert_eq!((scene.summary(), scene.writer(0)), ("o".into(), 1));
}

#[test]
fn a_replica_without_checkpoints_does_not_go_on_alone_from_a_disputed_ones() {
    let mut scene = Scene::new(3);
    scene.meet("-aa");
    scene.save(1, 2);
    scene.save(1, 3);
    scene.log(ControlRecord::Release { epoch: scene.epoch(0) });
    assert!(scene.state.replica(0).checkpoints.is_empty());
    scene.meet("-ab");
    scene.configure("old", 1);
    assert!(!scene.claim(0, false));
    scene.trust(2);
    assert!(scene.claim(0, false));
    assert_eq!(scene.writer(0), 2);
}

#[test]
fn a_trusted_replica_is_not_disputed_by_what_an_overruled_one_left_at_a_consistency_check() {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    assert!(scene.claim(0, false) && scene.claim(1, false));
    scene.meet("ab");
    scene.trust(1);
    scene.claim(1, false);
    scene.meet("?b");
    scene.trust(0);
    scene.claim(0, false);
    scene.arrive(0, 'a');
    assert!(scene.state.replica(0).dispute.is_none(), "{}", scene.summary());
}

#[test]
fn a_third_replica_breaks_a_tie_and_the_loser_recomputes_without_borrowing() {
    let mut scene = Scene::new(3);
    (0..8).for_each(|_| scene.meet("aaa"));
    scene.save(0, 2);
    scene.meet("ab?");
    assert_eq!(scene.summary(), "ddi");
    scene.arrive(2, 'a');
    assert_eq!((scene.summary(), scene.state.refused_epochs.len()), ("iei".into(), 1));
    scene.claim(1, false);
    assert_eq!(scene.writer(1), 1);
    scene.meet("aba");
    assert_eq!(scene.summary(), "ihi");
    scene.claim(1, false);
    assert_eq!(scene.writer(1), 0, "the operator's restart mends it from the majority");
}

#[test]
fn a_replica_borrows_once_its_own_checkpoint_is_far_behind() {
    for (consistency_checks, writer) in [(2, 1), (8, 0)] {
        let mut scene = Scene::new(2);
        (0..consistency_checks).for_each(|_| scene.meet("a-"));
        scene.save(0, 2);
        scene.claim(1, false);
        assert_eq!(scene.writer(1), writer);
    }
}

#[test]
fn a_replica_is_released_only_if_another_could_lend_to_it() {
    let mut scene = Scene::new(2);
    let release = |scene: &mut Scene| {
        scene.log(ControlRecord::Release { epoch: scene.epoch(1) });
        !scene.state.replica(1).holds_log()
    };
    scene.meet("a-");
    assert!(!release(&mut scene), "one checkpoint cannot stand in for the log");
    scene.save(0, 2);
    scene.meet("aa");
    assert!(!release(&mut scene), "it has come back");
    scene.meet("a-");
    assert!(release(&mut scene));
    scene.save(1, 2);
    scene.claim(1, false);
    assert_eq!((scene.writer(1), scene.state.replica(1).holds_log()), (0, true));
}

#[test]
fn promoting_new_programs_ends_the_other_epochs_and_refuses_late_claims_of_the_old() {
    let mut scene = Scene::new(3);
    scene.start_shadow("new");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    assert_eq!(scene.served(), "old", "the shadow has not caught up");
    let late = scene.next_epoch(0, false);
    assert_eq!(late.settings.programs[0].name, "old");
    scene.meet("ab?");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    scene.arrive(2, 'a');
    assert_eq!((scene.served(), scene.summary()), ("new", "eie".into()));
    assert_eq!((scene.state.served.boundary, scene.state.declared.superstep), (2001, 2001));
    assert!(!scene.propose(late));
    scene.configure("old", 3);
    assert_eq!(scene.state.served.trial, None, "a coordinator that restarts undoes nothing");
    scene.configure_as("old", "old:rounds=9", 3);
    assert_eq!(scene.state.served.trial, None, "nor does a release with other defaults");
    scene.configure("other", 3);
    assert!(scene.state.served.trial.is_some());
}

#[test]
fn a_shadow_with_the_served_programs_is_promoted_only_if_it_agrees_and_ends_no_epoch() {
    let mut scene = Scene::new(2);
    scene.start_shadow("old");
    scene.meet("?a");
    assert_eq!(scene.state.may_promote(), Err(TrialError::NotCompared));
    scene.meet("ab");
    assert_eq!((scene.state.may_promote(), scene.summary()), (Err(TrialError::Differs), "ii".into()));
    scene.meet("aa");
    scene.log(ControlRecord::Promote { epoch: scene.epoch(1) });
    assert_eq!((scene.state.replica(1).is_shadow(), scene.summary()), (false, "ii".into()));
}

#[test]
fn programs_from_the_settings_go_through_a_shadow_unless_no_replica_is_at_work() {
    let mut scene = Scene::new(2);
    scene.configure("new", 2);
    let roles = [(0, false), (1, false), (0, true)].map(|(replica, is_alone)| scene.state.next_role(replica, is_alone));
    let roles = roles.map(|role| role.map(|role| (role.settings.programs[0].name.clone(), role.is_shadow)).unwrap());
    assert_eq!(roles, [("old".into(), false), ("new".into(), true), ("new".into(), false)]);
    let Role { settings, .. } = scene.state.next_role(0, true).unwrap();
    assert!(scene.propose(Epoch { settings, ..scene.next_epoch(0, false) }));
    assert_eq!((scene.served(), scene.summary()), ("new", "oe".into()));
}

#[test]
fn a_third_replica_is_dropped_only_once_one_that_stays_can_carry_the_cluster() {
    let mut scene = Scene::new(3);
    assert!(scene.claim(0, false) && scene.claim(1, false) && scene.claim(2, false));
    scene.configure("old", 2);
    scene.meet("a-a");
    assert_eq!(scene.summary(), "ioi");
    let dropped = Arc::clone(scene.state.replica(2).epoch.as_ref().unwrap());
    scene.save(0, 1);
    assert_eq!((scene.summary(), scene.state.epoch_number()), ("io".into(), dropped.number));
    assert!(scene.state.has_superseded(&dropped));
}

#[test]
fn three_replicas_change_their_settings_one_at_a_time() {
    let mut scene = Scene::new(3);
    scene.state.configured.as_mut().unwrap().settings.route = crate::route::Route::Grid;
    let wanting = |scene: &Scene| [0, 1, 2].map(|replica| scene.state.wanted_change(replica).is_some());
    assert_eq!(wanting(&scene), [true; 3]);
    scene.claim(0, true);
    assert_eq!(wanting(&scene), [false; 3]);
    scene.meet("aaa");
    assert_eq!(wanting(&scene), [false, true, true]);
}

#[test]
fn a_shadow_halts_nobody_else_and_sets_the_pace_for_nobody() {
    let mut scene = Scene::new(2);
    scene.start_shadow("new");
    scene.meet("?b");
    assert_eq!(scene.state.consistency_checks.newest_served_cutoff(), scene.consistency_check - 1);
    let halt = Halt { reason: String::new(), unreadable: None, is_shared: true };
    scene.log(ControlRecord::Halt { epoch: scene.epoch(1), halt });
    assert_eq!((scene.state.halt_of(0), scene.state.halt_in_force()), (None, None));
    scene.log(ControlRecord::Try { revision: scene.state.served.revision + 1, trial: None });
    assert_eq!(scene.state.halt_of(0), None);
}

/// Two replicas that have differed twice, and halted.
fn halted_by_a_difference() -> Scene {
    let mut scene = Scene::new(2);
    scene.meet("ab");
    assert!(scene.claim(0, false) && scene.claim(1, false));
    scene.meet("ab");
    scene
}

#[test]
fn trusting_the_other_replica_instead_halts_the_first_and_takes_nothing_from_it() {
    let mut scene = halted_by_a_difference();
    scene.trust(0);
    assert!(scene.claim(0, false));
    (0..8).for_each(|_| scene.meet("a-"));
    (2..5).for_each(|base| scene.save(0, base));
    scene.log(ControlRecord::Release { epoch: scene.epoch(1) });
    assert!(scene.state.replica(1).holds_log(), "its checkpoints may be the only right ones");

    scene.trust(1);
    assert!(scene.claim(1, false));
    assert_eq!((scene.writer(1), scene.summary()), (1, "ho".into()));
    assert!(scene.state.refused_epochs.contains(&scene.epoch(0)));
    assert!(scene.claim(0, false));
    assert_eq!(scene.writer(0), 1);
}

#[test]
fn a_replica_is_not_trusted_against_two_that_agree() {
    let mut scene = Scene::new(3);
    scene.meet("aab");
    assert!(scene.claim(2, false));
    scene.meet("aab");
    scene.trust(2);
    assert_eq!(scene.summary(), "iih");
}

#[test]
fn no_serving_epoch_starts_from_what_a_shadow_saved() {
    for replicas in [2, 1] {
        let mut scene = Scene::new(2);
        scene.start_shadow("old");
        scene.meet("ab");
        scene.save(1, 2);
        scene.order(None);
        scene.configure("old", replicas);
        assert!(scene.claim(replicas - 1, false));
        assert!(scene.state.checkpoints().all(|it| !it.epoch.is_shadow), "with {replicas} replicas");
    }
}

#[test]
fn a_trial_that_awaits_its_turn_does_not_take_the_only_replica_at_work_after_a_fault() {
    let mut scene = Scene::new(2);
    scene.meet("-a");
    scene.order(Some(Trial { replica: 1, programs: vec!["new".into()], is_automatic: false }));
    assert!(scene.claim(1, false) && !scene.state.replica(1).is_shadow());
    scene.meet("aa");
    assert!(scene.claim(1, true) && scene.state.replica(1).is_shadow());
}

#[test]
fn a_disputed_replica_becomes_a_shadow_only_once_it_has_agreed() {
    let mut scene = Scene::new(2);
    scene.configure("new", 2);
    scene.meet("ab");
    assert!(scene.claim(0, false) && scene.claim(1, false));
    scene.meet("aa");
    assert_eq!(scene.summary(), "ii");
    assert!(scene.claim(1, true) && scene.state.replica(1).is_shadow());
}
