use std::sync::Arc;

use tidewater_model::ClusterId;
use tidewater_model::hash::{Digest, mix_all};

use super::*;
use crate::control::backups::Restoration;

const TODAY: Duration = Duration::from_secs(1_800_000_000);

fn log(state: &mut ControlState, record: ControlRecord) {
    state.apply(state.position + 1, record);
}

fn epoch(state: &ControlState, replica: usize, replicas: usize) -> Epoch {
    Epoch { number: state.epoch_number() + 1, replica, replicas, ..Epoch::on_machines(["m"]) }
}

/// A start of the whole cluster, as a coordinator logs it.
fn start(state: &mut ControlState, replicas: usize, now: Duration) {
    for replica in 0..replicas {
        let claim = epoch(state, replica, replicas);
        state.renumbering(&claim, replica == 0, now).into_iter().for_each(|record| log(state, record));
        log(state, ControlRecord::Claim(Arc::new(claim)));
    }
}

fn declare(state: &mut ControlState, replica: usize, superstep: Superstep, cutoff: Position) -> bool {
    let declaration = Declaration { superstep, cutoff, ..Declaration::default() };
    log(state, ControlRecord::Declare { epoch: state.replica(replica).epoch_number(), term: 0, declaration });
    state.replica(replica).declared == declaration
}

/// A superstep of replica 0 that takes so many records, as its leader logs it.
fn superstep(state: &mut ControlState, records: u64) -> Superstep {
    let (epoch, cutoff) = (state.replica(0).epoch_number(), state.declared.cutoff + records);
    if state.replicas.len() > 1 {
        log(state, ControlRecord::Cutoff { epoch, after: state.cutoffs.newest(), cutoff });
    }
    let number = match state.turns_of(cutoff) {
        Some(turns) => turns.next(state.declared.superstep, 0).unwrap(),
        None => state.renumbering_of(epoch).unwrap_or(0).max(state.declared.superstep) + 1,
    };
    assert!(declare(state, 0, number, cutoff));
    number
}

fn restored(backup: &ControlState) -> ControlState {
    let mut state = ControlState::default();
    for is_complete in [false, true] {
        let restoration = Restoration {
            cluster: ClusterId::default(),
            backup: Digest::of(b""),
            window: None,
            checkpoint: None,
            saved: 0,
            declared: backup.declared,
            skipped: Default::default(),
            switched_off: Vec::new(),
            generation: 0,
            is_complete,
        };
        log(&mut state, ControlRecord::Restore(Box::new(restoration)));
    }
    state
}

/// A cluster of version 15, whose numbers are ahead of the clock by three restores and a long log.
fn of_version_15(replicas: usize) -> ControlState {
    let mut state = ControlState::default();
    log(&mut state, ControlRecord::ReleasedRenumber { epoch: 1, present: TODAY.as_micros() as u64 + (3 << 40) });
    let claim = epoch(&state, 0, replicas);
    log(&mut state, ControlRecord::Claim(Arc::new(claim)));
    superstep(&mut state, 1_000_000_000);
    state
}

#[test]
fn numbers_only_rise_through_any_restarts_restores_cold_copies_and_changes_of_replicas() {
    for seed in 0..300 {
        let mut state = if seed % 3 == 0 { ControlState::default() } else { of_version_15(seed as usize % 3) };
        let (mut now, mut shown) = (TODAY, state.declared.superstep);
        if state.epoch_number() == 0 {
            start(&mut state, 1 + seed as usize % 2, now);
        }
        let mut copies = Vec::new();
        for step in 0..20 {
            let draw = |what, count: usize| mix_all([seed, step, what]) as usize % count;
            copies.push(state.clone());
            match draw(0, 3) {
                0 => state = copies[draw(1, copies.len())].clone(),
                1 => state = restored(&copies[draw(1, copies.len())]),
                _ => {}
            }
            // A restored cluster may be copied before it has ever run.
            copies.push(state.clone());
            now += Duration::from_secs(1);
            start(&mut state, 1 + draw(2, 2), now);
            for _ in 0..draw(3, 30) {
                let number = superstep(&mut state, 1 + draw(4, 100_000) as u64);
                assert!(number > shown, "seed {seed}, step {step}: {number} follows {shown}");
                (shown, now) = (number, now + Duration::from_millis(2));
            }
        }
    }
}

