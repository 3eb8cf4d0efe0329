//! Every history of a small log, by stateright, with the real [rules](crate::rules) on an abstract Raft.
//!
//! A vote or an acknowledgement is counted at any later moment, even once its disk has forgotten it. Kills, pauses and
//! partitions are the steps that are not taken. A sound disk stays sure, since doubt could only lower its weight.
//! Files, trims and the gate are left to the simulation.
//!
//! `cargo test -p tidewater-quorum --lib model -- --nocapture` prints how many states each bound has.

mod state;
mod steps;

use stateright::{Checker, Model};

use self::state::Breach;
use self::steps::{Bounds, Omission, SAFETY, Waiting};

const ONE_BAD_DISK: Bounds = Bounds {
    seats: 5,
    is_new: false,
    elections: 1,
    records: 1,
    markers: 0,
    harms: 1,
    bad_at_once: 1,
    old_at_once: 1,
    has_rivals: false,
    has_reader: false,
    vouches: false,
    has_anchor: false,
    waiting: Waiting::InVain,
    omission: None,
};
const TWO_BAD_DISKS: Bounds = Bounds { harms: 2, bad_at_once: 2, old_at_once: 2, ..ONE_BAD_DISK };
const ALL_OF_THREE: Bounds =
    Bounds { seats: 3, harms: 3, bad_at_once: 3, old_at_once: 3, has_anchor: true, ..ONE_BAD_DISK };

fn breach(bounds: Bounds) -> Option<Breach> {
    let checker = bounds.checker().spawn_dfs().join();
    let path = checker.discovery(SAFETY);
    println!("{} states: {bounds:?}", checker.unique_state_count());
    let breach = path.as_ref().and_then(|path| path.last_state().broken);
    path.inspect(|path| println!("{breach:?} after {:?}", path.clone().into_actions()));
    breach
}

/// The rules hold within these bounds, and without any one of `needed` they do not.
#[track_caller]
fn assert_safe(bounds: Bounds, needed: &[Omission]) {
    assert_eq!(breach(bounds), None);
    for omission in needed {
        assert!(breach(Bounds { omission: Some(*omission), ..bounds }).is_some(), "{omission:?} is not needed");
    }
}

#[test]
fn one_bad_disk_loses_nothing_and_confirms_no_deposed_leader() {
    let needed = [Omission::DoubtInCommits, Omission::DoubtInElections, Omission::DoubtInReads, Omission::NoteCovers];
    for seats in [3, 5] {
        assert_safe(Bounds { seats, has_reader: true, ..ONE_BAD_DISK }, &needed);
    }
}

#[test]
fn an_old_disk_leads_no_term_twice() {
    assert_safe(Bounds { seats: 3, elections: 2, records: 0, ..ONE_BAD_DISK }, &[Omission::NoRepeatedVote]);
}

#[test]
fn two_machines_in_one_seat_lose_nothing() {
    assert_safe(Bounds { seats: 3, has_rivals: true, markers: 1, ..ONE_BAD_DISK }, &[Omission::LastMarker]);
}

#[test]
fn one_disk_after_another_may_go_bad() {
    assert_safe(Bounds { seats: 3, harms: 2, markers: 1, has_reader: true, ..ONE_BAD_DISK }, &[]);
}

#[test]
fn an_empty_disk_beside_an_old_one_loses_nothing() {
    assert_safe(Bounds { old_at_once: 1, ..TWO_BAD_DISKS }, &[Omission::BlankDisks, Omission::FoundingQuorum]);
}

#[test]
fn two_old_disks_lose_nothing_while_the_others_are_up() {
    assert_safe(Bounds { waiting: Waiting::WhileAllAreHeard, ..TWO_BAD_DISKS }, &[Omission::Waiting]);
}

#[test]
fn the_word_of_every_seat_outweighs_any_two_bad_disks() {
    assert_safe(Bounds { waiting: Waiting::ForEver, ..TWO_BAD_DISKS }, &[Omission::EverySeat]);
}

#[test]
fn no_number_of_empty_disks_loses_anything() {
    let empty = Bounds { harms: 3, bad_at_once: 3, old_at_once: 0, ..ONE_BAD_DISK };
    assert_safe(Bounds { seats: 3, ..empty }, &[Omission::SoundMajority]);
}

#[test]
fn a_mistaken_operator_loses_nothing_while_the_others_are_up() {
    let vouching = Bounds { seats: 3, vouches: true, waiting: Waiting::WhileAllAreHeard, ..ONE_BAD_DISK };
    assert_safe(vouching, &[Omission::VouchedDisksWait]);
}

#[test]
fn empty_disks_found_no_second_log() {
    let new = Bounds { seats: 3, is_new: true, elections: 2, records: 0, markers: 0, ..ONE_BAD_DISK };
    assert_safe(new, &[]);
}

#[test]
fn any_number_of_old_disks_keep_the_anchor_or_halt() {
    assert_safe(ALL_OF_THREE, &[Omission::Anchor, Omission::AnchorsPosition]);
}

#[test]
fn most_of_five_disks_may_go_back_and_keep_the_anchor_or_halt() {
    assert_safe(Bounds { seats: 5, records: 0, ..ALL_OF_THREE }, &[]);
}

#[test]
fn old_disks_use_no_term_of_the_history_that_they_have_lost() {
    assert_safe(Bounds { elections: 2, records: 0, ..ALL_OF_THREE }, &[Omission::DrawnTerms]);
}

/// What the manual says is beyond the log.
#[test]
fn more_bad_disks_than_that_can_lose_a_record() {
    let heard = Bounds { waiting: Waiting::WhileAllAreHeard, old_at_once: 1, ..TWO_BAD_DISKS };
    for bounds in [TWO_BAD_DISKS, Bounds { seats: 3, ..heard }, Bounds { harms: 3, bad_at_once: 3, ..heard }] {
        assert!(breach(bounds).is_some());
    }
}

#[test]
fn what_holds_for_three_seats_holds_for_five() {
    assert_safe(Bounds { elections: 2, records: 0, ..ONE_BAD_DISK }, &[Omission::NoRepeatedVote]);
    assert_safe(Bounds { has_rivals: true, markers: 1, ..ONE_BAD_DISK }, &[Omission::LastMarker]);
    assert_safe(Bounds { harms: 3, bad_at_once: 3, old_at_once: 0, ..ONE_BAD_DISK }, &[Omission::SoundMajority]);
    assert_safe(Bounds { is_new: true, elections: 2, records: 0, old_at_once: 1, ..TWO_BAD_DISKS }, &[]);
}

#[test]
fn both_of_two_bad_disks_may_catch_up() {
    assert_safe(Bounds { seats: 3, harms: 2, markers: 2, has_reader: true, ..ONE_BAD_DISK }, &[]);
}
