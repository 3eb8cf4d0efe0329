//! Switching a program on while replicas are lost.
//!
//! The last replica tries the program as a shadow, which it cannot do if it is lost or if no other would be left to
//! serve. Another then takes its place, and a sole survivor serves the program at once, as a lone replica does.
//! A shadow that is lost while it tries the program is waited for, since the program may be what killed it.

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
        let stuck = stuck.filter(|trial| !has_begun(state, trial));
        let revision = state.served().revision;
        self.since.take_if(|(known, _)| stuck.is_none() || *known != revision);
        let trial = stuck?;
        if now < self.since.get_or_insert((revision, now)).1 + PATIENCE {
            return None;
        }
        match at_work[..] {
            [_] => Some(ControlRecord::ServeUntried { revision }),
            [_, .., replica] => {
                let trial = Some(Trial { replica, ..trial.clone() });
                state.may_try(replica).is_ok().then_some(ControlRecord::Try { revision: revision + 1, trial })
            }
            _ => None,
        }
    }
}

fn has_begun(state: &ControlState, trial: &Trial) -> bool {
    let replica = state.replica(trial.replica);
    replica.is_shadow() && replica.epoch.as_ref().is_some_and(|epoch| epoch.settings.programs == trial.programs)
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::control::{Configuration, Role};
    use tidewater_protocol::epoch::Epoch;
    use tidewater_protocol::settings::Settings;

    use super::*;

    fn log(state: &mut ControlState, record: ControlRecord) {
        state.apply(state.position() + 1, record);
    }

    fn claim(state: &mut ControlState, replica: usize) {
        let Role { settings, replicas, is_shadow } = state.next_role(replica, false).unwrap();
        let number = state.epoch_number() + 1;
        let epoch = Epoch { number, replica, replicas, is_shadow, settings, ..Epoch::on_machines([replica]) };
        log(state, ControlRecord::Claim(epoch.into()));
        assert_eq!(state.epoch_number(), number);
    }

    #[test]
    fn a_program_is_not_passed_on_from_a_shadow_that_was_lost_while_trying_it() {
        for has_tried in [false, true] {
            let (mut state, mut trials) = (ControlState::default(), StuckTrials::default());
            let settings = Settings { programs: vec!["fraud".into(), "wcc".into()], ..Settings::default() };
            let served = settings.programs.clone();
            let configuration = Box::new(Configuration { settings, replicas: 2, programs_as_written: String::new() });
            log(&mut state, ControlRecord::Inherit { configuration, served });
            for is_on in [false, true] {
                (0..2).for_each(|replica| claim(&mut state, replica));
                let revision = state.served().revision + 1;
                log(&mut state, ControlRecord::Switch { revision, program: "wcc".into(), is_on });
            }
            if has_tried {
                claim(&mut state, 1);
            }
            let moves_on = [Duration::ZERO, PATIENCE].map(|now| trials.way_on(&state, &[false, true], now).is_some());
            assert_eq!(moves_on, [false, !has_tried]);
        }
    }
}
