//! Keeping each tie's count of common neighbours, for the programs' rounds.
//!
//! Only *eligible* vertices, which are within the [`TriangleLimit`], are in triangles. So for counting, a pair of vertices
//! comes or goes when its tie is made or removed, and also when one of its ends crosses that limit. For each such pair,
//! one end, the *sender*, has its list of neighbours, old and new, intersected with the other end's, at that one's owner.
//! The differences then go to the owners of the triangles' sides. The sender is the end that crossed, or else the one that
//! precedes the other.
//!
//! That takes two exchanges, of which the first is shared with the programs' starting values, since those see no counts.
//! A large superstep or a full run takes more, since each carries a bounded part of the lists, with the differences from the
//! part before. The counts follow their vertices as they move, but are in no checkpoint: a full run starts from none,
//! with every pair new.

mod eligibility;
mod intersect;
mod presence;

use bytemuck::{Pod, Zeroable};
use itertools::izip;
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::{Lanes, Mail, Post};
use tidewater_lanes::{Lane, Slot, Store};
use tidewater_model::{VertexId, Weights};
use tidewater_programs::{TRIANGLE_DEGREE_MAX, TriangleLimit};
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::{Shard, TieEdit};

use self::eligibility::eligibility;
use self::intersect::{Difference, Intersector, Lists, View};
use self::presence::Presence;
use super::phases::{CheckedHeads, known, mail_of, runner};
use crate::refill::Refilled;

/// About what one neighbour takes in a list that is sent.
const NEIGHBOUR_BYTES: usize = 8;

/// One worker's side of counting.
pub(super) struct CommonNeighbours {
    limit: TriangleLimit,
    lanes: Lanes,
}

/// A superstep's counting, between two of its exchanges.
pub(super) struct Counting {
    is_full_run: bool,
    is_refill: bool,
    /// How many neighbours a lane looks at for one exchange.
    work_max: usize,
    by_lane: Vec<LaneCounting>,
    differences: Post<Difference>,
}

#[derive(Default)]
struct LaneCounting {
    /// The vertices and mirrors that have crossed the limit.
    crossed: Vec<Slot>,
    /// The vertices that may be senders, and have yet to have their turn.
    waiting: Vec<Slot>,
    /// The lists of those whose turn has come, if they are needed here.
    lists: Lists,
    recounts: Vec<Recount>,
}

/// A change in one of a vertex's counts.
#[derive(Clone, Copy)]
pub(crate) struct Recount {
    pub slot: Slot,
    /// The lower of the count before and after.
    pub lowest: u8,
}

/// A [`Difference`] for a vertex of another worker.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct RemoteDifference {
    id: VertexId,
    other: VertexId,
    change: u8,
}

/// How many vertices had their turn in one exchange.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Senders(u64);

impl Aggregate for Senders {
    const TAG: [u8; 4] = *b"comn";
}

impl Counting {
    /// Whether another exchange must follow the one that brought this inbox. Every worker gives the same answer.
    pub(super) fn is_unfinished(inbox: &Inbox) -> bool {
        inbox.sum::<Senders>().0 > 0
    }
}

impl CommonNeighbours {
    pub(super) fn new(limit: TriangleLimit, lanes: &Lanes) -> Self {
        Self { limit, lanes: lanes.clone() }
    }

    /// Adds to an exchange that others have a use for too. Its inbox must go to [`CommonNeighbours::absorb`].
    pub(super) fn begin(&self, peers: &Peers, shard: &mut Shard, outbox: &mut Outbox) -> Counting {
        self.begin_among(None, peers, shard, outbox)
    }

    /// The same for a refill. A tie with a vertex that was not lost gets the count that its other end has kept.
    pub(super) fn begin_refill(
        &self,
        peers: &Peers,
        shard: &mut Shard,
        refilled: &Refilled,
        outbox: &mut Outbox,
    ) -> Counting {
        self.lanes.each(shard.store_mut().lanes_mut(), |own, lane| eligibility::forget(&refilled.vertices[own], lane));
        let mut counting = self.begin_among(Some(&refilled.vertices), peers, shard, outbox);
        let store = shard.store();
        let sent = self.lanes.map(izip!(store.lanes(), counting.differences.senders()), |own, (lane, mail)| {
            let mut remote = SendBuffers::default();
            for [far, near, now] in staged(&refilled.border[own], 8) {
                far.inspect(|it| lane.fetch_head(it.0));
                near.inspect(|it| lane.fetch_ties(it.0));
                let Some(&(other, slot)) = now else { continue };
                let at = lane.find_tie(other, slot).inspect(|&at| lane.check_at(other, at));
                let change = at.map_or(0, |at| lane.ties(other).get(at).common());
                if change > 0 {
                    send(Difference { slot, other, change }, store, mail, &mut remote);
                }
            }
            (remote, eligibility::tell(&refilled.readers[own], lane))
        });
        for (remote, notices) in sent {
            outbox.post(Channel::Common, remote);
            outbox.post(Channel::Crossings, notices);
        }
        counting
    }

