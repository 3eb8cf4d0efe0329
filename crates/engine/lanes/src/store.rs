//! All the lanes of one worker.

use tidewater_model::{Rank, Time, VertexId, Weights, Window};

use crate::snapshot::Snapshots;
use crate::{Bytes, Checked, Clock, Head, Lane, Layout, Slot};

/// One worker's vertices, edges and mirrors.
pub struct Store {
    rank: Rank,
    layout: Layout,
    lanes: Vec<Lane>,
    now: Checked<Time>,
    pub(crate) snapshots: Snapshots,
}

impl Drop for Store {
    fn drop(&mut self) {
        self.snapshots.leave(std::mem::take(&mut self.lanes));
    }
}

impl Store {
    /// An empty one, for the worker `rank`.
    pub fn new(rank: Rank, lane_count: usize, window: Option<Window>) -> Self {
        let layout = Layout::new(lane_count);
        let lanes = (0..lane_count).map(|number| Lane::new(number, layout, window)).collect();
        Self { rank, layout, lanes, now: Checked::default(), snapshots: Snapshots::default() }
    }

    /// The worker that this belongs to.
    #[inline]
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Gives it to the worker of another rank. The places are for the caller to set.
    pub fn set_rank(&mut self, rank: Rank) {
        self.rank = rank;
    }

    /// How ids and slots are shared out.
    #[inline(always)]
    pub fn layout(&self) -> Layout {
        self.layout
    }

    /// The window, if there is one.
    #[inline]
    pub fn window(&self) -> Option<Window> {
        self.lanes[0].window()
    }

    /// Stream time, which gives ticks their meaning.
    #[inline]
    pub fn now(&self) -> Time {
        self.now.get()
    }

    /// Notes that stream time has moved. It ends no calls.
    pub fn set_now(&mut self, now: Time) {
        self.now = Checked::new(now);
    }

    /// The window and stream time together.
    #[inline]
    pub fn clock(&self) -> Clock {
        Clock { window: self.window(), now: self.now() }
    }

    /// The lanes, in order.
    #[inline(always)]
    pub fn lanes(&self) -> &[Lane] {
        &self.lanes
    }

    /// The same, for a phase in which each writes its own.
    #[inline(always)]
    pub fn lanes_mut(&mut self) -> &mut [Lane] {
        &mut self.lanes
    }

    /// The lane of a slot.
    #[inline(always)]
    pub fn lane(&self, slot: Slot) -> &Lane {
        &self.lanes[self.layout.lane_of(slot)]
    }

    /// The same, to be changed.
    #[inline(always)]
    pub fn lane_mut(&mut self, slot: Slot) -> &mut Lane {
        &mut self.lanes[self.layout.lane_of(slot)]
    }

    /// The lane that has a vertex, or would.
    #[inline(always)]
    pub fn lane_of_id(&self, id: VertexId) -> &Lane {
        &self.lanes[self.layout.lane_of_id(id)]
    }

    /// The same, to be changed.
    #[inline(always)]
    pub fn lane_of_id_mut(&mut self, id: VertexId) -> &mut Lane {
        &mut self.lanes[self.layout.lane_of_id(id)]
    }

    /// The slot of a vertex, owned or mirrored.
    #[inline]
    pub fn find(&self, id: VertexId) -> Option<Slot> {
        self.lane_of_id(id).find(id)
    }

    /// The head of a slot that has been in use.
    #[inline(always)]
    pub fn head(&self, slot: Slot) -> &Head {
        self.lane(slot).head(slot)
    }

    /// The head of any number, if that is a slot in use.
    #[inline]
    pub fn used_head(&self, slot: Slot) -> Option<&Head> {
        self.lanes.get(self.layout.lane_of(slot))?.heads().get(self.layout.local(slot)).filter(|head| head.is_used())
    }

    /// Whether a number is the slot of a vertex whose edges are here.
    #[inline]
    pub fn owns(&self, slot: Slot) -> bool {
        self.used_head(slot).is_some_and(Head::is_owned)
    }

