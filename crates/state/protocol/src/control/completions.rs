//! Which superstep is the highest that any reader can have been shown.
//!
//! A declaration does not say: its superstep may never complete, and the worker that showed it may be the one that is
//! lost. So a leader logs each superstep again once every worker has staged it, and nobody shows it before that.

use serde::{Deserialize, Serialize};
use tidewater_host::Address;
use tidewater_model::Superstep;

use super::state::ControlState;
use crate::epoch::Epoch;
use crate::results::Proof;

/// A superstep that every worker of its epoch has staged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Completion {
    pub replica: usize,
    pub epoch: u64,
    pub term: u64,
    pub superstep: Superstep,
    /// Its term's [announcers](Epoch::announcers). The epoch may have been replaced since.
    pub witnesses: Vec<Address>,
}

impl Completion {
    /// What lets a worker show the superstep.
    pub fn proof(&self) -> Proof {
        Proof { epoch: self.epoch, term: self.term, superstep: self.superstep }
    }
}

impl Epoch {
    /// The leader and its backup. One of them shows each superstep before any other worker does, so a gateway that has
    /// read of a completion in the control log must take the proof to no other.
    pub fn announcers(&self) -> Vec<Address> {
        self.addresses([self.leader()].into_iter().chain(self.backup(self.leader())))
    }
}

impl ControlState {
    /// No reader has been shown a later superstep, as of this state's position.
    pub fn highest_completed(&self) -> Superstep {
        self.completed.as_ref().map_or(0, |completion| completion.superstep)
    }

    /// A shadow's supersteps are shown to nobody. A disputed replica's count, since a gateway may not know of that yet.
    pub(super) fn complete(&mut self, epoch: u64, term: u64, superstep: Superstep) {
        self.note_ready(epoch);
        // The next superstep may have been declared already.
        let replica = self.replicas.iter().find(|it| it.is_running(epoch) && it.declared.superstep >= superstep);
        let Some(epoch) = replica.filter(|it| !it.is_shadow()).and_then(|it| it.epoch.as_ref()) else { return };
        if superstep > self.highest_completed() {
            let witnesses = match self.completed.take() {
                Some(last) if (last.epoch, last.term) == (epoch.number, term) => last.witnesses,
                _ if epoch.term.number == term => epoch.announcers(),
                // The leader may have had another backup in the superstep's own term.
                _ => epoch.announcers().into_iter().take(1).collect(),
            };
            self.completed =
                Some(Completion { replica: epoch.replica, epoch: epoch.number, term, superstep, witnesses });
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::control::replica::Declaration;
    use crate::control::state::ControlRecord;
    use crate::epoch::Epoch;

    #[test]
    fn only_a_declared_superstep_of_a_running_epoch_completes() {
        let claim = |number| ControlRecord::Claim(Arc::new(Epoch { number, ..Epoch::on_machines(["m"]) }));
        let declare = |superstep| ControlRecord::Declare {
            epoch: 1,
            term: 0,
            declaration: Declaration { superstep, ..Declaration::default() },
        };
        let complete = |superstep| ControlRecord::Complete { epoch: 1, term: 0, superstep };
        let mut state = ControlState::default();
        for (record, highest) in [
            (claim(1), 0),
            (declare(1), 0),
            (complete(2), 0),
            (complete(1), 1),
            (declare(2), 1),
            (declare(3), 1),
            (complete(2), 2),
            (claim(2), 2),
            (complete(3), 2),
        ] {
            state.apply(state.position + 1, record);
            assert_eq!(state.highest_completed(), highest, "at position {}", state.position);
        }
    }
}
