//! Which of the vertices that a worker knows may be in triangles, in two flags of each head.
//!
//! A new mirror is taken to be eligible, and its owner says so if it is not, so most vertices cost no message. Whether a
//! vertex is a hub would not do instead: that lags behind its degree, and depends on its past.

use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox, SendBuffers};
use tidewater_lanes::{Lane, Slot, Store, flag};
use tidewater_model::{Rank, Weights};
use tidewater_programs::TriangleLimit;
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::TieEdit;

use super::presence::Presence;
use crate::rounds::phases::{CheckedHeads, known};
use crate::rounds::wire::Keyed;

/// It had too many neighbours when the superstep began.
const WAS_LARGE: u16 = flag::ROUNDS[0];
/// It has too many now.
const IS_LARGE: u16 = flag::ROUNDS[1];

/// When a vertex or a mirror is eligible.
#[inline(always)]
pub(super) fn eligibility(lane: &Lane, slot: Slot) -> Presence {
    let head = lane.head(slot).check();
    Presence::of(!head.has(WAS_LARGE), !head.has(IS_LARGE))
}

fn set(lane: &mut Lane, slot: Slot, eligible: Presence) {
    let unless = |flag: u16, when: Presence| flag * u16::from(eligible & when == Presence::Never);
    lane.set_flags(slot, WAS_LARGE | IS_LARGE, unless(WAS_LARGE, Presence::Gone) | unless(IS_LARGE, Presence::New));
}

/// Notes the degrees of the owned vertices that have changed. Returns those that have crossed the limit. In a full run
/// it returns those beyond it, which count as having always been there.
pub(super) fn classify(limit: TriangleLimit, touched: &[Slot], lane: &mut Lane, is_full_run: bool) -> Vec<Slot> {
    let mut crossed = Vec::new();
    for [far, now] in staged(touched, 16) {
        far.into_iter().for_each(|&slot| lane.fetch_head(slot));
        let Some(&slot) = now else { continue };
        let (degrees, was) = (lane.degrees(slot), !lane.head(slot).check().has(WAS_LARGE));
        let is = limit.admits(degrees.all as usize, degrees.incoming);
        if is != was {
            set(lane, slot, Presence::of(was && !is_full_run, is));
            crossed.push(slot);
        }
    }
    crossed
}

/// Tells the workers that may not know: those of all the neighbours of a vertex that has crossed the limit, and those of
/// the new neighbours of one that stays beyond it.
pub(super) fn announce(store: &Store, lane: &Lane, crossed: &[Slot], edits: &[TieEdit]) -> SendBuffers {
    let (mut buffers, mut ranks) = (SendBuffers::default(), Vec::<Rank>::new());
    let mut tell =
        |rank, slot| buffers.write_plain(rank, &Keyed { id: lane.id(slot), data: eligibility(lane, slot) as u8 });
    for &slot in crossed {
        let others = lane.ties(slot).others();
        for [far, now] in staged(others, 16) {
            far.into_iter().for_each(|&other| store.lane(other).fetch_head(other));
            ranks.extend(now.map(|&other| store.lane(other).place(other).owner()).filter(|&it| it != store.rank()));
        }
        ranks.sort_unstable();
        ranks.dedup();
        ranks.drain(..).for_each(|rank| tell(rank, slot));
    }
    for edit in
        edits.iter().filter(|edit| edit.other_place.owner() != store.rank() && edit.before == Weights::default())
    {
        if eligibility(lane, edit.slot) == Presence::Never {
            tell(edit.other_place.owner(), edit.slot);
        }
    }
    buffers
}

/// Takes in what other workers have said of their vertices, and returns it by slot. Few vertices have anything said of them.
pub(super) fn absorb(channel: Channel, store: &mut Store, inbox: &Inbox) -> Result<Vec<(Slot, Presence)>, EpochError> {
    let mut changed = Vec::new();
    for message in inbox.plain_items::<Keyed<u8>>(channel) {
        for [far, near, now] in staged(message?, 8) {
            far.into_iter().for_each(|it| store.lane_of_id(it.id).fetch_bucket(it.id));
            near.into_iter().for_each(|it| _ = store.lane_of_id(it.id).fetch_guess(it.id));
            let Some(&Keyed { id, data }) = now else { continue };
            let (slot, eligible) = (known(store.find(id))?, Presence::from_bits(data));
            if eligibility(store.lane(slot), slot) != eligible {
                set(store.lane_mut(slot), slot, eligible);
                changed.push((slot, eligible));
            }
        }
    }
    Ok(changed)
}

/// What is so now becomes what was so before.
pub(super) fn settle(slot: Slot, lane: &mut Lane) {
    let is = !lane.head(slot).has(IS_LARGE);
    set(lane, slot, Presence::of(is, is));
}

/// Has refilled vertices pass for eligible, as new ones do, until they are [classified](classify).
pub(super) fn forget(slots: &[Slot], lane: &mut Lane) {
    slots.iter().for_each(|&slot| set(lane, slot, Presence::Kept));
}

/// Tells workers of those of some vertices that are not eligible.
pub(super) fn tell(readers: &[(Slot, Rank)], lane: &Lane) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for &(slot, rank) in readers.iter().filter(|it| eligibility(lane, it.0) == Presence::Never) {
        buffers.write_plain(rank, &Keyed { id: lane.id(slot), data: Presence::Never as u8 });
    }
    buffers
}

/// For the new owners of some vertices: those of them and of their neighbours that are not eligible.
pub(super) fn pack(departing: &[Slot], store: &Store) -> SendBuffers {
    let mut buffers = SendBuffers::default();
    for &slot in departing {
        let (lane, others) = (store.lane(slot), store.lane(slot).ties(slot).others());
        others.iter().take(64).for_each(|&other| store.lane(other).fetch_head(other));
        for &known in others.iter().chain([&slot]).filter(|&&it| eligibility(store.lane(it), it) == Presence::Never) {
            let item = Keyed { id: store.lane(known).id(known), data: Presence::Never as u8 };
            buffers.write_plain(lane.place(slot).owner(), &item);
        }
    }
    buffers
}
