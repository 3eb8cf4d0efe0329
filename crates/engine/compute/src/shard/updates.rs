//! Getting each update to the owners of its two ends.
//!
//! An update travels from the leader to its callee's home, on to its caller's home, and from there to both owners,
//! picking up each end's place on the way. All updates of one edge take the same path, so they stay in the order of the
//! log. Each function here is one stop, and takes its inbox by value to free it before the next exchange.

use tidewater_graph::{Partition, Place, StagedCalls, VertexRef};
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Mark, MarkNote, VertexId};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{MemoryGuard, REHASH_SLOT_BYTES};

use super::STEPS_BETWEEN_CHECKS;
use super::directory::Directory;
use super::routed::RoutedUpdate;
use crate::exchange::{Channel, Inbox, SendBuffers};

pub(super) fn place_callees(
    directory: &mut Directory,
    inbox: Inbox,
    to_callers: &mut SendBuffers,
    met_conditions: &mut Vec<u32>,
) -> Result<(), FormatError> {
    let homes = directory.homes();
    for batch in inbox.plain_batches::<RoutedUpdate>(Channel::Updates)? {
        directory.prefetch(batch.iter().map(|update| update.ends()[1]));
        for update in batch {
            let [src, dst] = update.ends();
            if let Some(callee) = place(directory, dst, update.change()?, None) {
                to_callers.write_plain(homes.of(src), &update.with_callee(callee));
            } else if let Change::MarkIf { expected: None, .. } = update.change()? {
                // A vertex that does not exist is unmarked, and has no owner to say so.
                met_conditions.extend(update.condition());
            }
        }
    }
    Ok(())
}

pub(super) fn has_removals(inbox: &Inbox) -> Result<bool, FormatError> {
    let mut updates = inbox.plain_batches::<RoutedUpdate>(Channel::Updates)?.flatten();
    Ok(updates.any(|update| matches!(update.change(), Ok(Change::Expire { .. }))))
}

pub(super) fn place_callers(directory: &mut Directory, inbox: Inbox) -> Result<SendBuffers, FormatError> {
    let mut to_owners = SendBuffers::default();
    for batch in inbox.plain_batches::<RoutedUpdate>(Channel::Updates)? {
        directory.prefetch(batch.iter().map(|update| update.ends()[0]));
        for update in batch {
            let callee = update.callee();
            let Some(caller) = place(directory, update.ends()[0], update.change()?, Some(callee)) else { continue };
            update.with_caller(caller).send_to_owners(&mut to_owners);
        }
    }
    Ok(to_owners)
}

/// Where one end of an update is. `None` if it does not exist and the update would not create it.
#[inline]
fn place(directory: &mut Directory, id: VertexId, change: Change, other_end: Option<Place>) -> Option<Place> {
    match change {
        Change::Insert(_)
        | Change::Flag(_)
        | Change::Clear(_)
        | Change::MarkIf { expected: None, mark: Some(_), .. } => Some(directory.find_or_place(id, other_end)),
        Change::Expire { .. } | Change::Unflag(_) | Change::MarkIf { .. } => directory.find(id),
    }
}

/// Imported rows come last, as they did in the log.
pub(super) fn apply_changes(
    partition: &mut Partition,
    inbox: &Inbox,
    notes: &[MarkNote],
    met_conditions: &mut Vec<u32>,
    mut staged: Option<&mut StagedCalls>,
    memory: &MemoryGuard,
) -> Result<(), EpochError> {
    let mut unchecked = 0;
    for batch in inbox.plain_batches::<RoutedUpdate>(Channel::Updates)?.chain(inbox.plain_batches(Channel::Imported)?) {
        unchecked += batch.len();
        if unchecked >= STEPS_BETWEEN_CHECKS {
            memory.ensure_room(u64::from(partition.index().slot_count()) * REHASH_SLOT_BYTES)?;
            unchecked = 0;
        }
        let ids = batch.iter().flat_map(|update| update.ends());
        if staged.is_some() {
            partition.prefetch_for_staging(ids)
        } else {
            partition.prefetch_for_change(ids)
        }
        for update in batch {
            let change = update.change()?;
            let (caller, callee) = (update.caller(), update.callee());
            let (src, dst) = change.ends();
            let (src, dst) = (VertexRef { id: src, place: caller }, VertexRef { id: dst, place: callee });
            let note = || notes.get(update.note()?);
            match change {
                Change::Insert(calls) => match &mut staged {
                    Some(staged) => partition.stage_calls(staged, calls, caller, callee),
                    None => partition.add_calls(calls, caller, callee),
                },
                Change::Expire { .. } => partition.remove_edge(src, dst),
                Change::Flag(_) => partition.set_noted_mark(src, |_| true, Some(Mark::Flagged), note()),
                Change::Clear(_) => partition.set_noted_mark(src, |_| true, Some(Mark::Cleared), note()),
                Change::Unflag(_) => partition.set_noted_mark(src, |_| true, None, None),
                Change::MarkIf { expected, mark, .. } => {
                    let condition = |old| {
                        met_conditions.extend(update.condition().filter(|_| old == expected));
                        old == expected
                    };
                    partition.set_noted_mark(src, condition, mark, note())
                }
            }
        }
    }
    Ok(())
}
