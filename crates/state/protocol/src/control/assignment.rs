//! The control state as a coordinator hands it to every worker at the start of an epoch.

use std::io::Read;

use serde::{Deserialize, Serialize};
use tidewater_model::format::{FormatError, append, take};

use super::state::ControlState;
use crate::limits::control_assignment::BYTES_MAX;

/// A [`ControlState`], compressed. It lists much the same members for the epoch and for each checkpoint.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochAssignment(Vec<u8>);

impl EpochAssignment {
    /// Packs a state for a worker.
    pub fn new(state: &ControlState) -> Self {
        let mut bytes = Vec::new();
        append(&mut bytes, state);
        Self(zstd::bulk::compress(&bytes, zstd::DEFAULT_COMPRESSION_LEVEL).expect("any bytes can be compressed"))
    }

    /// Unpacks the state.
    pub fn open(&self) -> Result<ControlState, FormatError> {
        let mut bytes = Vec::new();
        zstd::Decoder::with_buffer(&self.0[..])
            .and_then(|decoder| decoder.take(BYTES_MAX).read_to_end(&mut bytes))
            .map_err(|_| FormatError::Malformed("assignment"))?;
        take(&mut &*bytes)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_model::hash::mix;

    use super::*;
    use crate::control::replica::{Checkpoint, ReplicaState};
    use crate::epoch::{Epoch, Member};
    use crate::settings::Settings;

    #[test]
    fn a_thousand_workers_take_twenty_bytes_each() {
        let member = |number: u64| {
            let (machine, port) = (number / 8, 7500 + number % 8);
            let (name, address) = (format!("host{machine}-{port}"), format!("10.0.0.{machine}:{port}"));
            Member {
                name,
                machine: format!("host{machine}"),
                address: address.as_str().into(),
                incarnation: mix(number),
                zone: None,
            }
        };
        let members = (0..1_000).map(member).collect();
        let epoch = Arc::new(Epoch {
            cluster: Default::default(),
            number: 1,
            replica: 0,
            replicas: 1,
            is_shadow: false,
            is_voluntary: false,
            is_repairable: true,
            nonce: 0,
            home_key: 0,
            members,
            settings: Settings::default(),
            reason: String::new(),
            term: Default::default(),
        });
        let checkpoints = vec![Checkpoint { epoch: Arc::clone(&epoch), base: 1, head: 1, cutoff: 0 }; 3];
        let state = ControlState {
            replicas: vec![ReplicaState { epoch: Some(epoch), checkpoints, ..ReplicaState::default() }],
            ..ControlState::default()
        };
        let assignment = EpochAssignment::new(&state);
        assert!(assignment.0.len() < 20_000, "{}", assignment.0.len());
        assert_eq!(assignment.open(), Ok(state));
    }
}
