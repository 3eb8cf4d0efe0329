//! Ending the calls that a move of stream time has passed. Only an edge's caller knows when they end, so its lane tells
//! the callee's, here or on another worker.
//!
//! They end in [parts](crate::directory::Unfinished) that fit in memory.

use std::ops::Range;

use tidewater_exchange::sorting::in_stages;
use tidewater_exchange::{Channel, Inbox, SendBuffers};
use tidewater_host::{Lanes, Mail, Post};
use tidewater_lanes::{Edit, Lane, Slot, Store};
use tidewater_model::{Rank, Time, VertexId, Window};
use tidewater_protocol::error::EpochError;

use super::editor::OtherEnd;
use super::{Editor, Ledger};
use crate::directory::RoutedExpiry;

const NEVER_HAD: EpochError = EpochError::Inconsistent("calls expired that their callee never had");

/// Calls end at one owned end of a tie.
#[derive(Clone, Copy)]
pub(super) struct Ending {
    slot: Slot,
    other: OtherEnd,
    side: Side,
}

#[derive(Clone, Copy)]
pub(super) enum Side {
    /// With a bit for each tick that has come.
    Caller { ticks: u8 },
    /// A caller without a window, all of whose calls go.
    WholeCaller,
    /// With the weight that is left, which is less than it was.
    Callee { weight: u32 },
}

/// One lane's callers whose ticks have come, and whose ties have not been read yet.
pub(super) struct Ticking {
    times: Range<Time>,
    callers: std::vec::IntoIter<Slot>,
}

impl Ticking {
    pub(super) fn new(ledger: &Ledger, times: Range<Time>) -> Self {
        let callers = ledger.wheel.as_ref().map(|wheel| wheel.ticking(times.clone())).unwrap_or_default();
        Self { times, callers: callers.into_iter() }
    }

    pub(super) fn is_finished(&self) -> bool {
        self.callers.len() == 0
    }

    /// Finds about so many edges in which calls end, and posts both ends of each. Returns what other workers are told.
    pub(super) fn take_part(
        &mut self,
        (store, lane): (&Store, &Lane),
        edges_max: usize,
        ledger: &mut Ledger,
        mail: &mut Mail<Ending>,
    ) -> SendBuffers {
        post(&self.find(lane, edges_max, &mut ledger.due), (store, lane), ledger.rank, mail)
    }

    fn find(&mut self, lane: &Lane, edges_max: usize, due: &mut Vec<Slot>) -> Vec<Found> {
        let (mut found, mut read, Some(window)) = (Vec::new(), 0, lane.window()) else { return Vec::new() };
        for [far, near, now] in in_stages(self.callers.as_slice()) {
            far.inspect(|&&caller| lane.fetch_head(caller));
            near.inspect(|&&caller| lane.fetch_ties(caller));
            let Some(&caller) = now else { continue };
            let ticks = ticks_within(window, lane.head(caller).id(), &self.times);
            let mut next = lane.next_ending(caller, 0, ticks);
            if next.is_some() && found.len() >= edges_max {
                break;
            }
            while let Some(at) = next {
                let tie = lane.ties(caller).get(at);
                let left = Edit::EndTicks(ticks).apply(lane.edge_pair(caller, tie)).made.weight();
                // A weight that had stopped growing may be none the lower.
                let lower_weight = (left < lane.weights(caller, tie).made).then_some(left);
                found.push(Found { caller, callee: tie.other, side: Side::Caller { ticks }, lower_weight });
                next = lane.next_ending(caller, at + 1, ticks);
            }
            due.extend(lane.head(caller).has_stored().then_some(caller));
            read += 1;
        }
        self.callers.by_ref().take(read).for_each(drop);
        found
    }
}

/// An edge of one of this lane's callers, in which calls end.
pub(super) struct Found {
    pub caller: Slot,
    pub callee: Slot,
    pub side: Side,
    pub lower_weight: Option<u32>,
}

