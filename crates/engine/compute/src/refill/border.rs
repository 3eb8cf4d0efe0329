//! Which vertices have been refilled, and where they meet the others.

use itertools::Itertools;
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::{Lanes, Post};
use tidewater_lanes::{Lane, Place, Slot, Store};
use tidewater_model::Rank;
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;
use tidewater_shard::apply::{REFILLED, Shard};
use tidewater_shard::directory::{Checksums, PackedPlace};
use tidewater_shard::orphans::Loss;

use crate::rounds::phases::{CheckedHeads, deliver, known_slots, mail_of};
use crate::rounds::wire::Keyed;

/// The refilled vertices that one worker knows. They and their mirrors have the flag [`REFILLED`] while this lasts. Each
/// list has an item for each lane.
pub(crate) struct Refilled<'a> {
    pub loss: &'a Loss,
    /// The homes of the stable superstep.
    pub old_homes: Homes,
    /// Those that are owned here. Some may be only remembered.
    pub vertices: Vec<Vec<Slot>>,
    pub mirrors: Vec<Vec<Slot>>,
    /// Each other vertex that is owned here, with each of its neighbours that has been refilled.
    pub border: Vec<Vec<(Slot, Slot)>>,
    /// The same vertices, each once with each other worker that has such a neighbour.
    pub readers: Vec<Vec<(Slot, Rank)>>,
}

impl<'a> Refilled<'a> {
    /// Tells their homes and mirrors of the `vertices` that have been refilled here, and refills the lost homes'
    /// directories. Returns the whole graph's checksums too.
    ///
    /// No checksum has a mirror's place, so each side of the border checks those of the other.
    pub(super) async fn mark(
        peers: &mut Peers,
        shard: &mut Shard,
        loss: &'a Loss,
        vertices: &[Slot],
    ) -> Result<(Self, Checksums), EpochError> {
        let (lanes, layout, homes) = (peers.lanes().clone(), shard.store().layout(), peers.homes());
        let vertices = lanes.map(shard.store_mut().lanes_mut(), |number, lane| {
            let own = Vec::from_iter(vertices.iter().copied().filter(|&slot| layout.lane_of(slot) == number).sorted());
            own.iter().for_each(|&slot| lane.set_flags(slot, REFILLED, REFILLED));
            own
        });
        let (store, old_homes, mut outbox) = (shard.store(), loss.before.homes(), Outbox::default());
        let mut pairs = Post::new(&lanes);
        let told = lanes.map(store.lanes().iter().zip(pairs.senders()), |number, (lane, mail)| {
            let mut to_homes = SendBuffers::default();
            for head in lane.owned().map(|slot| lane.head(slot).check()) {
                if head.has(REFILLED) || loss.has_lost(old_homes.of(head.id())) {
                    to_homes.write(homes.of(head.id()), &head.vertex_ref());
                }
            }
            let is_border = |other: Slot, slot: Slot| mail.send(layout.lane_of(other), (other, slot));
            (to_homes, tell_mirrors(store, &vertices[number], is_border))
        });
        for (to_homes, to_mirrors) in told {
            outbox.post(Channel::Places, to_homes);
            outbox.post(Channel::Border, to_mirrors);
        }
        let inbox = store.serving(peers.exchange_in_bulk(outbox)).await?;
        shard.absorb_entries(&inbox)?;
        let mirrors = check_places(shard.store(), peers, &inbox)?;
        drop(inbox);

        lanes.each(shard.store_mut().lanes_mut().iter_mut().zip(&mirrors), |_, (lane, mirrors)| {
            mirrors.iter().for_each(|&mirror| lane.set_flags(mirror, REFILLED, REFILLED));
        });
        let store = shard.store();
        lanes.each(store.lanes().iter().zip(pairs.appenders()), |number, (lane, mail)| {
            for &mirror in &mirrors[number] {
                lane.check(mirror);
                let others = lane.tied(mirror).iter().filter(|&&slot| !store.head(slot).has(REFILLED));
                others.for_each(|&slot| mail.send(layout.lane_of(slot), (slot, mirror)));
            }
        });
        let found = lanes.map(store.lanes(), |number, lane| {
            let (border, mut places) = (mail_of(&pairs, number).into_owned(), SendBuffers::default());
            let readers = border.iter().map(|&(slot, other)| (slot, store.lane(other).place(other).owner()));
            let readers = Vec::from_iter(readers.filter(|it| it.1 != store.rank()).sorted_unstable().dedup());
            readers.iter().for_each(|&(slot, rank)| places.write_plain(rank, &place_of(lane, slot)));
            (border, readers, places)
        });
        let (border, readers, places): (_, _, Vec<_>) = found.into_iter().multiunzip();
        let mut outbox = Outbox::default();
        outbox.post_all(Channel::Border, places);
        shard.report(&mut outbox);
        let inbox = store.serving(peers.exchange_in_bulk(outbox)).await?;
        let checksums = inbox.sum::<Checksums>();
        checksums.verify()?;
        check_places(store, peers, &inbox)?;
        Ok((Self { loss, old_homes, vertices, mirrors, border, readers }, checksums))
    }

    /// Takes the flags away.
    pub(super) fn unmark(self, shard: &mut Shard, lanes: &Lanes) {
        lanes.each(shard.store_mut().lanes_mut(), |number, lane| {
            self.vertices[number]
                .iter()
                .chain(&self.mirrors[number])
                .for_each(|&slot| lane.set_flags(slot, REFILLED, 0));
        });
    }
}

fn place_of(lane: &Lane, slot: Slot) -> Keyed<PackedPlace> {
    Keyed { id: lane.id(slot), data: lane.place(slot).into() }
}

/// Addresses refilled vertices' places to the workers that mirror them. `at_border` is given each neighbour here that
/// has not been refilled, and then the vertex.
fn tell_mirrors(store: &Store, vertices: &[Slot], mut at_border: impl FnMut(Slot, Slot)) -> SendBuffers {
    let (mut buffers, mut audience) = (SendBuffers::default(), Vec::new());
    for slot in store.prefetching(vertices, |slot| store.fetch_head(slot)) {
        let lane = store.lane(slot);
        for &other in lane.ties(slot).others() {
            let head = store.head(other).check();
            if !head.is_owned() {
                audience.push(head.place().owner());
            } else if !head.has(REFILLED) {
                at_border(other, slot);
            }
        }
        audience.sort_unstable();
        audience.drain(..).dedup().for_each(|rank| buffers.write_plain(rank, &place_of(lane, slot)));
    }
    buffers
}

/// The mirrors whose owners have sent their places, by lane. They must have those already.
fn check_places(store: &Store, peers: &Peers, inbox: &Inbox) -> Result<Vec<Vec<Slot>>, EpochError> {
    let layout = store.layout();
    let places = deliver(inbox, Channel::Border, peers.lanes(), |it: &Keyed<PackedPlace>| layout.lane_of_id(it.id))?;
    let by_lane = peers.lanes().map(store.lanes(), |number, lane| {
        let places = mail_of(&places, number);
        let slots = known_slots(lane, &places, |it| it.id)?;
        for [far, now] in staged(&Vec::from_iter(slots.iter().zip(&*places)), 8) {
            far.inspect(|&&(&slot, _)| lane.fetch_head(slot));
            if now.is_some_and(|&(&slot, it)| lane.head(slot).is_owned() || lane.place(slot) != Place::from(it.data)) {
                return Err(EpochError::Inconsistent("a refilled share has another place for some vertex"));
            }
        }
        Ok(slots)
    });
    by_lane.into_iter().collect()
}
