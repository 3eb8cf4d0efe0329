//! The cut is aimed at the leader of each log in turn, which its clients can still reach. They must find out.

use tidewater_harness::wait_for;

use super::{COORDINATORS, GATEWAYS, LONG_ENOUGH, address, cut, heal, start};
use crate::fixture::get;
use crate::site::in_namespaces;

#[test]
fn the_logs_move_on_without_it() {
    in_namespaces(|| {
        let (_machines, clients) = start();
        cut(&[leader_of("control")], &COORDINATORS);
        clients.carry_on("cutting off the leader of the control log");
        heal();

        let stale = leader_of("updates");
        cut(&[stale], &COORDINATORS);
        clients.carry_on("cutting off the leader of the update log");
        // The log must outgrow whatever the old leader took and could not copy.
        clients.endure(100);

        // That seat has none of the latest positions, which must be taken neither for a loss nor for the end.
        cut(&GATEWAYS[..1], &Vec::from_iter(COORDINATORS.into_iter().filter(|&name| name != stale)));
        clients.endure(LONG_ENOUGH);
        clients.carry_on_somewhere("leaving a gateway only the old leader");
        heal();
        clients.carry_on("healing");
        clients.assert_promises_held();
    });
}

/// Waits until every seat is at work.
fn leader_of(log: &str) -> &'static str {
    wait_for("every voter to be at work", || {
        let status = get(&format!("http://{}:7400/v1/status", address(GATEWAYS[1]))).ok()?;
        let seats = status["log"]["voters"].as_array().filter(|all| all.iter().all(|it| it["state"] == "at_work"))?;
        let leads = |seat: &serde_json::Value| seat["leads"].as_array().is_some_and(|logs| logs.contains(&log.into()));
        Some(COORDINATORS[seats.iter().position(leads)?])
    })
}
