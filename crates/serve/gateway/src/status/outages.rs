//! The times in which this gateway did not find results up to date.
//!
//! The cluster's own history has only what a coordinator acted on. It lacks a loss that ended by itself, and any during
//! which no coordinator could act.

use std::collections::VecDeque;
use std::mem::{Discriminant, discriminant};

use tidewater_api::Outage;
use tidewater_frontend::Health;

const OUTAGES_KEPT: usize = 25;
/// Health is looked at every second, so after a longer break than this the gateway itself has stood still.
const BREAK_MS_MAX: u64 = 5_000;

#[derive(Default)]
pub struct Outages {
    list: VecDeque<Outage>,
    /// What kind of trouble the last one is, while it lasts. Its words may change, as they do with a growing delay.
    lasting: Option<Discriminant<Health>>,
}

impl Outages {
    /// Takes in the health at one time, when this gateway had last looked `since_ms` before.
    pub fn note(&mut self, health: &Health, time_ms: u64, since_ms: u64) {
        let last_look = time_ms.saturating_sub(since_ms);
        if since_ms > BREAK_MS_MAX {
            self.end(last_look);
            self.begin("this gateway stood still, so it knows nothing of this time".into(), last_look);
            self.end(time_ms);
        }
        // A recovery is in the cluster's own history.
        let is_outage = !health.is_up_to_date() && !matches!(health, Health::Recovering { .. });
        let kind = is_outage.then(|| discriminant(health));
        if kind != self.lasting {
            self.end(time_ms);
            if kind.is_some() {
                self.begin(health.to_string(), time_ms);
            }
        } else if let (Health::Stale(_), Some(last)) = (health, self.list.back_mut()) {
            last.detail = health.to_string();
        }
        self.lasting = kind;
    }

    /// Notes that the gateway has started, and so knows nothing of the time before.
    pub fn note_start(&mut self, time_ms: u64) {
        self.begin("this gateway has started, and had no results to answer from".into(), time_ms);
        self.lasting = Some(discriminant(&Health::Starting));
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<Outage> {
        self.list.iter().cloned().collect()
    }

    fn begin(&mut self, detail: String, began_ms: u64) {
        self.list.push_back(Outage { detail, began_ms, ended_ms: None });
        self.list.drain(..self.list.len().saturating_sub(OUTAGES_KEPT));
    }

    fn end(&mut self, time_ms: u64) {
        self.lasting = None;
        if let Some(last) = self.list.back_mut() {
            last.ended_ms.get_or_insert(time_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidewater_frontend::Dependency;

    use super::*;

    #[test]
    fn each_trouble_is_one_outage_for_as_long_as_it_lasts_and_so_is_a_time_of_which_nothing_is_known() {
        let (stale, mut outages) = (|seconds| Health::Stale(Duration::from_secs(seconds)), Outages::default());
        let no_log = Health::LogDown(Dependency::UpdateLog);
        let mut last = 0;
        outages.note_start(0);
        for (second, health) in [
            (1, Health::Starting),
            (2, Health::Running),
            (3, no_log.clone()),
            (4, no_log),
            (5, stale(6)),
            (6, stale(7)),
            (20, Health::Running),
            (21, Health::CutOff(Dependency::Workers)),
        ] {
            outages.note(&health, 1000 * second, 1000 * (second - std::mem::replace(&mut last, second)));
        }
        let expected = [
            ("has started", 0, Some(2)),
            ("the update log does not answer", 3, Some(5)),
            ("waited 7 s", 5, Some(6)),
            ("stood still", 6, Some(20)),
            ("no worker", 21, None),
        ];
        assert_eq!(outages.list().len(), expected.len());
        for (outage, (words, began, ended)) in outages.list().into_iter().zip(expected) {
            assert!(outage.detail.contains(words), "{outage:?}");
            assert_eq!((outage.began_ms, outage.ended_ms), (1000 * began, ended.map(|second| 1000 * second)));
        }
    }
}
