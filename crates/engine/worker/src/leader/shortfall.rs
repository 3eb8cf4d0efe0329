//! Telling an update log that has lost its end from a deposed broker, which goes on giving its own.

use tidewater_cluster::control::Control;
use tidewater_cluster::quorum::put_to_vote;
use tidewater_host::RETRY_PAUSE;
use tidewater_protocol::anchor::{Depth, LogRange, Motion, Objection, Proviso};

/// Has the witnesses look at the log again. It is sound if most find all that they had anchored, and lost if one does
/// not and no majority does.
pub(super) async fn is_confirmed(control: &Control) -> bool {
    let served = LogRange::empty(control.read(|state| state.declared().cutoff));
    let motion = Motion { proviso: Some(Proviso::LooksAgain), ..Motion::on_updates(served, Depth::Read) };
    loop {
        match put_to_vote(control, motion).await {
            Ok(_) => return false,
            Err(Objection::Halted(_)) => return true,
            Err(_) => control.host().runtime.sleep(RETRY_PAUSE).await,
        }
    }
}