/// Posts both ends of each edge. Returns what other workers are told.
pub(super) fn post(
    found: &[Found],
    (store, lane): (&Store, &Lane),
    rank: Rank,
    mail: &mut Mail<Ending>,
) -> SendBuffers {
    let mut to_callees = SendBuffers::default();
    for [_, near, now] in in_stages(found) {
        near.inspect(|found| store.lane(found.callee).fetch_head(found.callee));
        let Some(&Found { caller, callee, side, lower_weight }) = now else { continue };
        let [src, dst] = [caller, callee].map(|slot| OtherEnd { slot, vertex: store.head(slot).check().vertex_ref() });
        mail.send(lane.number(), Ending { slot: caller, other: dst, side });
        let (Some(weight), owner) = (lower_weight, dst.vertex.place.owner()) else { continue };
        if owner == rank {
            let ending = Ending { slot: callee, other: src, side: Side::Callee { weight } };
            mail.send(store.layout().lane_of(callee), ending);
        } else {
            to_callees.write_plain(owner, &RoutedExpiry { src: src.vertex.id, dst: dst.vertex.id, weight });
        }
    }
    to_callees
}

/// A bit for each of a caller's ticks that comes as stream time goes from the start of `times` to its end.
#[inline]
fn ticks_within(window: Window, caller: VertexId, times: &Range<Time>) -> u8 {
    let [first, next] = [times.start, times.end].map(|time| window.next_tick(caller, time.into()));
    (first..next).take(Window::TICKS).fold(0, |bits, tick| bits | 1 << (tick % Window::TICKS as u64))
}

/// Posts one lane's share of what other workers have told this one.
pub(super) fn receive(
    inbox: &Inbox,
    (lanes, lane): (&Lanes, usize),
    store: &Store,
    mail: &mut Mail<Ending>,
) -> Result<(), EpochError> {
    let mut expiries = Vec::<RoutedExpiry>::new();
    for run in inbox.shared_plain_items(Channel::Expiries, lanes, lane) {
        expiries.extend_from_slice(run?.1);
    }
    let ends = |expiry: Option<&RoutedExpiry>| expiry.map(|it| [it.src, it.dst]).into_iter().flatten();
    for [far, near, now] in in_stages(&expiries) {
        ends(far).for_each(|id| store.lane_of_id(id).fetch_bucket(id));
        ends(near).for_each(|id| _ = store.lane_of_id(id).fetch_guess(id));
        let Some(&RoutedExpiry { src, dst, weight }) = now else { continue };
        let (caller, callee) = store.find(src).zip(store.find(dst)).ok_or(NEVER_HAD)?;
        let other = OtherEnd { slot: caller, vertex: store.head(caller).check().vertex_ref() };
        mail.send(store.layout().lane_of(callee), Ending { slot: callee, other, side: Side::Callee { weight } });
    }
    Ok(())
}

impl Editor<'_> {
    /// Applies this lane's endings. They come before any update of their wave.
    pub(super) fn end_calls(&mut self, endings: &Post<Ending>) -> Result<(), EpochError> {
        let endings = Vec::from_iter(endings.to(self.lane.number()));
        for [far, near, now] in in_stages(&endings) {
            far.inspect(|ending| self.lane.fetch_head(ending.slot));
            near.inspect(|ending| self.lane.fetch_ties(ending.slot));
            let Some(&&Ending { slot, other, side }) = now else { continue };
            match side {
                Side::Caller { ticks } => _ = self.edit_tie(slot, other, Edit::EndTicks(ticks)),
                Side::WholeCaller => _ = self.edit_tie(slot, other, Edit::RemoveMade),
                Side::Callee { weight } => {
                    if self.edit_tie(slot, other, Edit::LimitReceived(weight)).received <= weight {
                        return Err(NEVER_HAD);
                    }
                }
            }
        }
        Ok(())
    }
}
