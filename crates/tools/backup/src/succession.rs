//! Whether a new backup may take an old one's place: only if it has everything that the old one has.
//!
//! A nightly job always says `--overwrite`. It goes on running after the cluster has been lost and started anew, or has
//! gone back to a cold copy, and the old backup may then be the last copy of what came after.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use tidewater_model::export::as_logged;
use tidewater_model::hash::{Digest, checksum};
use tidewater_model::{IndexNode, IndexSegment, NodeRef, Time, Window};
use tidewater_past::case;
use tidewater_protocol::control::{BackupsBegun, Held, HoldAnswer, PAST_MARKS, PAST_PREFIX};

use super::archive::{Archive, Manifest, Occupant, index_name};
use super::origin::{Origin, is_trimmed};
use super::{Finished, Plan, run_name};

/// What can be told before anything is copied.
pub fn ensure_may_follow(archive: &Archive, occupant: &Occupant, plan: Plan<'_>) -> Result<()> {
    let Plan { held, backups_begun, cutoff, .. } = plan;
    let Some(old) = occupant.sound_manifest(&archive.place)? else { return Ok(()) };
    let is_ancestor = is_of_same_cluster(&old, held, backups_begun) || held.restored_from == occupant.digest();
    ensure!(
        is_ancestor && old.cutoff <= cutoff,
        "the backup in {} is of cluster {} to position {}, and may hold updates that one of cluster {} to position \
         {cutoff} would lack; {ADVICE}",
        archive.place,
        old.cluster,
        old.cutoff,
        held.cluster
    );
    Ok(())
}

fn is_of_same_cluster(old: &Manifest, held: &Held, begun: &BackupsBegun) -> bool {
    old.cluster == held.cluster || begun.rebuilt_from.contains(&old.cluster)
}

/// Refuses a backup that has had to leave out what the old one has.
pub fn ensure_lacks_no_more(archive: &Archive, old: &Manifest, new: &Finished) -> Result<()> {
    let place = &archive.place;
    for (position, omission) in new.manifest.skipped.range(..=old.cutoff) {
        ensure!(
            !omission.may_lose_updates || old.skipped.contains_key(position),
            "the backup in {place} has position {position}, which this one would lack; {ADVICE}"
        );
    }
    let must_stay = |name: &str| {
        new.unread_folders.iter().any(|folder| name.starts_with(folder))
            || name.strip_prefix(PAST_PREFIX).is_some_and(|key| key.starts_with(case::FOLDER))
    };
    let is_missed = |name: &&String| must_stay(name) && !new.manifest.objects.contains_key(*name);
    match old.objects.keys().find(is_missed) {
        Some(name) => anyhow::bail!("the backup in {place} has {name}, which this one would lack; {ADVICE}"),
        None => Ok(()),
    }
}

/// Which to keep of the `old` backup's copy of a case, a snapshot or an index, and the cluster's `new` one. `None` if
/// nothing tells.
pub fn better_copy<'a>(name: &str, old: &'a Bytes, new: &'a Bytes) -> Option<&'a Bytes> {
    let is_sound = |index: &Bytes| IndexNode::decode(index).is_ok() || IndexSegment::decode(index).is_ok();
    match name.strip_prefix(PAST_PREFIX) {
        Some(key) => tidewater_past::better_copy(key, old, new),
        None => Some(if is_sound(old) && !is_sound(new) { old } else { new }),
    }
}

/// The old backup's snapshots and marks that the `new` objects lack, unless an operator has deleted them from their place.
///
/// A place is known by its marks, or if it had none, by any file that is left.
pub fn lost_snapshots<'a>(old: &'a Manifest, new: &BTreeMap<String, Digest>) -> Vec<&'a String> {
    let is_in = |folder: &str, name: &str| name.strip_prefix(PAST_PREFIX).is_some_and(|key| key.starts_with(folder));
    let past = old.objects.keys().filter(|name| name.starts_with(PAST_PREFIX));
    let (left, mut gone): (Vec<_>, Vec<_>) = past.partition(|name| new.contains_key(*name));
    let is_same_place = !left.is_empty() && !gone.iter().any(|name| is_in(PAST_MARKS, name));
    gone.retain(|name| !is_same_place && !is_in(case::FOLDER, name));
    gone
}

/// The old backup's objects of indexes that the `new` objects lack, though their calls may still be in the window.
///
/// The store may have lost them. Those of a file that has been undone are among them, and a restored cluster deletes those.
pub fn lost_indexes<'a>(old: &'a Manifest, new: &BTreeMap<String, Digest>, window: Option<Time>) -> Vec<&'a String> {
    let folder = index_name("");
    let latest = |name: &String| NodeRef::latest_in_name(name.strip_prefix(&folder)?);
    let stream_time = new.keys().chain(old.objects.keys()).filter_map(latest).max();
    let expired = window.zip(stream_time).and_then(|(length, time)| Window::new(length).latest_expired(time));
    let has_left = |name| latest(name).is_some_and(|time| Some(time) <= expired);
    old.objects.keys().filter(|name| name.starts_with(&folder) && !new.contains_key(*name) && !has_left(name)).collect()
}

/// Refuses unless the cluster's log has gone on from the old backup's. The same identity does not show that.
pub async fn ensure_same_history(
    origin: &impl Origin,
    archive: &Archive,
    occupant: &Occupant,
    answer: &HoldAnswer,
    new: &Finished,
) -> Result<()> {
    let old = occupant
        .sound_manifest(&archive.place)?
        .filter(|old| is_of_same_cluster(old, &answer.held, &answer.backups_begun));
    let Some(old) = old else { return Ok(()) };
    if answer.backups_begun.ids.iter().any(|&id| old.run.starts_with(&run_name(id))) {
        return Ok(());
    }
    let outcome = match leads_to(origin, archive, &old, new).await {
        // Earlier releases left no notes in the store, so all that is known is how far their backups went.
        Err(error) if is_trimmed(&error) && occupant.is_of_earlier_release() => {
            Ok(answer.backups_begun.released_through >= Some(old.cutoff))
        }
        outcome => outcome,
    };
    let why = outcome.as_ref().err().map(|error| format!(" ({error:#})")).unwrap_or_default();
    ensure!(
        outcome.unwrap_or(false),
        "this cluster cannot show that it has gone on from the backup in {}{why}. After a return to a cold copy or a loss \
         of writes, that backup holds updates which this one would lack; {ADVICE}",
        archive.place
    );
    Ok(())
}

/// Whether the records after the old backup take its running checksum to the new one's.
async fn leads_to(origin: &impl Origin, archive: &Archive, old: &Manifest, new: &Finished) -> Result<bool> {
    let meeting = old.cutoff.max(new.manifest.saved_cutoff());
    let mut checksums = archive.check(old).await?.checksums;
    if meeting > old.cutoff {
        let mut log = origin.log_after(old.cutoff, meeting).await?;
        while let Some(exported) = log.try_next().await? {
            checksums.push(Some(checksum(0, &as_logged(exported.record))));
        }
    }
    Ok(checksums.running_at(meeting).is_some_and(|own| Some(own) == new.checksums.running_at(meeting)))
}

pub const ADVICE: &str = "choose another --out, or delete that backup yourself";
