//! Making sure that logs which are to be converted have all that was acknowledged.

use std::fmt;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use itertools::Itertools;
use tidewater_backup::archive::persist;
use tidewater_cluster::control::Control;
use tidewater_host::{LogError, LogName, PerLog};
use tidewater_model::Position;
use tidewater_protocol::anchor::Anchors;
use tidewater_protocol::control::ControlState;

/// Too few of the old coordinators have shown how far the logs had come.
#[derive(Debug)]
pub struct TooFewWitnesses {
    pub listed: usize,
    heard: usize,
}

impl fmt::Display for TooFewWitnesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { listed, heard } = self;
        write!(
            formatter,
            "they had {listed} witnesses, and only {heard} of these coordinators' folders can tell how far they had come"
        )
    }
}

impl std::error::Error for TooFewWitnesses {}

/// Compares the logs, which have these `ends`, with the anchors in the store and in the witnesses' `notes`.
///
/// Every acknowledged write is under the anchors of most witnesses, so it is enough to have heard most. Whoever has their
/// folders also knows that the old cluster acknowledges no more.
pub async fn check(control: &Control, ends: PerLog<Position>, notes: &[Bytes], needs_most: bool) -> Result<()> {
    let host = control.host();
    let of_disks = Vec::from_iter(notes.iter().filter_map(|note| Anchors::of_note(note)));
    let stored = persist(async || Anchors::list(&*host.store).await).await.context("cannot read the store")?;
    let state = control.read(ControlState::clone);
    let is_foreign = |anchors: &Anchors| anchors.cluster.is_some() && state.cluster().is_none();
    ensure!(!of_disks.iter().chain(&stored).any(is_foreign), "they are blank, and this cluster has been used");
    ensure!(state.replaced_at().is_none(), "a rebuild has replaced them");

    let has_run = state.newest_epoch().is_some() && !state.enrolled_coordinators().is_empty();
    let (heard, listed) = (of_disks.iter().filter(|it| it.is_of_cluster(&state)).count(), state.coordinators().len());
    // Anchors have the cluster's positions, which go on from those of a backup that it was restored from.
    let ends = PerLog { updates: ends.updates + state.restored_cutoff(), ..ends };
    let binding = of_disks.iter().chain(&stored).filter(|anchors| anchors.binds(&state));
    let ranges = binding.flat_map(|anchors| LogName::BOTH.map(|log| (log, anchors.ranges[log])));
    for (log, range) in ranges.sorted().dedup() {
        let (name, until) = (super::describe(log), range.until);
        ensure!(until <= ends[log], "{name} ends at position {}, and had reached {until}", ends[log]);
        let is_there = match range.is_in(&**log.of(host)).await {
            Err(LogError::Trimmed(_)) => true,
            outcome => outcome?,
        };
        ensure!(is_there, "{name} has other records up to position {until} than it had");
    }
    ensure!(!needs_most || !has_run || heard >= listed.div_ceil(2), TooFewWitnesses { listed, heard });
    Ok(())
}
