//! Applying the updates that have reached the owners of their ends.

use tidewater_graph::{Partition, StagedCalls, VertexRef};
use tidewater_model::{Change, Mark, MarkNote};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::{MemoryGuard, REHASH_SLOT_BYTES};

use super::STEPS_BETWEEN_CHECKS;
use crate::directory::RoutedUpdate;
use crate::exchange::{Channel, Inbox};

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