    /// The neighbours that an owned vertex has called.
    pub fn callees(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        self.neighbours(slot).filter(|(_, weights)| weights.made > 0).map(|(callee, _)| callee)
    }

    /// Every owned vertex that is adjacent to this one, whether this one is owned or mirrored.
    pub fn owned_neighbours(&self, slot: Slot) -> impl Iterator<Item = Slot> {
        let lane = self.lane(slot);
        let owned = lane.ties(slot).others().iter().filter(|&&other| self.head(other).is_owned());
        lane.tied(slot).iter().chain(owned).copied()
    }

    /// The owned vertices, lane by lane.
    pub fn owned(&self) -> impl Iterator<Item = Slot> {
        self.lanes.iter().flat_map(Lane::owned)
    }

    /// Prepares for anything to do with a slot. Any number may be given.
    #[inline(always)]
    pub fn fetch_head(&self, slot: Slot) {
        self.lanes.get(self.layout.lane_of(slot)).inspect(|lane| lane.fetch_head(slot));
    }

    /// An owned vertex's neighbours with their weights, without the ties that are gone. They are not checked.
    #[inline(always)]
    pub fn neighbours(&self, slot: Slot) -> impl Iterator<Item = (Slot, Weights)> + Clone {
        let lane = self.lane(slot);
        lane.ties(slot).iter().filter(|tie| !tie.is_gone()).map(move |tie| (tie.other, lane.weights(slot, tie)))
    }

    /// The weights between an owned vertex and any other.
    #[inline]
    pub fn weights(&self, slot: Slot, other: Slot) -> Weights {
        let lane = self.lane(slot);
        lane.find_tie(slot, other).map(|at| lane.weights(slot, lane.ties(slot).get(at))).unwrap_or_default()
    }

    /// 1 plus the edges at an owned vertex, in and out.
    #[inline]
    pub fn load(&self, slot: Slot) -> u64 {
        let degrees = self.lane(slot).degrees(slot);
        1 + u64::from(degrees.incoming) + u64::from(degrees.outgoing)
    }

    /// Goes through some slots, having fetched the ties of each some way ahead. `also` is called with each vertex and
    /// each of its neighbours a little before they are reached, to fetch whatever else will be needed of them.
    #[inline]
    pub fn prefetching(&self, slots: &[Slot], also: impl Fn(Slot)) -> impl Iterator<Item = Slot> {
        const STRIDE: usize = 8;
        // The last step asks for a line for each neighbour, so it needs less of a start.
        const LEAD: usize = 2 * STRIDE + 3;
        let fetch = move |front: usize| {
            let behind = |strides: usize| slots.get(front.wrapping_sub(strides * STRIDE)).into_iter().copied();
            let used = |strides| behind(strides).filter(|&slot| self.used_head(slot).is_some());
            behind(0).for_each(|slot| self.fetch_head(slot));
            used(1).for_each(|slot| self.lane(slot).fetch_ties(slot));
            used(2).for_each(|slot| {
                also(slot);
                self.lane(slot).ties(slot).others().iter().take(Head::SHORT_MAX).for_each(|&other| also(other));
            });
        };
        (0..LEAD).for_each(&fetch);
        slots.iter().zip(LEAD..).map(move |(&slot, front)| {
            fetch(front);
            slot
        })
    }

    /// A number above every slot. Not all below it are in use, or even slots.
    pub fn slot_count(&self) -> Slot {
        self.layout.slot(0, self.lanes.iter().map(|lane| lane.heads().len()).max().unwrap_or(0))
    }

    /// How many vertices and mirrors there are.
    pub fn used_count(&self) -> usize {
        self.lanes.iter().map(Lane::used_count).sum()
    }

    /// The memory of all lanes.
    pub fn bytes(&self) -> Bytes {
        self.lanes.iter().map(Lane::bytes).sum()
    }
}
