//! With several replicas, alerts are judged against the reference at their own cutoffs.
//!
//! An export may come from another replica than the feed's, which ends its supersteps at other cutoffs, so few exports
//! can be compared with the feed. Each alert must have the reference's score. After each event, the client must have
//! above the threshold exactly those whom the reference has.

use std::collections::{BTreeSet, VecDeque};

use tidewater_model::VertexId;
use tidewater_reference::Snapshot;

use super::replay::Possibility;
use crate::history::{ALERT_THRESHOLD, Crossing, Notice, replica_of};
use crate::{Check, Scoring, Verdict};

#[derive(Default)]
pub struct OwnCutoffs {
    scoring: Scoring,
    /// The alerts and gaps that have not been judged.
    waiting: VecDeque<Notice>,
    /// Who the client takes to be above the threshold, if that is known.
    above: Option<BTreeSet<VertexId>>,
}

impl OwnCutoffs {
    pub fn new(scoring: Scoring) -> Self {
        Self { scoring, ..Self::default() }
    }

    pub fn notice(&mut self, notice: &Notice) {
        if !matches!(notice, Notice::Progress { .. }) {
            self.waiting.push_back(notice.clone());
        }
    }

    /// Up to `count` cutoffs of waiting alerts to recompute. Those on either side of a change of replica come first.
    pub fn choose(&self, among: std::ops::RangeInclusive<u64>, count: usize) -> BTreeSet<u64> {
        let events = Vec::from_iter(self.waiting.iter().filter_map(|notice| match *notice {
            Notice::Alerts { superstep, cutoff, .. } => Some((replica_of(superstep), cutoff)),
            _ => None,
        }));
        let at_changes = events.windows(2).filter(|pair| pair[0].0 != pair[1].0).flatten();
        at_changes.chain(&events).map(|&(_, cutoff)| cutoff).filter(|it| among.contains(it)).take(count).collect()
    }

    /// Applies the events up to this cutoff, and returns the alerts of the last.
    pub fn pass(&mut self, last: u64) -> Vec<Crossing> {
        let is_due = |notice: &Notice| matches!(*notice, Notice::Alerts { cutoff, .. } if cutoff <= last);
        let count = self.waiting.iter().rposition(is_due).map_or(0, |index| index + 1);
        let mut latest = Vec::new();
        for notice in self.waiting.drain(..count) {
            let Notice::Alerts { alerts, .. } = notice else {
                self.above = None;
                continue;
            };
            if let Some(above) = &mut self.above {
                for alert in &alerts {
                    _ = if alert.score >= ALERT_THRESHOLD { above.insert(alert.id) } else { above.remove(&alert.id) };
                }
            }
            latest = alerts;
        }
        latest
    }

    /// Judges the event at this cutoff, which some graph among the `possible` ones must explain.
    pub fn check(&mut self, cutoff: u64, mut possible: impl Iterator<Item = Possibility>, verdict: &mut Verdict) {
        let alerts = self.pass(cutoff);
        let mut judgement = Ok(());
        let mut tried = 0;
        for Possibility { graph, .. } in possible.by_ref() {
            tried += 1;
            match self.compare(&alerts, &graph) {
                Ok(above) => {
                    // Where lost answers leave several graphs possible, these alerts may fit the wrong one too.
                    if self.above.is_none() && tried == 1 && possible.next().is_none() {
                        self.above = Some(above);
                    }
                    judgement = Ok(());
                    break;
                }
                Err(what) => judgement = judgement.and(Err(format!("at cutoff {cutoff}, {what}"))),
            }
        }
        if judgement.is_err() {
            self.above = None;
        }
        verdict.service.alerts_recomputed += 1;
        verdict.note(Check::Alerts, judgement);
    }

    /// Who is above the threshold in this graph, if the alerts and the client agree with it.
    fn compare(&self, alerts: &[Crossing], graph: &Snapshot) -> Result<BTreeSet<VertexId>, String> {
        let (results, _) = self.scoring.run(graph);
        let score = |id| graph.vertices().binary_search(&id).map_or(0, |number| results[number].score);
        if let Some(alert) = alerts.iter().find(|alert| alert.score != score(alert.id)) {
            return Err(format!("the feed told of {alert:?}, whose score was {}", score(alert.id)));
        }
        let scored = graph.vertices().iter().zip(&results);
        let above = BTreeSet::from_iter(scored.filter(|(_, it)| it.score >= ALERT_THRESHOLD).map(|(&id, _)| id));
        match self.above.as_ref().and_then(|told| told.symmetric_difference(&above).next()) {
            Some(id) => Err(format!("a crossing of {id} had not been told")),
            None => Ok(above),
        }
    }
}
