//! Whether a gateway may rely on its logs.

use std::time::Duration;

use tidewater_cluster::control::Control;
use tidewater_host::LogError;
use tidewater_protocol::record_id::RecordId;

/// Why it may not.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(dead_code, reason = "the logs are not compared with the store's anchors yet")]
pub(crate) enum Doubt {
    Unconfirmed,
    Foreign,
    Halted(String),
}

pub(crate) struct LogCheck(Control);

impl LogCheck {
    pub(crate) fn start(control: &Control) -> Self {
        Self(control.clone())
    }

    /// A log that has gone back would give out the positions of acknowledged writes again.
    pub(crate) async fn await_sound(&self, _limit: Duration) -> Result<(), LogError> {
        let Some(Doubt::Halted(reason)) = self.doubt() else { return Ok(()) };
        Err(LogError::Untrustworthy(reason))
    }

    pub(crate) fn note_write(&self, _write: RecordId) {}

    pub(crate) fn doubt(&self) -> Option<Doubt> {
        self.0.read(|state| state.lost_writes().halt().map(|halt| Doubt::Halted(halt.reason.clone())))
    }
}