#[test]
fn a_restore_passes_its_backup_by_a_margin_if_the_clocks_are_behind_or_absurd() {
    let mut old = of_version_15(1);
    start(&mut old, 1, TODAY);
    let backed_up = superstep(&mut old, 1);
    for (now, replicas) in [(Duration::ZERO, 1), (Duration::ZERO, 2), (Duration::MAX, 1), (Duration::MAX, 2)] {
        let mut state = restored(&old);
        start(&mut state, replicas, now);
        assert_eq!((superstep(&mut state, 1) - backed_up) / RESTORE_MARGIN, 1);
    }
}

#[test]
fn a_logged_renumbering_of_version_15_raises_the_origin_and_ends_the_other_epochs_unless_it_is_behind_or_absurd() {
    let claim = |number, replica| Epoch { number, replica, replicas: 2, ..Epoch::on_machines(["m"]) };
    for (present, origin) in [(5_000_001, 5_001_000), (0, 0), (RENUMBERING_MAX + 1, 0)] {
        let mut state = ControlState::default();
        state.apply(1, ControlRecord::Claim(Arc::new(claim(1, 0))));
        state.apply(2, ControlRecord::Claim(Arc::new(claim(2, 1))));
        state.apply(3, ControlRecord::ReleasedRenumber { epoch: 3, present });
        state.apply(4, ControlRecord::Claim(Arc::new(claim(3, 0))));
        assert_eq!(state.numbering, Numbering::ByCutoff { origin });
        assert_eq!(state.turns_of(7), Some(Turns { first: origin + 7_000 }));
        assert_eq!((state.replica(0).is_running(3), state.replica(1).is_running(2)), (true, origin == 0));
    }
}

#[test]
fn a_number_has_one_cutoff_and_one_replica() {
    let turns = Turns { first: 9_000 };
    assert_eq!([(1_500, 1), (9_001, 0)].map(|(last, replica)| turns.next(last, replica)), [Some(9_001), Some(9_010)]);
    assert_eq!([0, 1].map(|replica| turns.next(9_990, replica)), [None, Some(9_991)]);

    let mut state = ControlState::default();
    start(&mut state, 2, TODAY);
    assert_eq!([5, 70].map(|records| superstep(&mut state, records)), [1_000, 2_000]);
    let attempts = [(1_000, 5), (2_001, 5), (1_001, 6), (1_001, 5)];
    assert_eq!(attempts.map(|(number, cutoff)| declare(&mut state, 1, number, cutoff)), [false, false, false, true]);
}

#[test]
fn a_slow_replica_may_declare_a_cutoff_that_has_left_the_list_since_it_was_taken() {
    let mut state = ControlState::default();
    start(&mut state, 2, TODAY);
    let numbers = Vec::from_iter((0..2_000).map(|_| superstep(&mut state, 5)));
    assert_eq!(state.turns_of(5), None);
    let attempts = [numbers[1_999] + 1, numbers[0], numbers[0] + 1];
    assert_eq!(attempts.map(|number| declare(&mut state, 1, number, 5)), [false, false, true]);
}

#[test]
fn a_cutoff_that_is_forgotten_takes_no_numbers_from_those_that_stay() {
    let mut state = ControlState::default();
    start(&mut state, 2, TODAY);
    let first = superstep(&mut state, 5);
    log(&mut state, ControlRecord::Cutoff { epoch: 1, after: 5, cutoff: 9 });
    state.forget_undeclared_cutoffs();
    assert_eq!((state.turns_of(5), state.turns_of(9)), (Some(Turns { first }), None));
    assert!(!state.replica(0).is_running(1));
}
