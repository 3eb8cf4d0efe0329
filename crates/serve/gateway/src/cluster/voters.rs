//! How the voters of a replicated log are shown to clients.

use tidewater_api::{LogStatus, VoterState, VoterStatus};
use tidewater_host::{LogVoter, PerLog};

pub fn describe(voters: &PerLog<Vec<LogVoter>>) -> LogStatus {
    let voters = Vec::from_iter(voters.updates.iter().zip(&voters.control).map(|(updates, control)| {
        let led = [("updates", updates), ("control", control)].into_iter().filter(|(_, voter)| voter.leads);
        VoterStatus {
            address: updates.address.to_string(),
            zone: updates.zone.clone(),
            state: state(updates).max(state(control)),
            leads: led.map(|(log, _)| log.into()).collect(),
            behind: updates.behind + control.behind,
            problem: updates.problem.clone().or_else(|| control.problem.clone()),
        }
    }));
    let idle = Vec::from_iter(voters.iter().filter(|voter| voter.state != VoterState::AtWork));
    let (copies, voters_at_work) = (voters.len() / 2 + 1, voters.len() - idle.len());
    let warning = (!idle.is_empty()).then(|| {
        let named = Vec::from_iter(idle.iter().map(|voter| format!("{} is {}", voter.address, voter.state.words())));
        format!(
            "{voters_at_work} of the log's {} voters are at work, and writes need {copies}: {}",
            voters.len(),
            named.join(", ")
        )
    });
    LogStatus { copies, voters_at_work, warning, voters }
}

/// Why the cluster has halted, if most voters' logs have gone back. They then elect nobody, so no record can say so.
pub fn halt(voters: &PerLog<Vec<LogVoter>>) -> Option<String> {
    [&voters.control, &voters.updates].into_iter().find_map(|voters| {
        let voter = voters.iter().filter(|voter| voter.awaits_newer_log).nth(voters.len() / 2)?;
        Some(format!("most coordinators' logs have gone back. {} says that {}", voter.address, voter.problem.as_ref()?))
    })
}

fn state(voter: &LogVoter) -> VoterState {
    match voter {
        LogVoter { answers: false, .. } => VoterState::Silent,
        LogVoter { problem: Some(_), .. } => VoterState::Failing,
        LogVoter { is_confirmed: false, .. } => VoterState::CatchingUp,
        _ => VoterState::AtWork,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_is_at_work_only_if_it_is_in_both_logs() {
        let voter = |address: &str| LogVoter {
            address: address.into(),
            answers: true,
            is_confirmed: true,
            ..LogVoter::default()
        };
        let mut voters = PerLog::from_fn(|_| Vec::from(["a", "b", "c", "d", "e"].map(voter)));
        (voters.updates[0].leads, voters.control[0].leads) = (true, true);
        let well = describe(&voters);
        assert_eq!((well.copies, well.voters_at_work, well.warning), (3, 5, None));
        assert_eq!(well.voters[0].leads, ["updates", "control"]);

        (voters.control[1].is_confirmed, voters.updates[4].answers) = (false, false);
        let warning = "3 of the log's 5 voters are at work, and writes need 3: b is catching up, e is silent";
        assert_eq!(describe(&voters).warning.as_deref(), Some(warning));
    }
}
