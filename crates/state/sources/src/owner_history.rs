//! Whose records still count, for the sources that have been handed over.
//!
//! A gateway can stall for any time between its last check of a write and the append. So it is the log's order that
//! decides whether an old owner's write came in time.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_model::{Position, Record, Source};

use super::sealed::Sealed;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct OwnerHistory(BTreeMap<Source, Sealed<Succession>>);

#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
struct Succession {
    /// The position and the token of each handover since the last that was completed, and of that one.
    handovers: Vec<(Position, String)>,
    are_others_shut_out: bool,
}

impl OwnerHistory {
    pub(super) fn hand_over(&mut self, source: Source, position: Position, token: String) {
        self.0.entry(source).or_default().update(|it| it.handovers.push((position, token)));
    }

    /// Does nothing if a later handover has been completed, or if an operator has skipped this one.
    pub(super) fn shut_out(&mut self, source: &Source, handed_over: Position) {
        if let Some(succession) = self.0.get_mut(source)
            && let Some(index) = succession.get().handovers.iter().position(|(position, _)| *position == handed_over)
        {
            succession.update(|it| {
                it.handovers.drain(..index);
                it.are_others_shut_out = true;
            });
        }
    }

    pub(super) fn last_handover(&self, source: &Source) -> Option<Position> {
        self.0.get(source)?.get().handovers.last().map(|(position, _)| *position)
    }

    pub(super) fn is_shut_out(&self, token: &str, record: &Record) -> bool {
        let shuts_out = |succession: &Succession| {
            succession.are_others_shut_out && succession.handovers.iter().all(|(_, heir)| heir != token)
        };
        !self.0.is_empty()
            && record.sources().into_iter().any(|source| self.0.get(source).map(Sealed::get).is_some_and(shuts_out))
    }

    /// Each handover that still matters, in order for each source, and whether it has been completed.
    pub(super) fn handovers(&self) -> impl Iterator<Item = (&Source, Position, &str, bool)> {
        self.0.iter().flat_map(|(source, succession)| {
            let Succession { handovers, are_others_shut_out } = succession.get();
            handovers.iter().enumerate().map(move |(index, (position, token))| {
                (source, *position, token.as_str(), index == 0 && *are_others_shut_out)
            })
        })
    }
}
