//! A batch whose first answer was lost may show early or not, but the judge allows no more than that.
#![cfg(test)]

use tidewater_checker::history::{Answer, Attempt, BatchName, Event, Failure, Question, Read, Scores, Tables, Tag};
use tidewater_checker::{Check, Judge, Scoring};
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
        replicas: 1,
        unix_time: 0,
        cutoff: STARTING_CUTOFF,
        edges: vec![call(1)],
        flagged: vec![],
        cleared: vec![],
        scoring: Scoring::Fraud,
    });
    send(&mut judge, [Change::Insert(call(1))], first_attempt);

    for &(cutoff, weight) in weights {
        let subscribers = [1, 2].map(|id| (Scores { id, community: 1, risk: 0, level: 0, score: 0 }, 0)).into();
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

/// A cluster that holds one call, and a batch at the same time that it does not take for ten seconds.
struct Stalled {
    is_memory_full: bool,
    /// How far the present is ahead of those calls, at the start.
    lag: i32,
}

impl Stalled {
    const FULL: Self = Self { is_memory_full: true, lag: 1000 };

    /// Whether the judge accepts these reads: at which second, and whether the call is still there.
    fn accepts(&self, window: u32, reads: &[(u64, bool)]) -> bool {
        let (mut judge, time) = (Judge::default(), 5000);
        let [old, new] = [1, 3].map(|src| Edge { src, dst: src + 1, weight: 1, time });
        judge.observe(Event::Start {
            gateways: vec!["only".into()],
            window: Some(window),
            replicas: 1,
            unix_time: time.saturating_add_signed(self.lag),
            cutoff: STARTING_CUTOFF,
            edges: vec![old],
            flagged: vec![],
            cleared: vec![],
            scoring: Scoring::Fraud,
        });
        let batch = Batch::numbered(Source::new("switch").unwrap(), 0, [Change::Insert(new)]);
        judge.observe(Event::Sending { name: NAME, at: 0, batch });
        if self.is_memory_full {
            judge.observe(Event::MemoryFull { name: NAME });
        }
        let attempts = vec![Attempt { gateway: 0, spoiled: false, position: Err(silence()) }];
        judge.observe(Event::Sent { name: NAME, at: 10_000_000, attempts });
        for (cutoff, &(second, is_there)) in (STARTING_CUTOFF + 1..).zip(reads) {
            let status = Answer::Status { vertices: 2 * usize::from(is_there), edges: is_there.into(), moves: 0 };
            let Event::Read(read) = read(cutoff, Question::Status, status) else { unreachable!() };
            judge.observe(Event::Read(Read { answered: second * 1_000_000, ..read }));
        }
        !judge.verdict().broken().contains(&Check::Results)
    }
}

#[test]
fn only_full_memory_moves_the_window_without_a_call() {
    assert!(Stalled::FULL.accepts(7, &[(8, false)]));
    assert!(Stalled::FULL.accepts(7, &[(8, true)]));
    assert!(!Stalled { is_memory_full: false, ..Stalled::FULL }.accepts(7, &[(8, false)]));
    assert!(!Stalled::FULL.accepts(14, &[(100, false)]), "it went on after the refusals had ended");
}

#[test]
fn it_moves_no_faster_than_real_time_never_past_the_present_and_never_back() {
    assert!(Stalled::FULL.accepts(7, &[(6, true), (7, false)]));
    assert!(!Stalled::FULL.accepts(7, &[(6, false)]));
    assert!(!Stalled { lag: -3, ..Stalled::FULL }.accepts(7, &[(8, false)]));
    assert!(!Stalled::FULL.accepts(7, &[(8, false), (9, true)]));
}

fn send(judge: &mut Judge, changes: impl IntoIterator<Item = Change>, first_attempt: Failure) {
    let batch = Batch::numbered(Source::new("switch").unwrap(), 0, changes);
    judge.observe(Event::Sending { name: NAME, at: 0, batch });
    let attempts = [Err(first_attempt), Ok(POSITION)].map(|position| Attempt { gateway: 0, spoiled: false, position });
    judge.observe(Event::Sent { name: NAME, at: 0, attempts: attempts.into() });
}

fn read(cutoff: u64, question: Question, answer: Answer) -> Event {
    let answer = Ok((Tag { superstep: cutoff, cutoff }, answer));
    Event::Read(Read { gateway: 0, asked: 0, answered: 0, at_least: Tag::default(), has_floor: true, question, answer })
}
