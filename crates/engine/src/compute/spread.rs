//! Passing changed values on to those who need them.
//!
//! Nobody keeps a list of who mirrors a vertex: that follows from its ties and its neighbours' places, and so cannot go
//! stale when they change. Only a sweep, which would work it out again in every round,
//! writes it down for the superstep.

use tidewater_graph::{Partition, Slot};
use tidewater_model::{Rank, Weights};
use tidewater_programs::{Hubs, NeighbourChange, Program, Totals};

use super::tally::VoteChanges;
use super::{Incremental, Keyed};
use crate::peers::{Channel, Outbox, SendBuffers};

/// Once one slot in this many has changed, nearly every vertex is due anyway.
pub(super) const SWEEP_SLOTS_PER_CHANGE: usize = 6;

/// A vertex's new value or outcome, and its old one unless it has just been created.
pub(super) struct Changed<T> {
    pub slot: Slot,
    pub old: Option<T>,
    pub new: T,
}

/// Someone who depends on an owned vertex's values.
#[derive(Clone, Copy)]
enum Listener {
    /// A neighbour on this worker, with its calls to and from the vertex.
    Neighbour(Slot, Weights),
    /// Another worker, once, however many neighbours it has.
    Worker(u16),
    /// A tallied hub anywhere, with its calls to and from the vertex.
    Hub(Slot, Weights),
}

/// Every owned vertex's listeners but its neighbours, who in a sweep are due anyway.
pub(super) struct Audiences {
    starts: Vec<u32>,
    listeners: Vec<Listener>,
}

/// What one round sends.
#[derive(Default)]
struct Sending {
    values: SendBuffers,
    votes: VoteChanges,
    totals: Totals,
}

impl<P: Program> Incremental<P> {
    /// Stores a round's changed values, tells their listeners, and marks what is due next.
    pub(super) fn spread(
        &mut self,
        round: usize,
        changed: &[Changed<P::Value>],
        partition: &Partition,
        outbox: &mut Outbox,
    ) {
        let mut sending = Sending::default();
        self.retract(round, partition, &mut sending);
        self.work.is_sweep = changed.len() * SWEEP_SLOTS_PER_CHANGE > partition.counts().vertices as usize;
        if self.work.is_sweep && self.work.audiences.is_none() {
            self.work.audiences = Some(self.find_audiences(partition));
        }

        let (program, values, work) = (&self.program, &mut self.values[round], &mut self.work);
        let assumes_repeats = Self::assumes_repeats(round, partition);
        let mut store = |&Changed { slot, old, new }: &Changed<P::Value>, sending: &mut Sending| {
            sending.count(old.map_or([0; 2], |old| program.totals(old)), program.totals(new));
            std::mem::replace(&mut values[slot as usize], new) != new || !assumes_repeats
        };
        let mut tell = |listener, change: &Changed<P::Value>, is_news: bool, sending: &mut Sending| match listener {
            Listener::Neighbour(neighbour, calls) => match change.old {
                Some(old) => {
                    work.nudges.push((neighbour, NeighbourChange { before: (calls, old), after: (calls, change.new) }))
                }
                None => work.due.insert(neighbour),
            },
            Listener::Worker(rank) if is_news => {
                sending.values.write_plain(rank.into(), &Keyed { id: partition.id(change.slot), data: change.new });
            }
            Listener::Worker(_) => {}
            Listener::Hub(hub, calls) => {
                let vote = |value| program.vote(calls, value);
                sending.votes.replace(hub, change.old.map(vote), Some(vote(change.new)));
            }
        };
        if let Some(Audiences { starts, listeners }) = work.audiences.as_ref().filter(|_| work.is_sweep) {
            for change in changed {
                let (slot, is_news) = (change.slot as usize, store(change, &mut sending));
                for &listener in &listeners[starts[slot] as usize..starts[slot + 1] as usize] {
                    tell(listener, change, is_news, &mut sending);
                }
            }
        } else {
            let slots: Vec<Slot> = changed.iter().map(|change| change.slot).collect();
            let mut last_told = vec![Slot::MAX; self.homes.count()];
            for (slot, change) in partition.prefetching(&slots, |slot| partition.prefetch_place(slot)).zip(changed) {
                let is_news = store(change, &mut sending);
                Self::for_each_listener(slot, partition, &mut last_told, |to| tell(to, change, is_news, &mut sending));
            }
            work.due.extend(slots.iter().copied());
            work.changed.extend(slots);
        }

        outbox.post(Channel::Values(self.number), sending.values);
        outbox.post(Channel::Votes(self.number), sending.votes.combined(partition));
        outbox.add_for(self.number, super::TotalsChange(sending.totals));
    }

    /// In a full run every value is new, yet most are what they were a round before. Everyone assumes so, and only the
    /// others are sent.
    pub(super) fn assumes_repeats(round: usize, partition: &Partition) -> bool {
        round > 0 && partition.changes().is_everything()
    }

    /// `last_told` has, for each worker, the last vertex for which it was visited.
    #[inline]
    fn for_each_listener(slot: Slot, partition: &Partition, last_told: &mut [Slot], mut visit: impl FnMut(Listener)) {
        for (other, calls) in partition.neighbour_slice(slot).iter() {
            let place = partition.place(other);
            let owner: Rank = place.owner();
            if !Self::listens(place) {
                if P::HUBS == Hubs::Tallied {
                    visit(Listener::Hub(other, calls.reversed()));
                }
            } else if owner == partition.rank() {
                visit(Listener::Neighbour(other, calls.reversed()));
            } else if std::mem::replace(&mut last_told[owner], slot) != slot {
                visit(Listener::Worker(owner as u16));
            }
        }
    }

    fn find_audiences(&self, partition: &Partition) -> Audiences {
        let (mut starts, mut listeners, mut last_told) = (Vec::new(), Vec::new(), vec![Slot::MAX; self.homes.count()]);
        for slot in partition.owned() {
            starts.resize(slot as usize + 1, listeners.len() as u32);
            Self::for_each_listener(slot, partition, &mut last_told, |listener| {
                if !matches!(listener, Listener::Neighbour(..)) {
                    listeners.push(listener);
                }
            });
        }
        starts.push(listeners.len() as u32);
        Audiences { starts, listeners }
    }

    /// Takes back what the old values counted for along ties that have changed, and for vertices that are gone.
    fn retract(&self, round: usize, partition: &Partition, sending: &mut Sending) {
        let (changes, values) = (partition.changes(), &self.values[round]);
        for &slot in &self.work.vanished {
            sending.count(self.program.totals(values[slot as usize]), [0; 2]);
        }
        if P::HUBS != Hubs::Tallied {
            return;
        }
        for change in &changes.weights {
            if partition.place(change.other).is_hub() && !changes.created.contains(change.slot) {
                let value = values[change.slot as usize];
                let vote =
                    |calls: Weights| (calls != Weights::default()).then(|| self.program.vote(calls.reversed(), value));
                sending.votes.replace(change.other, vote(change.before), vote(change.after));
            }
        }
    }
}

impl Sending {
    #[inline]
    fn count(&mut self, old: Totals, new: Totals) {
        self.totals = std::array::from_fn(|index| self.totals[index].wrapping_sub(old[index]).wrapping_add(new[index]));
    }
}
