//! A batch whose first answer was lost may show early or not, but the judge allows no more than that.
#![cfg(test)]

use tidewater_audit::history::{Answer, Attempt, BatchName, Event, Failure, Question, Read, Scores, Tables, Tag};
use tidewater_audit::{Check, Judge};
use tidewater_model::{Batch, Change, Edge, Source};

const NAME: BatchName = BatchName { writer: 0, index: 0 };
const STARTING_CUTOFF: u64 = 3;
const POSITION: u64 = 9;

/// Judges one batch of one call, and exports that give the call's weight at some cutoffs.
fn broken(first_attempt: Failure, weights: &[(u64, u32)]) -> Vec<Check> {
    let call = |weight| Edge { src: 1, dst: 2, weight, time: 0 };
    let mut judge = Judge::default();
    let gateways = vec!["only".into()];
    judge.observe(Event::Start {
        gateways,
        window: None,
        cutoff: STARTING_CUTOFF,
        edges: vec![call(1)],
        flagged: vec![],
    });
    send(&mut judge, [Change::Insert(call(1))], first_attempt);

    for &(cutoff, weight) in weights {
        let subscribers = [1, 2].map(|id| (Scores { id, community: 1, risk: 0, score: 0 }, 0)).into();
        let tables = Tables { subscribers, edges: vec![call(weight)], owners: vec![(1, 0), (2, 0)], rings: vec![] };
        judge.observe(read(cutoff, Question::Tables, Answer::Tables(tables)));
    }
    judge.verdict().broken()
}

fn silence() -> Failure {
    Failure::Silence("timed out".into())
}

#[test]
fn it_may_show_at_any_cutoff_up_to_its_position() {
    assert_eq!(broken(silence(), &[(4, 2), (POSITION, 2)]), []);
    assert_eq!(broken(silence(), &[(4, 1), (6, 2), (POSITION, 2)]), []);
    assert_eq!(broken(silence(), &[(8, 1), (POSITION, 2)]), []);
}

#[test]
fn it_may_not_show_and_then_vanish() {
    assert_eq!(broken(silence(), &[(4, 2), (6, 1), (POSITION, 2)]), [Check::Graph]);
}

#[test]
fn it_may_not_show_before_it_was_sent_nor_late_nor_twice() {
    assert_eq!(broken(silence(), &[(STARTING_CUTOFF, 2), (POSITION, 2)]), [Check::Graph]);
    assert_eq!(broken(silence(), &[(POSITION, 1)]), [Check::Graph]);
    assert_eq!(broken(silence(), &[(4, 2), (POSITION, 3)]), [Check::Graph]);
}

#[test]
fn a_refused_connection_leaves_no_doubt() {
    assert_eq!(broken(Failure::Unreachable, &[(4, 2), (POSITION, 2)]), [Check::Graph]);
}

/// Judges a cutoff before the batch's position, at which the batch is known to be absent and so is an old edge.
fn broken_by_early_expiry(first_attempt: Failure) -> Vec<Check> {
    let mut judge = Judge::default();
    let (old, new) = (Edge { src: 1, dst: 2, weight: 1, time: 0 }, Edge { src: 3, dst: 4, weight: 1, time: 11 });
    let gateways = vec!["only".into()];
    judge.observe(Event::Start {
        gateways,
        window: Some(10),
        cutoff: STARTING_CUTOFF,
        edges: vec![old],
        flagged: vec![],
    });
    send(&mut judge, [Change::Insert(new), Change::Flag(5)], first_attempt);
    judge.observe(read(4, Question::Receipt(NAME, 5), Answer::Subscriber(None)));
    judge.observe(read(4, Question::Status, Answer::Status { vertices: 0, edges: 0, moves: 0 }));
    judge.verdict().broken()
}

#[test]
fn only_a_refused_batch_moves_the_window_without_being_applied() {
    let refusal = Failure::Refused { status: 429, retry_after: true, body: String::new() };
    assert!(!broken_by_early_expiry(refusal).contains(&Check::Results));
    assert!(broken_by_early_expiry(Failure::Unreachable).contains(&Check::Results));
}

fn send(judge: &mut Judge, changes: impl IntoIterator<Item = Change>, first_attempt: Failure) {
    let batch = Batch::numbered(Source::new("switch").unwrap(), 0, changes);
    judge.observe(Event::Sending { name: NAME, at: 0, batch });
    let attempts = [Err(first_attempt), Ok(POSITION)].map(|position| Attempt { gateway: 0, spoiled: false, position });
    judge.observe(Event::Sent { name: NAME, at: 0, attempts: attempts.into() });
}

fn read(cutoff: u64, question: Question, answer: Answer) -> Event {
    let answer = Ok((Tag { superstep: cutoff, cutoff }, answer));
    Event::Read(Read { gateway: 0, asked: 0, answered: 0, at_least: Tag::default(), question, answer })
}
