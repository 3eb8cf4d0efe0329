//! The sources under which ids are reserved, and keeping the ids of future reservations open.
//!
//! Reserved ids follow from positions alone. One that was closed or used ahead of the log would still be given out, and
//! its update dropped as a repeat.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use tidewater_model::hash::Digest;
use tidewater_model::{RESERVED_PREFIX, Record, Source, SourceChange, reserved_ids};

use crate::cluster::Cluster;
use crate::refusal::Refusal;

/// The source under which ids are reserved for the token of this name.
///
/// Reserved ids follow from positions, which are used again after a restore or an accepted loss. So each of those gives
/// another source.
pub async fn reserved_source(token: Option<&str>, cluster: &Cluster) -> Result<Source, Refusal> {
    Ok(Source::new(reserved_prefix(token) + &present_suffix(cluster).await?).expect("the name is short and plain"))
}

pub(super) fn reserved_prefix(token: Option<&str>) -> String {
    format!("{RESERVED_PREFIX}{:.16}:", Digest::of(token.unwrap_or_default().as_bytes()))
}

async fn present_suffix(cluster: &Cluster) -> Result<String, Refusal> {
    let nonce = cluster.started_epoch().await?.nonce;
    // The nonce itself would give away the secret by which vertices are placed.
    Ok(format!("{:.16}", Digest::of(&nonce.wrapping_add(cluster.losses_accepted() as u64).to_le_bytes())))
}

/// What a record makes seen in reserved sources.
pub(super) struct ReservedUse {
    /// Each source's highest id.
    highest: BTreeMap<Source, u64>,
    is_closing: bool,
    is_reservation: bool,
}

impl ReservedUse {
    pub fn of(record: &Record) -> Self {
        let mut highest = BTreeMap::new();
        let is_reserved = |source: &Source| source.as_str().starts_with(RESERVED_PREFIX);
        let mut note = |source: &Source, seq: Option<u64>| {
            if let Some(seq) = seq.filter(|_| is_reserved(source)) {
                highest.entry(source.clone()).and_modify(|known| *known = seq.max(*known)).or_insert(seq);
            }
        };
        match record {
            Record::Batch(batch) if batch.sources.iter().any(is_reserved) => {
                batch.runs().for_each(|(source, seqs, _)| note(source, Some(*seqs.end())));
            }
            Record::Bulk(chunk) => note(&chunk.source, chunk.seqs().and_then(Iterator::max)),
            Record::Source(SourceChange::Close { source, below }) => note(source, below.checked_sub(1)),
            Record::Source(SourceChange::CloseRuns { source, runs }) => {
                note(source, runs.iter().map(|run| *run.end()).max());
            }
            _ => {}
        }
        let is_reservation = matches!(record, Record::Source(SourceChange::Reserve { .. }));
        Self { highest, is_closing: matches!(record, Record::Source(_)), is_reservation }
    }

    pub fn is_reservation(&self) -> bool {
        self.is_reservation
    }

    /// Refuses ids that a reservation may yet give out. Updates under an earlier epoch's source pass, because ids that
    /// were reserved before a restore may well be ahead of the restored log.
    pub async fn ensure_not_ahead(&self, cluster: &Cluster) -> Result<(), Refusal> {
        if self.highest.is_empty() {
            return Ok(());
        }
        let present = present_suffix(cluster).await?;
        let checked = self.highest.iter().filter(|(source, _)| self.is_closing || source.as_str().ends_with(&present));
        let Some((source, &seq)) = checked.max_by_key(|(_, seq)| **seq) else { return Ok(()) };
        let first_after = |position: u64| reserved_ids(position + 1, 0).start;
        if cluster.latest().is_some_and(|latest| seq < first_after(latest.stamp.cutoff)) {
            return Ok(());
        }
        let first_future = first_after(cluster.confirmed_end().await?);
        if seq < first_future {
            return Ok(());
        }
        let detail = format!(
            "the ids of {source} from {first_future} on have yet to be given out by /v1/sources/reserve. Use only ids \
             that it has given, and close no higher than the source's `highest`. Nothing was applied"
        );
        Err(Refusal::new(StatusCode::UNPROCESSABLE_ENTITY, detail))
    }
}
