//! Taking the whole update log in the first superstep after a jump of the numbers.
//!
//! If the control log has gone back on most seats, further than the store can tell, supersteps may have been shown that nobody remembers.
//! The renumbering puts the next number above theirs, and this puts its cutoff at or beyond theirs.

use futures::TryFutureExt;
use tidewater_cluster::control::Control;
use tidewater_model::{Position, Record};

use super::read_ahead::ReadAhead;
use crate::limits::leader_log_end::SILENCE_MAX;

/// Where the update log ended when an epoch's first superstep asked.
pub(super) struct LogEnd {
    control: Control,
    position: Option<Position>,
}

impl LogEnd {
    pub(super) fn new(control: &Control) -> Self {
        Self { control: control.clone(), position: None }
    }

    /// Waits for the record after `reached`, if the log had one. Returns whether it has come.
    ///
    /// A log that takes no appends, or has a record that cannot be read, must not keep what came before from being shown.
    pub(super) async fn await_record(&mut self, read_ahead: &ReadAhead, reached: Position) -> bool {
        let host = self.control.host();
        if self.position.is_none() {
            let end = host.updates.proven_end(Record::Advance(0).encode()).or_else(|_| host.updates.end_hint());
            self.position = Some(end.await.unwrap_or(reached));
        }
        let has_come = Some(reached) < self.position
            && matches!(host.runtime.within(SILENCE_MAX, read_ahead.wait(Position::MAX)).await, Some(Ok(())));
        if !has_come {
            self.position = Some(reached);
        }
        has_come
    }
}
