//! Every check can fail: a true history is falsified in one way at a time, and the right check must object.

use tidewater_checker::history::{self, Answer, Attempt, Event, Failure, Notice, Question, Read, Tables, Tag};
use tidewater_checker::{Check, Judge, Plan};
use tidewater_harness::Cluster;

use crate::BINARY;
use crate::fixture::{Clients, FRAUD, SUSPICION};

type Falsifier = fn(&mut Vec<Event>);

const LIES: &[(&str, Check, Falsifier)] = &[
    ("a position below an earlier one", Check::Order, |events| last_attempt(events).position = Ok(1)),
    ("an acknowledged batch that a read lacks", Check::Durability, |events| {
        let is_receipt = |read: &Read| matches!(read.question, Question::Receipt(..));
        let answer = answers(events, is_receipt).find(|(_, answer)| matches!(answer, Answer::Subscriber(Some(_))));
        answer.unwrap().1 = Answer::Subscriber(None);
    }),
    ("a lost edge", Check::Graph, |events| _ = tables(events).edges.pop()),
    ("an update applied twice", Check::Graph, |events| tables(events).edges[0].weight += 1),
    ("an edge in two places", Check::Graph, |events| tables(events).edges.extend_from_within(..1)),
    ("a batch applied in part", Check::Graph, |events| {
        let batch = events.iter_mut().rev().find_map(|event| match event {
            Event::Sending { batch, .. } => Some(batch),
            _ => None,
        });
        let updates = &mut batch.unwrap().updates;
        updates.push(tidewater_model::Update { seq: u64::MAX / 2, ..updates[0] });
    }),
    ("a wrong score in an export", Check::Results, |events| tables(events).subscribers[0].0.score ^= 1),
    ("an export cut short", Check::Results, |events| _ = tables(events).subscribers.pop()),
    ("a ring left out", Check::Results, |events| _ = tables(events).rings.pop()),
    ("wrong scores in single reads", Check::Results, |events| {
        for (_, answer) in answers(events, |read| matches!(read.question, Question::Subscriber(_))) {
            if let Answer::Subscriber(Some(scores)) = answer {
                scores.community ^= 1;
            }
        }
    }),
    ("ring lists out of order", Check::Results, |events| {
        for (_, answer) in answers(events, |_| true) {
            if let Answer::Rings(rings) = answer {
                rings.reverse();
            }
        }
    }),
    ("a vertex with no owner", Check::Owners, |events| _ = tables(events).owners.pop()),
    ("a vertex with two owners", Check::Owners, |events| {
        let owners = &mut tables(events).owners;
        owners.push((owners[0].0, owners[0].1 + 1));
    }),
    ("owners that disagree", Check::Owners, |events| tables(events).owners[0].1 += 1),
    ("a superstep with two cutoffs", Check::Tags, |events| {
        let mut again = reads(events).find(|read| read.answer.is_ok()).unwrap().clone();
        again.answer.as_mut().unwrap().0.cutoff += 1;
        events.push(Event::Read(again));
    }),
    ("a gateway that goes back", Check::Monotonic, |events| {
        let first = reads(events).filter(|read| read.answer.is_ok()).last().unwrap().clone();
        events.push(Event::Read(Read { asked: u64::MAX, answered: u64::MAX, ..first }));
    }),
    ("an answer from before min_cutoff", Check::Monotonic, |events| {
        reads(events).find(|read| read.answer.is_ok()).unwrap().at_least.cutoff = u64::MAX;
    }),
    ("alerts that are told twice", Check::Alerts, |events| {
        let index = events.iter().rposition(|event| matches!(event, Event::Notice(Notice::Alerts { .. }))).unwrap();
        events.push(events[index].clone());
    }),
    ("alerts that are never told", Check::Alerts, |events| {
        for event in events {
            if let Event::Notice(Notice::Alerts { alerts, .. }) = event {
                alerts.clear();
            }
        }
    }),
    ("a 500", Check::Refusals, |events| reads(events).next().unwrap().answer = Err(refused(500))),
    ("a 429 with no Retry-After", Check::Refusals, |events| last_attempt(events).position = Err(refused(429))),
    ("a bad batch that is taken", Check::Refusals, |events| last_attempt(events).spoiled = true),
    ("a batch that is never acknowledged", Check::Progress, |events| {
        events.remove(events.iter().rposition(|event| matches!(event, Event::Sent { .. })).unwrap());
    }),
    ("a gateway that never comes back", Check::Progress, |events| {
        reads(events).filter(|read| read.gateway == 1).for_each(|read| read.answer = Err(Failure::Unreachable));
    }),
];

#[test]
fn each_lie_is_caught_by_its_check() {
    tell_lies(FRAUD);
}

#[test]
fn each_lie_about_the_learned_score_is_caught() {
    tell_lies(SUSPICION);
}

fn tell_lies(programs: &str) {
    let (cluster, file) = (Cluster::start(BINARY, &["--workers=3", programs]), tempfile::NamedTempFile::new().unwrap());
    let clients = Clients::start(Plan { history: Some(file.path().into()), ..Plan::new(cluster.gateways()) });
    clients.carry_on("the start");
    cluster.node("gateway-0").kill();
    cluster.node("worker-1").kill();
    clients.endure(400);
    clients.assert_promises_held();

    let truth: Vec<_> = history::load(file.path()).unwrap().map(Result::unwrap).collect();
    let broken = |events: Vec<Event>| {
        let mut judge = Judge::default();
        events.into_iter().for_each(|event| judge.observe(event));
        judge.verdict().broken()
    };
    assert_eq!(broken(truth.clone()), []);
    for (lie, check, doctor) in LIES {
        let mut events = truth.clone();
        doctor(&mut events);
        assert!(broken(events).contains(check), "{check} did not object to {lie}");
    }
}

/// The latest first.
fn reads(events: &mut [Event]) -> impl Iterator<Item = &mut Read> {
    events.iter_mut().rev().filter_map(|event| match event {
        Event::Read(read) => Some(read),
        _ => None,
    })
}

fn answers(events: &mut [Event], wanted: fn(&Read) -> bool) -> impl Iterator<Item = &mut (Tag, Answer)> {
    reads(events).filter(move |read| wanted(read)).filter_map(|read| read.answer.as_mut().ok())
}

fn tables(events: &mut [Event]) -> &mut Tables {
    let mut tables = answers(events, |_| true).filter_map(|(_, answer)| match answer {
        Answer::Tables(tables) => Some(tables),
        _ => None,
    });
    tables.next().unwrap()
}

fn last_attempt(events: &mut [Event]) -> &mut Attempt {
    let mut attempts = events.iter_mut().rev().filter_map(|event| match event {
        Event::Sent { attempts, .. } => attempts.iter_mut().find(|attempt| attempt.position.is_ok()),
        _ => None,
    });
    attempts.next().unwrap()
}

fn refused(status: u16) -> Failure {
    Failure::Refused { status, retry_after: false, body: String::new() }
}
