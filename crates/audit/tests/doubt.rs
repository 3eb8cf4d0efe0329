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
    let batch = Batch::numbered(Source::new("switch").unwrap(), 0, [Change::Insert(call(1))]);
    judge.observe(Event::Sending { name: NAME, at: 0, batch });
    let attempts = [Err(first_attempt), Ok(POSITION)].map(|position| Attempt { gateway: 0, spoiled: false, position });
    judge.observe(Event::Sent { name: NAME, at: 0, attempts: attempts.into() });

    for &(cutoff, weight) in weights {
        let subscribers = [1, 2].map(|id| (Scores { id, community: 1, risk: 0, score: 0 }, 0)).into();
        let tables = Tables { subscribers, edges: vec![call(weight)], owners: vec![(1, 0), (2, 0)], rings: vec![] };
        let answer = Ok((Tag { superstep: cutoff, cutoff }, Answer::Tables(tables)));
        let (at_least, question) = (Tag::default(), Question::Tables);
        judge.observe(Event::Read(Read { gateway: 0, asked: 0, answered: 0, at_least, question, answer }));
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
