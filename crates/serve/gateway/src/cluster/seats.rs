//! How the seats of a replicated log are shown to clients.

use tidewater_api::{LogStatus, SeatState, SeatStatus};
use tidewater_host::{LogSeat, PerLog};

pub fn describe(seats: &PerLog<Vec<LogSeat>>) -> LogStatus {
    let seats = Vec::from_iter(seats.updates.iter().zip(&seats.control).map(|(updates, control)| {
        let led = [("updates", updates), ("control", control)].into_iter().filter(|(_, seat)| seat.leads);
        SeatStatus {
            address: updates.address.to_string(),
            zone: updates.zone.clone(),
            state: state(updates).max(state(control)),
            leads: led.map(|(log, _)| log.into()).collect(),
            behind: updates.behind + control.behind,
            problem: updates.problem.clone().or_else(|| control.problem.clone()),
        }
    }));
    let idle = Vec::from_iter(seats.iter().filter(|seat| seat.state != SeatState::AtWork));
    let (copies, seats_at_work) = (seats.len() / 2 + 1, seats.len() - idle.len());
    let warning = (!idle.is_empty()).then(|| {
        let named = Vec::from_iter(idle.iter().map(|seat| format!("{} is {}", seat.address, seat.state.words())));
        format!(
            "{seats_at_work} of the log's {} seats are at work, and writes need {copies}: {}",
            seats.len(),
            named.join(", ")
        )
    });
    LogStatus { copies, seats_at_work, warning, seats }
}

fn state(seat: &LogSeat) -> SeatState {
    match seat {
        LogSeat { answers: false, .. } => SeatState::Silent,
        LogSeat { problem: Some(_), .. } => SeatState::Failing,
        LogSeat { is_confirmed: false, .. } => SeatState::CatchingUp,
        _ => SeatState::AtWork,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_is_at_work_only_if_it_is_in_both_logs() {
        let seat = |address: &str| LogSeat {
            address: address.into(),
            answers: true,
            is_confirmed: true,
            ..LogSeat::default()
        };
        let mut seats = PerLog::from_fn(|_| Vec::from(["a", "b", "c", "d", "e"].map(seat)));
        (seats.updates[0].leads, seats.control[0].leads) = (true, true);
        let well = describe(&seats);
        assert_eq!((well.copies, well.seats_at_work, well.warning), (3, 5, None));
        assert_eq!(well.seats[0].leads, ["updates", "control"]);

        (seats.control[1].is_confirmed, seats.updates[4].answers) = (false, false);
        let warning = "3 of the log's 5 seats are at work, and writes need 3: b is catching up, e is silent";
        assert_eq!(describe(&seats).warning.as_deref(), Some(warning));
    }
}
