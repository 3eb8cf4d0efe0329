//! Closing a superstep's changes: who has come and gone, which ties are dropped, and which slots are freed.

use tidewater_exchange::sorting::in_stages;
use tidewater_exchange::{Channel, Outbox, SendBuffers};
use tidewater_lanes::{Sign, Slot, Tie};

use super::changes::{empty, make_set};
use super::ledger::Reshaped;
use super::{Changes, EXISTED, Editor, Link, Shard};

impl Shard {
    /// Has every vertex count as new in this superstep, for a full run. Counts of common neighbours and the ties' bits
    /// for zeros are then for the programs to make anew.
    pub fn regard_all_as_created(&mut self) {
        self.stop_recording_derived();
        self.sweep();
        self.changes.fill_with(|| Changes { is_everything: true, ..Changes::default() });
        self.is_concluded = false;
    }

    /// Works out the [`Changes`] after the last wave, unless that has been done.
    pub fn conclude(&mut self) {
        if !std::mem::replace(&mut self.is_concluded, true) {
            self.edit_all(|editor| editor.conclude());
        }
    }

    /// Drops the ties that have gone, and has the new ones be so no longer. The commit does it if nobody has.
    pub fn sweep(&mut self) {
        if self.ledgers.iter().all(|ledger| ledger.reshaped.is_empty()) {
            return;
        }
        self.edit_all(|editor| editor.sweep());
    }

    /// Tells their homes of the slots that the commit will free. [`Shard::absorb_places`] takes that in.
    pub fn post_vanished(&mut self, outbox: &mut Outbox) {
        self.conclude();
        let forgotten = self.ledgers.iter().flat_map(|ledger| &ledger.forgotten);
        let mut buffers = SendBuffers::default();
        for id in forgotten.map(|&slot| self.store.head(slot).check().id()) {
            buffers.write(self.directory.homes().of(id), &id);
        }
        outbox.post(Channel::Vanished, buffers);
    }

    /// For each home, which of its vertices this worker has gained or lost. `arrived` have migrated here since the last
    /// superstep. The changes must not have been committed yet.
    pub fn ownership_changes(&self, arrived: &[Slot]) -> Vec<SendBuffers> {
        let (store, homes) = (&self.store, self.directory.homes());
        self.lanes.map(self.changes(), |number, changes| {
            let (lane, mut buffers) = (&store.lanes()[number], SendBuffers::default());
            let arrived = arrived.iter().filter(|&&slot| store.layout().lane_of(slot) == number && lane.exists(slot));
            for &slot in changes.created.iter().chain(arrived).chain(&changes.vanished) {
                let id = lane.head(slot).check().id();
                buffers.write(homes.of(id), &(id, lane.exists(slot)));
            }
            buffers
        })
    }

    /// Forgets the superstep's changes, and frees what they left unused. Returns the touched vertices that exist.
    pub fn commit(&mut self) -> Vec<Slot> {
        self.conclude();
        self.sweep();
        self.edit_all(|editor| editor.commit()).concat()
    }
}

impl Editor<'_> {
    fn conclude(self) {
        let Self { lane, ledger, changes, .. } = self;
        if changes.is_everything {
            changes.touched = lane.owned().collect();
        } else {
            changes.put_in_order();
        }
        // An earlier conclusion of the same superstep has counted these.
        for slot in ledger.flipped.drain(..) {
            ledger.counts.count_vertices(if lane.head(slot).has(EXISTED) { Sign::ADD } else { Sign::REMOVE }, 1);
        }
        [&mut changes.created, &mut changes.vanished, &mut ledger.forgotten].into_iter().for_each(Vec::clear);
        for [_, near, now] in in_stages(&changes.touched) {
            near.inspect(|&&slot| lane.fetch_head(slot));
            let Some(&slot) = now else { continue };
            let (existed, exists) = (lane.head(slot).check().has(EXISTED), lane.exists(slot));
            if existed != exists {
                ledger.flipped.push(slot);
                ledger.counts.count_vertices(if exists { Sign::ADD } else { Sign::REMOVE }, 1);
            }
            match (existed && !changes.is_everything, exists) {
                (false, true) => changes.created.push(slot),
                (true, false) => changes.vanished.push(slot),
                _ => {}
            }
            ledger.forgotten.extend((!exists && !lane.is_remembered(slot)).then_some(slot));
        }
    }

    fn sweep(self) {
        let Self { lane, ledger, links, .. } = self;
        for [far, near, now] in in_stages(&ledger.reshaped) {
            far.inspect(|it| lane.fetch_head(it.slot));
            near.inspect(|it| lane.fetch_ties(it.slot));
            let Some(&Reshaped { slot, other, is_cut }) = now else { continue };
            let Some(at) = lane.find_tie(slot, other) else { continue };
            if !lane.ties(slot).get(at).is_gone() {
                lane.set_tie_bits(slot, at, Tie::NEW, 0);
                continue;
            }
            lane.remove_tie(slot, at);
            if is_cut {
                links.send(lane.layout().lane_of(other), Link { mirror: other, owned: slot, is_tied: false });
            }
        }
        empty(&mut ledger.reshaped);
    }

    fn commit(self) -> Vec<Slot> {
        let Self { lane, ledger, changes, .. } = self;
        ledger.flipped.iter().for_each(|&slot| lane.set_flags(slot, EXISTED, !lane.head(slot).flags()));
        let mut touched = std::mem::take(&mut changes.touched);
        touched.retain(|&slot| lane.head(slot).has(EXISTED));
        for slot in std::mem::take(&mut ledger.forgotten) {
            ledger.count_slot(Sign::REMOVE, lane, slot);
            lane.free(slot);
        }
        make_set(&mut ledger.maybe_unused);
        for [far, near, now] in in_stages(&ledger.maybe_unused) {
            far.inspect(|&&slot| lane.fetch_head(slot));
            near.inspect(|&&slot| lane.fetch_bucket(lane.head(slot).id()));
            let Some((slot, head)) = now.map(|&slot| (slot, lane.head(slot))) else { continue };
            if head.is_used() && !head.is_owned() && lane.tied(slot).is_empty() {
                lane.free(slot);
            }
        }
        [&mut ledger.flipped, &mut ledger.maybe_unused].into_iter().for_each(empty);
        changes.clear();
        lane.tidy();
        touched
    }
}
