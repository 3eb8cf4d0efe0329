//! The upgrade from release 0.1.0, which had no anchors. It noted how far the logs had got in the names of empty objects:
//! a *receipt* for each gateway's last write, and a *milestone* for each leader's last superstep. The coordinators
//! compare the logs with those once, and then delete them.

use futures::future::try_join;
use tidewater_cluster::control::Control;
use tidewater_host::StoreError;
use tidewater_model::ClusterId;
use tidewater_protocol::anchor::LogRange;
use tidewater_protocol::control::ControlState;
use tidewater_protocol::record_id::RecordId;

use super::ADVICE;

const RECEIPTS: &str = "receipts";
const MILESTONES: &str = "milestones";

/// The names of a cluster's receipts and milestones, or nothing once anchors have taken their place.
pub(super) struct Notes(Option<Vec<String>>);

impl Notes {
    pub(super) async fn list(control: &Control) -> Result<Self, StoreError> {
        match control.read(|state| state.cluster().filter(|_| state.enrolled_coordinators().is_empty())) {
            Some(cluster) => Ok(Self(Some(list_keys(control, cluster).await?))),
            None => Ok(Self(None)),
        }
    }

    /// The writes that the update log must have, or else what to say of a control log that lacks a milestone.
    pub(super) fn compare(&self, state: &ControlState) -> Result<Vec<LogRange>, String> {
        let Some(keys) = &self.0 else { return Ok(Vec::new()) };
        let mut writes = Vec::from_iter(state.acknowledged_record());
        for key in keys {
            match key.split('-').collect::<Vec<_>>()[..] {
                [_, position, checksum] => {
                    let parsed = position.parse().ok().zip(u64::from_str_radix(checksum, 16).ok());
                    writes.extend(parsed.map(|(position, checksum)| RecordId { position, checksum }));
                }
                [_, epoch, _, superstep, _] => {
                    let exceeds = |number: &str, logged: u64| number.parse().is_ok_and(|number: u64| number > logged);
                    if exceeds(epoch, state.epoch_number()) || exceeds(superstep, state.declared().superstep) {
                        let milestone = format!("superstep {superstep} of epoch {epoch}");
                        return Err(format!("the store knows of {milestone}, which the control log lacks: {ADVICE}"));
                    }
                }
                _ => {}
            }
        }
        writes
            .retain(|&write| !state.lost_writes().is_accepted(write) && !state.skipped().contains_key(&write.position));
        writes.sort();
        Ok(writes.into_iter().map(LogRange::of).collect())
    }
}

/// Deletes the notes, which anchors have replaced. A failure is left to a coordinator's next start.
pub(super) async fn delete_notes(control: &Control) {
    let Some(cluster) = control.read(|state| state.cluster()) else { return };
    for key in list_keys(control, cluster).await.unwrap_or_default() {
        if control.host().store.delete(&key).await.is_err() {
            return;
        }
    }
}

async fn list_keys(control: &Control, cluster: ClusterId) -> Result<Vec<String>, StoreError> {
    let store = &control.host().store;
    let (receipts, milestones) = try_join(store.list(RECEIPTS), store.list(MILESTONES)).await?;
    let own = format!("/{cluster}-");
    Ok(receipts.into_iter().chain(milestones).filter(|key| key.contains(&own)).collect())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_protocol::control::{ControlRecord, Declaration};
    use tidewater_protocol::epoch::Epoch;

    use super::*;

    #[test]
    fn receipts_bind_the_update_log_and_milestones_the_control_log() {
        let mut state = ControlState::default();
        state.apply(1, ControlRecord::Claim(Arc::new(Epoch { number: 1, ..Epoch::on_machines(["m"]) })));
        let declaration = Declaration { superstep: 7, ..Declaration::default() };
        state.apply(2, ControlRecord::Declare { epoch: 1, term: 0, declaration });
        let compare = |key: &str| Notes(Some(vec![key.into()])).compare(&state);
        let write = LogRange::of(RecordId { position: 12, checksum: 0xab });
        assert_eq!(compare("receipts/c-12-00000000000000ab"), Ok(vec![write]));
        assert_eq!(compare("milestones/c-1-00000000000000ff-7-0"), Ok(Vec::new()));
        assert!(compare("milestones/c-1-00000000000000ff-8-0").is_err());
        assert!(compare("milestones/c-2-00000000000000ff-7-0").is_err());
    }
}
