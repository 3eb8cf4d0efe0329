//! Vertices that leave a [`Shard`] for other workers, and that arrive from them.
//!
//! The [`Migrator`](crate::migrate::Migrator) decides who moves, and sees the store through its slots. A vertex that
//! moves keeps its slot on every worker that knew it, so no neighbour's ties change.

mod arrivals;
mod departures;
mod transfer;

use tidewater_exchange::sorting::in_stages;
use tidewater_exchange::{Channel, Inbox};
use tidewater_host::Post;
use tidewater_lanes::{Counts, EdgePair, Entry, Sign, Slot, Store, VertexRef};
use tidewater_model::VertexId;
use tidewater_protocol::error::EpochError;

pub use self::transfer::Cargo;
use super::apply::Shard;

/// Where a moving vertex's neighbour is.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Whereabouts {
    /// It is owned here, before and after.
    Staying,
    /// It leaves or arrives at the same time.
    Moving,
    /// It is only mirrored.
    Elsewhere,
}

impl Whereabouts {
    #[inline]
    fn of(head: &tidewater_lanes::Head) -> Self {
        match (head.is_owned(), head.has(super::apply::MOVING)) {
            (_, true) => Self::Moving,
            (true, false) => Self::Staying,
            (false, false) => Self::Elsewhere,
        }
    }

    /// Counts one tie of a vertex that arrives or leaves.
    #[inline]
    fn count(self, sign: Sign, counts: &mut Counts, [id, other]: [VertexId; 2], edges: EdgePair) {
        counts.count_edges(sign, id, other, edges, self == Self::Elsewhere);
        // A staying neighbour's edge to this vertex is cut exactly when this vertex is away.
        sign.apply(&mut counts.edges_cut, u64::from(self == Self::Staying && edges.received > 0).wrapping_neg());
    }
}

/// Prepares for reading the heads of an owned vertex's neighbours. Of a long list it fetches only the first.
#[inline]
pub(super) fn fetch_neighbours(store: &Store, slot: Slot) {
    let others = store.lane(slot).ties(slot).others();
    others.iter().take(tidewater_lanes::Head::SHORT_MAX).for_each(|&other| store.lane(other).fetch_head(other));
}

impl Shard {
    /// Notes vertices' new places, as a home and as a holder of the vertex or its mirror, and as a home forgets those
    /// that have vanished. Returns the slots of the former here.
    pub fn absorb_places(&mut self, channel: Channel, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        self.directory.absorb(channel, inbox)?;
        if inbox.bytes(channel) == 0 {
            return Ok(Vec::new());
        }
        let (lanes, layout) = (self.lanes.clone(), self.store.layout());
        let mut places = Post::new(&lanes);
        lanes.try_each(places.senders(), |lane, mail| {
            let mut items = inbox.shared_items::<VertexRef>(channel, &lanes, lane);
            items.try_for_each(|item| item.map(|item| mail.send(layout.lane_of_id(item.1.id), item)))
        })?;
        let slots = self.edit(0..lanes.count(), |editor, number| {
            let mut slots = Vec::new();
            for [far, near, now] in in_stages(&Vec::from_iter(places.to(number).copied())) {
                far.inspect(|(_, vertex)| editor.lane.fetch_bucket(vertex.id));
                near.inspect(|(_, vertex)| _ = editor.lane.fetch_guess(vertex.id));
                let Some(&(from, vertex)) = now else { continue };
                let Some(slot) = editor.lane.find(vertex.id) else { continue };
                if editor.lane.head(slot).is_owned() && from != editor.ledger.rank {
                    return Err(EpochError::Inconsistent("a vertex was moved by a worker that does not own it"));
                }
                editor.check_place(vertex)?;
                editor.lane.set_place(slot, vertex.place);
                editor.ledger.record(|entries| entries.push(&Entry::Place(vertex)));
                slots.push(slot);
            }
            Ok(slots)
        })?;
        Ok(slots.concat())
    }
}
