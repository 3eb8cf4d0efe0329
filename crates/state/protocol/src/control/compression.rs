//! Snapshots that would not fit in a record as they are. One lists each replica's workers four times over: for its
//! epoch, and for each of its checkpoints.

use std::borrow::Cow;
use std::io::Read;

use bytes::Bytes;
use tidewater_host::RECORD_BYTES_MAX;
use tidewater_model::format::{Format, FormatError};
use zstd::zstd_safe::CParameter;

use crate::limits::control_compression::BYTES_MAX;

/// It holds a whole control record, with that one's own envelope.
const COMPRESSED: Format = Format { name: "compressed snapshot", tag: *b"TWcz", version: 1 };

pub(super) fn compress_if_large(record: Bytes) -> Bytes {
    if record.len() <= RECORD_BYTES_MAX {
        return record;
    }
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
        // A list and its repeats may be megabytes apart.
        compressor.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
        compressor.compress(&record)
    };
    let compressed = compress().expect("any bytes can be compressed");
    COMPRESSED.seal(compressed.len(), |bytes| bytes.extend(&compressed))
}

/// Any other record is returned as it is.
pub(super) fn decompress(record: &[u8]) -> Result<Cow<'_, [u8]>, FormatError> {
    if !record.starts_with(&COMPRESSED.tag) {
        return Ok(record.into());
    }
    let mut bytes = Vec::new();
    zstd::Decoder::with_buffer(&*COMPRESSED.open(record)?)
        .and_then(|decoder| decoder.take(BYTES_MAX).read_to_end(&mut bytes))
        .map_err(|_| FormatError::Malformed(COMPRESSED.name))?;
    Ok(bytes.into())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidewater_model::hash::mix;

    use super::*;
    use crate::control::numbering::REPLICAS_MAX;
    use crate::control::state::{ControlRecord, ControlState};
    use crate::epoch::{Epoch, Member};

    #[test]
    fn the_snapshot_of_ten_replicas_of_4096_workers_fits_in_a_record() {
        let member = |number: u64| Member {
            name: format!("tidewater-worker-replica-{}-{}", number / 4096, number % 4096),
            machine: format!("ip-10-0-{}-{}.eu-west-2.compute.internal", number / 2048, number / 8 % 256),
            address: format!("10.1.{}.{}:7410", number / 256, number % 256).into(),
            incarnation: mix(number),
            zone: None,
        };
        let mut state = ControlState::default();
        for (replica, number) in (0..REPLICAS_MAX).zip(1..) {
            let members = (0..4096).map(|rank| member(replica as u64 * 4096 + rank)).collect();
            let epoch = Epoch { number, replica, replicas: REPLICAS_MAX, members, ..Epoch::on_machines(["m"]) };
            state.apply(1, ControlRecord::Claim(Arc::new(epoch)));
            for base in 1..=3 {
                state.apply(1, ControlRecord::Checkpoint { epoch: number, term: 0, base, head: base, cutoff: 0 });
            }
        }
        assert_eq!(state.checkpoints().count(), 3 * REPLICAS_MAX);
        let snapshot = ControlRecord::Snapshot(Box::new(state));
        let record = snapshot.encode();
        assert!(record.len() <= RECORD_BYTES_MAX, "{}", record.len());
        assert!(ControlRecord::decode(&record) == Ok(snapshot));
    }
}
