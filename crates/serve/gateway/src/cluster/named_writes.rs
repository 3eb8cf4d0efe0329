//! The header `Tidewater-Write`, by which a read checks that an acknowledged write is still logged.

use axum::http::{HeaderMap, HeaderName, StatusCode};
use tidewater_api::{WRITE_HEADER, Wanted};
use tidewater_host::LogError;
use tidewater_protocol::record_id::RecordId;

use super::Cluster;
use crate::refusal::Refusal;

/// The header by which an acknowledgement names its record.
pub fn header_of(record: RecordId) -> [(HeaderName, String); 1] {
    [(HeaderName::from_static(WRITE_HEADER), format!("{}-{:016x}", record.position, record.checksum))]
}

/// The write that a read has named in that header, if it has.
pub fn named_write(headers: &HeaderMap) -> Result<Option<RecordId>, Refusal> {
    let parse = |text: &str| {
        let (position, checksum) = text.split_once('-')?;
        let position = position.parse().ok().filter(|&position| position > 0)?;
        Some(RecordId { position, checksum: u64::from_str_radix(checksum, 16).ok()? })
    };
    let wrong = || Refusal::malformed("the header Tidewater-Write must be as an acknowledgement gave it");
    headers.get(WRITE_HEADER).map(|value| value.to_str().ok().and_then(parse).ok_or_else(wrong)).transpose()
}

/// Waits for a superstep that has reached this write, and refuses the read if the log has another record in its place.
pub async fn ensure_logged(cluster: &Cluster, write: RecordId, wanted: Wanted) -> Result<Wanted, Refusal> {
    let wanted = Wanted { min_cutoff: wanted.min_cutoff.max(write.position), ..wanted };
    cluster.read(wanted, |reader, wanted| reader.summary(wanted)).await?;
    match cluster.writer(wanted.wait()).await?.has_record(write).await {
        Ok(true) => Ok(wanted),
        Ok(false) => Err(Refusal::new(
            StatusCode::CONFLICT,
            format!("the log has another record at position {}, so that write was lost; send it again", write.position),
        )),
        Err(error @ LogError::Trimmed(_)) => {
            Err(Refusal::new(StatusCode::GONE, format!("{error}, so that write can no longer be checked")))
        }
        Err(error) => Err(error.into()),
    }
}

/// Refuses a read that must include a write which is known to be lost. A superstep may have passed its position before that
/// was known.
pub fn ensure_none_lost(cluster: &Cluster, wanted: Wanted) -> Result<(), Refusal> {
    let lost = cluster.connected().and_then(|reader| {
        reader.control().read(|state| {
            let is_wanted = state.lost_writes().open().any(|write| write.position <= wanted.min_cutoff);
            state.lost_writes().halt().filter(|_| is_wanted).map(|halt| halt.reason.clone())
        })
    });
    lost.map_or(Ok(()), |reason| Err(Refusal::unavailable(format!("the cluster has halted: {reason}"))))
}
