//! Switching a program on while replicas are lost.
//!
//! The last replica tries the program as a shadow, which it cannot do if it is lost or if no other would be left to
//! serve. Another then takes its place, and a sole survivor serves the program at once, as a lone replica does.

use std::time::Duration;

use tidewater_protocol::control::{ControlRecord, ControlState, Trial};

use crate::limits::stuck_trials::PATIENCE;

#[derive(Debug, Default)]
pub(crate) struct StuckTrials {
    /// The revision of the trial that is stuck, and since when it is.
    since: Option<(u64, Duration)>,
}

impl StuckTrials {
    /// The record that gets a program's trial going, once it has waited for lost replicas for long enough.
    pub(crate) fn way_on(&mut self, state: &ControlState, stopped: &[bool], now: Duration) -> Option<ControlRecord> {
        let at_work = Vec::from_iter(state.replica_numbers().filter(|&replica| stopped.get(replica) == Some(&false)));
        let stuck = state.trial_of_switch().filter(|trial| at_work.len() < 2 || !at_work.contains(&trial.replica));
        let revision = state.served().revision;
        self.since.take_if(|(known, _)| stuck.is_none() || *known != revision);
        let trial = stuck?;
        if now < self.since.get_or_insert((revision, now)).1 + PATIENCE {
            return None;
        }
        match at_work[..] {
            // A shadow is promoted as soon as it is in step.
            [sole] if !state.replica(sole).is_shadow() => Some(ControlRecord::ServeUntried { revision }),
            [_, .., replica] => {
                let trial = Some(Trial { replica, ..trial.clone() });
                state.may_try(replica).is_ok().then_some(ControlRecord::Try { revision: revision + 1, trial })
            }
            _ => None,
        }
    }
}
