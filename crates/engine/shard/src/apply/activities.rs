//! Adding calls to their callers' activities, and ending what has left those as stream time passes.
//!
//! An activity depends only on its calls and on stream time. So it is made anew once in a wave, for all of that.

use tidewater_exchange::sorting::in_stages;
use tidewater_lanes::Slot;
use tidewater_model::{ActivityEditor, CallRecord, Time};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;

use super::Editor;
use super::changes::empty;
use crate::directory::{RoutedCall, without_insert};
use crate::limits::shard::STEPS_BETWEEN_CHECKS;

/// In place of a call's position: the activity is only due.
const NO_CALL: u32 = u32::MAX;

impl Editor<'_> {
    /// `calls` are those of this lane's callers, whose inserts have been applied.
    pub(super) fn edit_activities<'a>(
        &mut self,
        calls: impl Iterator<Item = &'a RoutedCall>,
        now: Time,
        memory: &MemoryGuard,
    ) -> Result<(), EpochError> {
        let key = |slot: Slot, call: u32| u64::from(slot) << u32::BITS | u64::from(call);
        let slot_of = |run: &[u64]| (run[0] >> u32::BITS) as Slot;
        let (calls, ledger) = (Vec::from_iter(calls), &mut *self.ledger);
        ledger.recent_ends.take_due(now, &mut ledger.due);
        let mut keys = Vec::with_capacity(ledger.due.len() + calls.len());
        keys.extend(ledger.due.iter().map(|&slot| key(slot, NO_CALL)));
        empty(&mut ledger.due);

        let mut position = 0;
        for [far, near, now] in in_stages(&calls) {
            far.inspect(|call| self.lane.fetch_bucket(call.src()));
            near.inspect(|call| _ = self.lane.fetch_guess(call.src()));
            let Some(call) = now else { continue };
            let slot = self.lane.find(call.src()).filter(|&slot| self.lane.head(slot).is_owned());
            keys.push(key(slot.ok_or_else(without_insert)?, position));
            position += 1;
        }
        keys.sort_unstable();

        let runs = Vec::from_iter(keys.chunk_by(|one, next| one >> u32::BITS == next >> u32::BITS));
        let (mut editor, mut own_calls) = (ActivityEditor::default(), Vec::new());
        for (step, [far, near, run]) in in_stages(&runs).enumerate() {
            far.inspect(|run| self.lane.fetch_head(slot_of(run)));
            near.inspect(|run| self.lane.fetch_stored(slot_of(run)));
            let Some(run) = run else { continue };
            own_calls.clear();
            own_calls.extend(run.iter().filter_map(|&key| Some(CallRecord::from(**calls.get(key as u32 as usize)?))));
            if !own_calls.is_empty() || self.lane.head(slot_of(run)).has_stored() {
                self.replace_stored(slot_of(run), |note, old| editor.edit_after(note, old, now, &own_calls));
            }
            if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
                memory.check()?;
            }
        }
        Ok(())
    }
}