    /// `refilled` are, by lane, the only vertices whose pairs count, if this is a refill.
    fn begin_among(
        &self,
        refilled: Option<&[Vec<Slot>]>,
        peers: &Peers,
        shard: &mut Shard,
        outbox: &mut Outbox,
    ) -> Counting {
        let (is_full_run, is_refill) = (shard.is_everything() || refilled.is_some(), refilled.is_some());
        let work_max = peers.epoch().settings.limits.instalment_bytes_max / NEIGHBOUR_BYTES / self.lanes.count();
        let work_max = work_max.max(TRIANGLE_DEGREE_MAX);
        let (store, changes) = shard.parts_mut();
        let touched = |own: usize| refilled.map_or(&changes[own].touched, |refilled| &refilled[own]);
        let runner = runner(&self.lanes, (0..changes.len()).map(|own| touched(own).len()).sum());
        let crossed = runner
            .map(store.lanes_mut(), |own, lane| eligibility::classify(self.limit, touched(own), lane, is_full_run));

        let view = View { store, is_full_run, is_refill };
        let outputs = runner.map(izip!(store.lanes(), changes, crossed), |own, (lane, changes, crossed)| {
            let notices = eligibility::announce(store, lane, &crossed, &changes.ties);
            let waiting = senders(view, lane, touched(own), &changes.ties, &crossed);
            let mut counting = LaneCounting { crossed, waiting, ..LaneCounting::default() };
            let sent = counting.take_turns(view, lane, work_max);
            (counting, notices, sent)
        });
        let mut by_lane = Vec::new();
        for (counting, notices, (lists, count)) in outputs {
            outbox.post(Channel::Crossings, notices);
            outbox.post(Channel::Neighbours, lists);
            outbox.add(Senders(count));
            by_lane.push(counting);
        }
        Counting { is_full_run, is_refill, work_max, by_lane, differences: Post::new(&self.lanes) }
    }

    /// Takes in who has crossed the limit, and the differences that have been found so far.
    pub(super) fn absorb(&self, counting: &mut Counting, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        let Counting { is_full_run, by_lane, differences, .. } = counting;
        for (slot, eligible) in eligibility::absorb(Channel::Crossings, store, inbox)? {
            if eligible.has_changed() {
                by_lane[store.layout().lane_of(slot)].crossed.push(slot);
            }
        }
        let received = inbox.bytes(Channel::Common) as usize / size_of::<RemoteDifference>();
        if received > 0 {
            let store = &*store;
            runner(&self.lanes, received).try_each(differences.appenders(), |lane, mail| {
                for run in inbox.shared_plain_items::<RemoteDifference>(Channel::Common, &self.lanes, lane) {
                    for [far, near, now] in staged(run?.1, 6) {
                        let ends = |it: Option<&RemoteDifference>| it.map(|it| [it.id, it.other]).into_iter().flatten();
                        ends(far).for_each(|id| store.lane_of_id(id).fetch_bucket(id));
                        ends(near).for_each(|id| _ = store.lane_of_id(id).fetch_guess(id));
                        let Some(&RemoteDifference { id, other, change }) = now else { continue };
                        let (slot, other) = (known(store.find(id))?, known(store.find(other))?);
                        mail.send(store.layout().lane_of(slot), Difference { slot, other, change });
                    }
                }
                Ok::<_, EpochError>(())
            })?;
        }
        if !differences.is_empty() {
            runner(&self.lanes, differences.len()).try_each(
                izip!(by_lane, store.lanes_mut()),
                |own, (counting, lane)| {
                    add(&mail_of(differences, own), lane, (!*is_full_run).then_some(&mut counting.recounts))
                },
            )?;
            differences.clear();
        }
        Ok(())
    }

    /// Intersects the lists whose turn it was in the exchange that brought `inbox`, and sends the next ones.
    pub(super) fn advance(
        &self,
        counting: &mut Counting,
        store: &Store,
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) -> Result<(), EpochError> {
        let Counting { is_full_run, is_refill, work_max, by_lane, differences } = counting;
        let view = View { store, is_full_run: *is_full_run, is_refill: *is_refill };
        let count = inbox.bytes(Channel::Neighbours) as usize / NEIGHBOUR_BYTES
            + by_lane.iter().map(|it| it.lists.neighbour_count() + it.waiting.len()).sum::<usize>();
        let items = izip!(by_lane, store.lanes(), differences.senders());
        let outputs = runner(&self.lanes, count / 4).map(items, |own, (counting, lane, mail)| {
            let mut lists = std::mem::take(&mut counting.lists);
            for (_, message) in inbox.shared_messages(Channel::Neighbours, &self.lanes, own) {
                lists.read(message, view)?;
            }
            let mut remote = SendBuffers::default();
            Intersector::new(view).intersect_all(&lists, |difference| send(difference, store, mail, &mut remote));
            Ok::<_, EpochError>((remote, counting.take_turns(view, lane, *work_max)))
        });
        for output in outputs {
            let (remote, (lists, count)) = output?;
            outbox.post(Channel::Common, remote);
            outbox.post(Channel::Neighbours, lists);
            outbox.add(Senders(count));
        }
        Ok(())
    }

