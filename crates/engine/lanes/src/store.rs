//! All the lanes of one worker.

use tidewater_model::{Rank, Time, VertexId, Window};

use crate::{Bytes, Checked, Clock, Head, Lane, Layout, Slot};

/// One worker's vertices, edges and mirrors.
pub struct Store {
    rank: Rank,
    layout: Layout,
    lanes: Vec<Lane>,
    now: Checked<Time>,
}

impl Store {
    /// An empty one, for the worker `rank`.
    pub fn new(rank: Rank, lane_count: usize, window: Option<Window>) -> Self {
        let layout = Layout::new(lane_count);
        let lanes = (0..lane_count).map(|number| Lane::new(number, layout, window)).collect();
        Self { rank, layout, lanes, now: Checked::default() }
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
