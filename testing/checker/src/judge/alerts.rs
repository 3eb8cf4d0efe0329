//! Each crossing of the threshold is told exactly once, in order, or covered by a gap.
//!
//! Exports say who is above the threshold, and are themselves recomputed. Unless there is a gap between two of them,
//! the feed must lead from the one to the other, and tell of no crossing that cannot have happened. With several
//! replicas that holds only for exports from the replica that the feed was with, and `own_cutoffs.rs` judges the rest.

use std::collections::{BTreeSet, VecDeque};

use tidewater_model::VertexId;

use crate::history::{ALERT_THRESHOLD, Crossing, Held, Notice, replica_of};
use crate::{Check, Verdict};

#[derive(Default)]
pub struct Alerts {
    has_replicas: bool,
    /// The superstep of the last notice that has been applied.
    applied: u64,
    /// The superstep up to which the feed has told.
    told: Option<u64>,
    notices: VecDeque<Notice>,
    /// Who was above the threshold, for each export that the feed has yet to pass.
    exports: VecDeque<(u64, BTreeSet<VertexId>)>,
    /// Who is above it by now, unless there has been a gap since the last export.
    above: Option<BTreeSet<VertexId>>,
    /// No export before this superstep can be built on.
    unknown_until: u64,
}

impl Alerts {
    pub fn new(has_replicas: bool) -> Self {
        Self { has_replicas, ..Self::default() }
    }

    pub fn has_told(&self, superstep: u64) -> bool {
        self.told >= Some(superstep)
    }

    pub fn export(&mut self, superstep: u64, subscribers: &[Held], verdict: &mut Verdict) {
        let above = subscribers.iter().filter(|(scores, _)| scores.score >= ALERT_THRESHOLD);
        self.exports.push_back((superstep, above.map(|(scores, _)| scores.id).collect()));
        self.catch_up(verdict);
    }

    pub fn notice(&mut self, notice: Notice, verdict: &mut Verdict) {
        let told = self.told.unwrap_or_else(|| {
            self.unknown_until = notice.superstep();
            0
        });
        let is_in_order = match notice {
            Notice::Progress { superstep } => superstep >= told,
            Notice::Alerts { superstep, .. } => superstep > told,
            Notice::Gap { after, superstep } => after >= told && superstep > after,
        };
        verdict.note(Check::Alerts, if is_in_order { Ok(()) } else { Err(format!("after {told} came {notice:?}")) });
        let is_gap = matches!(notice, Notice::Gap { .. });
        let is_switch =
            self.has_replicas && self.told.is_some_and(|it| replica_of(it) != replica_of(notice.superstep()));
        verdict.service.alert_events += usize::from(matches!(notice, Notice::Alerts { .. }));
        verdict.service.feed_gaps += usize::from(is_gap);
        verdict.service.feed_switches += usize::from(is_switch && !is_gap);
        self.told = Some(notice.superstep().max(told));
        self.notices.push_back(notice);
        self.catch_up(verdict);
    }

    fn catch_up(&mut self, verdict: &mut Verdict) {
        while let Some((superstep, exported)) = self.exports.pop_front_if(|export| Some(export.0) <= self.told) {
            let is_due = |notice: &mut Notice| match *notice {
                Notice::Gap { after, .. } => after < superstep,
                _ => notice.superstep() <= superstep,
            };
            while let Some(notice) = self.notices.pop_front_if(is_due) {
                self.applied = notice.superstep();
                match notice {
                    Notice::Progress { .. } => {}
                    Notice::Gap { superstep, .. } => (self.above, self.unknown_until) = (None, superstep),
                    Notice::Alerts { superstep, alerts, .. } => {
                        for crossing in alerts {
                            verdict.note(Check::Alerts, self.cross(superstep, crossing));
                        }
                    }
                }
            }
            let around = [self.applied, self.notices.front().map_or(self.applied, Notice::superstep)];
            if self.has_replicas && around.iter().any(|&other| replica_of(other) != replica_of(superstep)) {
                continue;
            }
            if let Some(above) = &self.above {
                let untold = above.symmetric_difference(&exported).next();
                let blame = |id| Err(format!("by superstep {superstep}, a crossing of {id} was not told"));
                verdict.note(Check::Alerts, untold.map_or(Ok(()), blame));
            }
            self.above = (superstep >= self.unknown_until).then_some(exported);
        }
    }

    fn cross(&mut self, superstep: u64, crossing: Crossing) -> Result<(), String> {
        let is_above = crossing.score >= ALERT_THRESHOLD;
        let is_news = match &mut self.above {
            Some(above) if is_above => above.insert(crossing.id),
            Some(above) => above.remove(&crossing.id),
            None => true,
        };
        if is_news && is_above != (crossing.previous_score >= ALERT_THRESHOLD) {
            return Ok(());
        }
        Err(format!("superstep {superstep} told of {crossing:?}, which was on that side already"))
    }
}
