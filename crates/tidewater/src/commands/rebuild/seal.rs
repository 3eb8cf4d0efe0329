//! Keeping the old logs from ever acknowledging again.
//!
//! It is enough to seal most of the witnesses' own disks. But a folder may be a copy, and a disk may later be emptied. So
//! word of the rebuild is left wherever else a coordinator could find it: on the disks of those that run, in the store, and
//! in the old control log.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::join_all;
use itertools::Itertools;
use tidewater_backup::archive::persist;
use tidewater_cluster::control::Control;
use tidewater_coordinator::REPLACEMENT_WAIT;
use tidewater_host::Host;
use tidewater_model::Position;
use tidewater_protocol::anchor::{Anchors, replacement_key};
use tidewater_protocol::control::ControlRecord;
use tidewater_storage::{LogSpec, open_log};
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

use super::disks::Disk;
use super::history::History;
use super::merge::Witness;

/// The old logs may be gone for good, and this delays the rebuild then.
const OLD_LOG_PATIENCE: Duration = Duration::from_secs(15);

/// Where nodes that are started one by one may go on without the disks that were read.
pub struct OldCluster<'a> {
    pub coordinators: Vec<Disk>,
    pub log: Option<&'a LogSpec>,
}

/// Returns false if the witnesses that were read have taken updates meanwhile.
pub async fn seal(history: &History, old: Option<&OldCluster<'_>>) -> Result<bool> {
    let History { witnesses, host, state, held, .. } = history;
    let is_majority = |count: usize| count > witnesses.listed / 2;
    let reached = witnesses.heard.iter().map(|it| it.ends.updates).fold(held.log_end, Position::max);
    let ensure_nothing_beyond = |end: Position| {
        ensure!(
            end <= reached || witnesses.accepts_loss,
            "the coordinators have taken updates meanwhile; run this again with their newest disks, or without --witness"
        );
        Ok(())
    };

    let originals = witnesses.heard.iter().filter(|it| matches!(it.disk, Disk::Coordinator { .. })).count();
    let unread = old.filter(|_| !is_majority(originals));
    let running = running_witnesses(history, unread.map_or(&[], |old| &old.coordinators)).await;
    running.iter().try_for_each(|&(_, end)| ensure_nothing_beyond(end))?;

    let mut is_unchanged = true;
    for Witness { disk, ends, .. } in &witnesses.heard {
        is_unchanged &= disk.seal().await?.anchors.updates.position == ends.updates;
    }
    persist(async || host.store.put(&replacement_key(held.cluster), Bytes::new()).await).await?;
    if !is_unchanged {
        return Ok(false);
    }
    for (disk, _) in &running {
        ensure_nothing_beyond(disk.seal().await?.anchors.updates.position)?;
    }
    if let Some(log) = old.and_then(|old| old.log)
        && let Err(error) = tell_old_log(history, log).await
    {
        eprintln!("The old control log cannot be told of the rebuild, so start no node on it: {error:#}");
    }
    if unread.is_some() && !is_majority(running.len()) {
        sleep(REPLACEMENT_WAIT).await;
    }
    let stored = persist(async || Anchors::list(&*host.store).await).await?;
    stored.iter().filter(|it| it.binds(state)).try_for_each(|it| ensure_nothing_beyond(it.ranges.updates.until))?;
    Ok(true)
}

/// Those of the coordinators that answer for a disk of this cluster, each with the end of its updates.
async fn running_witnesses<'a>(history: &History, coordinators: &'a [Disk]) -> Vec<(&'a Disk, Position)> {
    let summaries = join_all(coordinators.iter().map(Disk::summary)).await;
    let answers = coordinators.iter().zip(summaries).filter_map(|(disk, summary)| Some((disk, summary.ok()?)));
    answers
        .filter(|(_, (_, summary))| Anchors::of_note(&summary.note).is_some_and(|it| it.is_of_cluster(&history.state)))
        .unique_by(|(_, (id, _))| *id)
        .map(|(disk, (_, summary))| (disk, summary.anchors.updates.position))
        .collect()
}

async fn tell_old_log(history: &History, log: &LogSpec) -> Result<()> {
    match log {
        // Opening it would make a blank one.
        LogSpec::Folder(folder) => ensure!(folder.join("control").is_dir(), "it is not in {}", folder.display()),
        LogSpec::Replicated(_) => bail!("its coordinators keep the new one"),
        LogSpec::Kafka(_) => {}
    }
    let host = Host { control: open_log(log, "control", &Handle::current())?, ..history.host.clone() };
    let telling = async {
        let control = Control::connect(&host).await?;
        control.propose(&ControlRecord::Replaced(history.held.cluster)).await?;
        ensure!(control.read(|state| state.replaced_at().is_some()), "it is blank, or another cluster's");
        Ok(())
    };
    timeout(OLD_LOG_PATIENCE, telling).await.context("it does not answer")?
}