    /// What is so now becomes what was so before. Returns the changes in the counts, by lane.
    pub(super) fn end(&self, counting: Counting, store: &mut Store) -> Vec<Vec<Recount>> {
        let settle = |(counting, lane): (LaneCounting, &mut Lane)| {
            counting.crossed.iter().for_each(|&slot| eligibility::settle(slot, lane));
            counting.recounts
        };
        counting.by_lane.into_iter().zip(store.lanes_mut()).map(settle).collect()
    }

    /// Sends, with the departing vertices, which of them and of their neighbours are not eligible.
    pub(super) fn pack(&self, departing: &[Slot], store: &Store, outbox: &mut Outbox) {
        let buffers = runner(&self.lanes, 4 * departing.len()).map(0..self.lanes.count(), |lane, _| {
            eligibility::pack(&departing[self.lanes.share(lane, departing.len())], store)
        });
        outbox.post_all(Channel::MigratedEligibility, buffers);
    }

    /// Takes in what [`CommonNeighbours::pack`] sent, once the vertices have arrived.
    pub(super) fn unpack(&self, store: &mut Store, inbox: &Inbox) -> Result<(), EpochError> {
        eligibility::absorb(Channel::MigratedEligibility, store, inbox).map(drop)
    }
}

impl LaneCounting {
    /// Lists the neighbours of the next few waiting vertices. Returns the lists for other workers, and how many had a turn.
    fn take_turns(&mut self, view: View, lane: &Lane, work_max: usize) -> (SendBuffers, u64) {
        let (mut buffers, waiting) = (SendBuffers::default(), self.waiting.len());
        let mut work = 0;
        while work < work_max && !self.waiting.is_empty() {
            let batch = self.waiting.len().saturating_sub((work_max / TriangleLimit::DEGREE_MAX).clamp(1, 256));
            work += self.lists.add_owned(view, lane, &self.waiting[batch..], &mut buffers);
            self.waiting.truncate(batch);
        }
        (buffers, (waiting - self.waiting.len()) as u64)
    }
}

/// Addresses a difference to the lane or the worker that has its vertex.
#[inline(always)]
fn send(difference: Difference, store: &Store, mail: &mut Mail<Difference>, remote: &mut SendBuffers) {
    let Difference { slot, other, change } = difference;
    let (lane, place) = (store.lane(slot), store.lane(slot).place(slot));
    if place.owner() == store.rank() {
        mail.send(store.layout().lane_of(slot), difference);
    } else {
        let (id, other) = (lane.id(slot), store.lane(other).id(other));
        remote.write_plain(place.owner(), &RemoteDifference { id, other, change });
    }
}

/// The vertices of a lane that may be the sender for some pair, each once.
fn senders(view: View, lane: &Lane, touched: &[Slot], edits: &[TieEdit], crossed: &[Slot]) -> Vec<Slot> {
    if view.is_full_run {
        return touched.iter().copied().filter(|&slot| eligibility(lane, slot) == Presence::Kept).collect();
    }
    // A hub had too many neighbours when the superstep began, so it is either no corner or the sender.
    let may_be_task = |edit: &&TieEdit| {
        let is_reshaped = edit.before == Weights::default() || edit.after == Weights::default();
        is_reshaped && !edit.other_place.is_hub() && view.precedes(edit.slot, edit.other, edit.other_place)
    };
    let mut senders = Vec::from_iter(edits.iter().filter(may_be_task).map(|edit| edit.slot));
    senders.extend(crossed);
    senders.sort_unstable();
    senders.dedup();
    senders
}

fn add(differences: &[Difference], lane: &mut Lane, mut recounts: Option<&mut Vec<Recount>>) -> Result<(), EpochError> {
    for [far, near, now] in staged(differences, 10) {
        far.into_iter().for_each(|difference| lane.fetch_head(difference.slot));
        near.into_iter().for_each(|difference| lane.fetch_ties(difference.slot));
        let Some(&Difference { slot, other, change }) = now else { continue };
        let at = lane.head(slot).is_owned().then(|| lane.find_tie(slot, other)).flatten();
        let at = at.ok_or(EpochError::Inconsistent("a count of common neighbours came for no tie"))?;
        let before = lane.ties(slot).get(at).common();
        // Differences come in any order, so on its way a count may pass 0 or 255.
        let after = before.wrapping_add(change);
        lane.set_common(slot, at, after);
        let lowest = before.min(after);
        match recounts.as_mut().map(|recounts| (recounts.last().copied(), recounts)) {
            Some((Some(last), _)) if last.slot == slot && last.lowest <= lowest => {}
            Some((_, recounts)) => recounts.push(Recount { slot, lowest }),
            None => {}
        }
    }
    Ok(())
}
