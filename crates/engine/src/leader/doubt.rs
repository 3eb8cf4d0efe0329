//! Allowing for supersteps that were shown, and that the control log has lost unnoticed.
//!
//! Those that were shown while the store was out are known only to workers' disks. A leader that does not remember the
//! control log's last cannot tell that there were no later ones. So its first superstep takes the whole update log, and
//! has a number above any that they can have had. In a sound cluster that only leaves some numbers unused.

use std::time::Duration;

use futures::TryFutureExt;
use tidewater_host::Host;
use tidewater_model::{Position, Record};

use super::read_ahead::ReadAhead;
use crate::Control;
use crate::fenced_log::{Fence, with_fenced_log};

/// How long a record is waited for that no superstep is known to have taken.
const SILENCE_MAX: Duration = Duration::from_secs(30);

/// What keeps an epoch's first superstep from ending before the cutoff of any that was lost.
pub(super) struct Doubt {
    /// Its update log is fenced, so that no filler takes the place of a write that has been lost.
    host: Host,
    /// Where the update log ended, once that has been asked.
    log_end: Option<Position>,
}

impl Doubt {
    pub(super) fn new(host: &Host, control: Control) -> Self {
        Self { host: with_fenced_log(host, move || control.read(Fence::of)), log_end: None }
    }

    /// Waits for the record after `reached`, if a lost superstep can have taken it. Returns whether it has come.
    ///
    /// A log that takes no appends, or has a record that cannot be read, must not keep what came before from being shown.
    pub(super) async fn await_record(&mut self, read_ahead: &ReadAhead, reached: Position) -> bool {
        let host = &self.host;
        if self.log_end.is_none() {
            let end = host.updates.proven_end(Record::Advance(0).encode()).or_else(|_| host.updates.end());
            self.log_end = Some(end.await.unwrap_or(reached));
        }
        let has_come = Some(reached) < self.log_end
            && matches!(host.runtime.within(SILENCE_MAX, read_ahead.wait(Position::MAX)).await, Some(Ok(())));
        if !has_come {
            self.log_end = Some(reached);
        }
        has_come
    }
}
