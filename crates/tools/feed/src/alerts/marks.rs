//! What analysts had said of a number when. The graph has only the present marks, so earlier ones follow from those, from
//! the marks that were logged since, and from what a program's row shows.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use tidewater_client::{LoggedMark, Standing, Standings};
use tidewater_model::{Mark, Position, VertexId};

use super::{Alert, number_of};

/// What analysts have said of a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Marks {
    pub flagged: bool,
    pub cleared: bool,
}

/// Some numbers' marks in a stretch of the log, unless the gateway no longer knows them.
pub(super) struct MarkLog(Option<BTreeMap<VertexId, Vec<LoggedMark>>>);

impl Marks {
    pub fn of(standing: &Standing<Alert>) -> Self {
        Self { flagged: standing.flagged, cleared: standing.cleared }
    }

    /// The learned score's alerts have them, as of their own superstep.
    pub fn in_alert(alert: &Alert) -> Option<Self> {
        Some(Self { flagged: noted(alert, "flagged")?, cleared: noted(alert, "cleared")? })
    }

    /// Whether a row proves that these have changed. That of a number which has left the graph shows no clearance.
    pub fn are_refuted_by(self, alert: &Alert) -> bool {
        noted(alert, "flagged") == Some(!self.flagged) || (noted(alert, "cleared") == Some(true) && !self.cleared)
    }

    fn named(state: &str) -> Self {
        let is = |mark| state == Mark::state_name(Some(mark));
        Self { flagged: is(Mark::Flagged), cleared: is(Mark::Cleared) }
    }

    fn after(self, mark: &LoggedMark) -> Self {
        let is_met = mark.expected.as_deref().is_none_or(|expected| Self::named(expected) == self);
        if is_met { Self::named(&mark.state) } else { self }
    }
}

pub(super) fn noted(alert: &Alert, column: &str) -> Option<bool> {
    alert.get(column).and_then(Value::as_bool)
}

impl MarkLog {
    pub fn take_from(standings: &mut Standings<Alert>) -> Self {
        Self(standings.marks.take().map(|marks| {
            let mut by_number = BTreeMap::<_, Vec<_>>::new();
            marks.into_iter().for_each(|mark| by_number.entry(mark.id).or_default().push(mark));
            by_number
        }))
    }

    fn between(&self, id: VertexId, [after, through]: [Position; 2]) -> impl Iterator<Item = &LoggedMark> {
        let all = self.0.iter().flat_map(move |log| log.get(&id)).flatten();
        all.filter(move |mark| after < mark.position && mark.position <= through)
    }

    /// Whether a number that had these marks after one position had any others up to a later one.
    pub fn has_changed(&self, id: VertexId, marks: Marks, stretch: [Position; 2]) -> bool {
        self.between(id, stretch).any(|mark| marks.after(mark) != marks)
    }

    /// A number's marks at an alert's cutoff, given how it stands at the end of this log.
    pub fn marks_at(&self, cutoff: Position, alert: &Alert, later: &Standing<Alert>) -> Marks {
        let (present, since) = (Marks::of(later), || self.between(number_of(alert), [cutoff, Position::MAX]));
        let fits_row = |marks: &Marks| noted(alert, "flagged").is_none_or(|flagged| flagged == marks.flagged);
        let states = Mark::STATES.map(|(name, _)| Marks::named(name));
        let reached = states.map(|marks| self.between(number_of(alert), [0, cutoff]).fold(marks, Marks::after));
        // Unless those say otherwise, a later flag or clearance has changed something, and a later removal has not.
        let expected = since().next().and_then(|first| first.expected.as_deref()).map(Marks::named);
        let mut possible = expected.into_iter().chain(states).filter(|it| reached.contains(it)).filter(fits_row);
        let found = possible.find(|&marks| self.0.is_some() && since().fold(marks, Marks::after) == present);
        // In doubt a mark counts as old, so that the alert stays open, but for a flag that may have ended the match.
        found.unwrap_or_else(|| {
            let flagged = noted(alert, "flagged").unwrap_or(later.flagged && later.matches);
            Marks { flagged, cleared: !flagged && later.cleared }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every state, and then every run of two marks with or without conditions.
    #[test]
    fn an_alert_is_taken_to_have_had_other_marks_only_if_one_came_later_and_always_if_a_new_one_stands() {
        let names = Mark::STATES.map(|(name, _)| name);
        let conditions = || [None].into_iter().chain(names.map(|name| Some(name.to_owned())));
        let mark = |state: &str, expected| LoggedMark { id: 7, position: 5, state: state.into(), expected };
        let marks = Vec::from_iter(names.iter().flat_map(|state| conditions().map(|expected| mark(state, expected))));
        let runs = marks.iter().flat_map(|first| marks.iter().map(|second| vec![first.clone(), second.clone()]));
        for run in runs.chain([Vec::new()]) {
            for (before, matches) in names.into_iter().flat_map(|name| [true, false].map(|it| (Marks::named(name), it)))
            {
                let present @ Marks { flagged, cleared } = run.iter().fold(before, Marks::after);
                let subscriber = Alert::from([("id".into(), 7.into())]);
                let later =
                    Standing { subscriber, matches, may_match: false, until: false, flagged, cleared, calls: None };
                let log = MarkLog(Some(BTreeMap::from([(7, run.clone())])));
                let found = log.marks_at(4, &later.subscriber, &later);
                assert_eq!(run.iter().fold(found, Marks::after), present, "{before:?} and {run:?}");
                assert_eq!(log.marks_at(5, &later.subscriber, &later), present);
                assert!(!log.has_changed(7, present, [5, 9]));
                if before == Marks::default() && present != before && run.iter().all(|it| it.expected.is_none()) {
                    assert!(log.has_changed(7, found, [4, 5]), "{run:?}");
                }
            }
        }
    }
}
