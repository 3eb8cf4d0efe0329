//! Gives the history of epochs its times. The control log has none of its own, and a gateway may be down or frozen.

use std::convert::Infallible;

use tidewater_cluster::control::Control;
use tidewater_protocol::control::ControlRecord;

use crate::CoordinatorError;

/// Logs the time of each event that the active coordinator sees happen. An event that it has missed stays undated.
pub(crate) async fn keep_logging(
    control: &Control,
    is_active: impl Fn() -> bool,
) -> Result<Infallible, CoordinatorError> {
    let mut seen = control.read(|state| Vec::from_iter(state.undated_events()));
    loop {
        control.until(|state| state.undated_events().find(|event| !seen.contains(event))).await?;
        let unix_ms = control.host().runtime.unix_time().as_millis() as u64;
        let (term, undated) = control.read(|state| (state.term(), Vec::from_iter(state.undated_events())));
        for &event in undated.iter().filter(|event| !seen.contains(event) && is_active()) {
            control.propose(&ControlRecord::Dated { term, event, unix_ms }).await?;
        }
        seen = undated;
    }
}
