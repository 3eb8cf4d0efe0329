//! The checks that recompute: the graph, the results and the owners at one cutoff, against a single machine's.

use std::fmt::Debug;

use tidewater_model::VertexId;
use tidewater_reference::Snapshot;

use super::positions::Positions;
use super::replay::Replay;
use crate::history::{Answer, Held, Question, Read, Ring, Scores, Tables};
use crate::{Check, Scoring, Verdict};

type Judgements = Vec<(Check, Result<(), String>)>;

/// Holds all these reads of one cutoff against a single graph. Of the graphs that it may have, the closest is taken.
pub fn check(
    scoring: Scoring,
    replay: &mut Replay,
    positions: &mut Positions,
    cutoff: u64,
    reads: &[Read],
    verdict: &mut Verdict,
) {
    let mut closest: Option<(usize, Judgements, Vec<_>, _)> = None;
    let seen = reads.iter().map(|read| read.answered).min().unwrap_or(0);
    for possibility in replay.possibilities(positions, cutoff, seen) {
        let truth = Truth::of(&possibility.graph, scoring);
        let mut distance = 0;
        let judgements: Judgements = reads.iter().flat_map(|read| truth.judge(read, &mut distance)).collect();
        if closest.as_ref().is_none_or(|(least, ..)| distance < *least) {
            closest = Some((distance, judgements, possibility.taken, possibility.time));
        }
        if distance == 0 {
            break;
        }
    }
    let (distance, judgements, taken, time) = closest.expect("there is always a possibility");
    if distance == 0 {
        replay.learn(time);
    }
    // Every batch adds to its writer's tally, so the edges match one choice of batches at most.
    if distance == 0 && reads.iter().any(|read| read.question == Question::Tables) {
        taken.into_iter().for_each(|(name, is_in)| positions.learn(name, cutoff, is_in));
    }
    judgements.into_iter().for_each(|(check, judgement)| verdict.note(check, judgement));
}

/// What one machine makes of a graph.
struct Truth<'a> {
    graph: &'a Snapshot,
    /// By id.
    scores: Vec<Scores>,
    rings: Vec<Ring>,
}

impl<'a> Truth<'a> {
    fn of(graph: &'a Snapshot, scoring: Scoring) -> Self {
        let (scores, rings) = scoring.run(graph);
        Self { graph, scores, rings }
    }

    fn find(&self, id: VertexId) -> Option<Scores> {
        self.scores.binary_search_by_key(&id, |scores| scores.id).ok().map(|at| self.scores[at])
    }

    /// Adds the number of rows that are wrong to `distance`.
    fn judge(&self, read: &Read, distance: &mut usize) -> Judgements {
        let Ok((tag, answer)) = &read.answer else { return Vec::new() };
        let scores = |rows: &[Held]| compare("subscribers", &self.scores, &sorted(rows.iter().map(|row| row.0)));
        let differences = match (read.question, answer) {
            (Question::Subscriber(id) | Question::Receipt(_, id) | Question::Lookup(id), Answer::Subscriber(seen)) => {
                vec![(Check::Results, compare("subscribers", self.find(id).as_slice(), seen.as_slice()))]
            }
            (Question::Screening(asked), &Answer::Screening { id, score }) => {
                let due = (asked, self.find(asked).map_or(0, |of| of.score));
                vec![(Check::Results, compare("screenings", &[due], &[(id, score)]))]
            }
            (Question::Suspects { limit }, Answer::Suspects(seen)) => {
                // Which of several with the same score are named is left open, and so is whether any with 0 are.
                let unflagged = self.scores.iter().zip(self.graph.flagged()).filter(|(_, flagged)| !**flagged);
                let due = sorted(unflagged.map(|(of, _)| of.score).filter(|&score| score > 0));
                let highest = sorted(seen.iter().map(|of| of.score).filter(|&score| score > 0));
                let named = sorted(seen.iter().filter_map(|of| self.find(of.id)));
                vec![
                    (Check::Results, compare("highest scores", &due[due.len().saturating_sub(limit)..], &highest)),
                    (Check::Results, compare("suspects", &named, &sorted(seen.clone()))),
                ]
            }
            (Question::Rings { limit }, Answer::Rings(seen)) => {
                let ranked = |rings: &[Ring]| rings.iter().copied().enumerate().collect::<Vec<_>>();
                let due = &self.rings[..limit.min(self.rings.len())];
                vec![(Check::Results, compare("ranked rings", &ranked(due), &ranked(seen)))]
            }
            (Question::Status, &Answer::Status { vertices, edges, .. }) => {
                let due = (self.scores.len(), self.graph.edges().len());
                vec![(Check::Results, compare("counts of vertices and edges", &[due], &[(vertices, edges)]))]
            }
            (Question::Subscribers, Answer::Subscribers(rows)) => vec![(Check::Results, scores(rows))],
            (Question::Tables, Answer::Tables(Tables { subscribers, edges, owners, rings })) => {
                let owned = sorted(owners.iter().map(|&(id, _)| id));
                let claimed = sorted(subscribers.iter().map(|&(scores, worker)| (scores.id, worker)));
                vec![
                    (Check::Graph, compare("edges", self.graph.edges(), &sorted(edges.iter().copied()))),
                    (Check::Results, scores(subscribers)),
                    (Check::Results, compare("rings", &sorted(self.rings.clone()), &sorted(rings.clone()))),
                    (Check::Owners, compare("owned vertices", self.graph.vertices(), &owned)),
                    (Check::Owners, compare("owners, by the subscribers,", &claimed, &sorted(owners.clone()))),
                ]
            }
            _ => vec![(Check::Results, Some((1, "the answer is to another question".into())))],
        };
        let judge = |(check, difference): (Check, Option<(usize, String)>)| {
            let Some((rows, what)) = difference else { return (check, Ok(())) };
            *distance += rows;
            (check, Err(format!("{tag:?} on gateway {}, at {} ms: {what}", read.gateway, read.answered / 1000)))
        };
        differences.into_iter().map(judge).collect()
    }
}

fn sorted<T: Ord>(rows: impl IntoIterator<Item = T>) -> Vec<T> {
    let mut rows: Vec<_> = rows.into_iter().collect();
    rows.sort_unstable();
    rows
}

/// How many rows differ between two sorted lists, if any do, with the first few. A row that came twice counts.
fn compare<T: Ord + Debug>(what: &str, due: &[T], seen: &[T]) -> Option<(usize, String)> {
    let (mut missing, mut extra) = (Vec::new(), Vec::new());
    let mut due = due.iter().peekable();
    for row in seen {
        missing.extend(std::iter::from_fn(|| due.next_if(|&next| next < row)));
        if due.next_if_eq(&row).is_none() {
            extra.push(row);
        }
    }
    missing.extend(due);
    let show = |rows: &[&T]| format!("{} {:?}", rows.len(), &rows[..rows.len().min(3)]);
    let rows = missing.len() + extra.len();
    (rows > 0).then(|| (rows, format!("{what} differ; missing: {}; unexpected: {}", show(&missing), show(&extra))))
}
