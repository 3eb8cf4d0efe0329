//! What happens to the cluster besides updates and reads: faults, and a large export.

use std::time::Duration;

use sysinfo::Signal;
use tidewater_client::{Export, ExportOptions, Wanted};

use crate::state::SessionState;
use crate::{Error, Exported, Fault};

/// Returns what was done, once it is over.
pub(crate) async fn inject(state: &SessionState, fault: &Fault, start: Duration) -> Result<String, Error> {
    state.sleep_until(start + fault.at).await;
    let missing = || Error::NoSuchNode(fault.target.clone());
    let node = state.processes().find(&fault.target).ok_or_else(missing)?;
    if !state.processes().signal(&node, fault.frozen_for.map_or(Signal::Kill, |_| Signal::Stop)) {
        return Err(missing());
    }
    let Some(length) = fault.frozen_for else { return Ok(format!("killed {}", node.name)) };
    tokio::time::sleep(length).await;
    state.processes().signal(&node, Signal::Continue);
    Ok(format!("froze {} for {length:?}", node.name))
}

/// Downloads every edge, and throws it away.
pub(crate) async fn export(state: &SessionState, at: Duration) -> Exported {
    state.sleep_until(at).await;
    let mut bytes = 0;
    let download = async {
        let mut download = state.client().export(Export::Edges, &ExportOptions::default(), Wanted::LATEST).await?;
        while let Some(part) = download.next_bytes().await? {
            bytes += part.len() as u64;
        }
        Ok::<_, Error>(())
    };
    let error = download.await.err().map(|error| error.to_string());
    Exported { bytes, seconds: (state.now() - at).as_secs_f64(), error }
}
