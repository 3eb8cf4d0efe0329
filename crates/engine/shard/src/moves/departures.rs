//! Packing the vertices that leave. Each stays as a mirror for as long as it has neighbours here.

use tidewater_exchange::sorting::in_stages;
use tidewater_exchange::{Channel, Outbox, SendBuffers};
use tidewater_lanes::{MigratedVertex, Sign, Slot, Store};

use super::{Whereabouts, fetch_neighbours};
use crate::apply::{EXISTED, Editor, Ledger, Link, MOVING, Shard};

/// What one lane's departures leave behind.
#[derive(Default)]
struct Remains {
    /// For each vertex, how many of `staying` are its neighbours.
    lengths: Vec<usize>,
    staying: Vec<Slot>,
    unlinked: Vec<Link>,
}

impl Shard {
    /// Removes committed vertices whose places are now on other workers, and addresses them to those.
    pub fn send_vertices(&mut self, departing: &[Slot], outbox: &mut Outbox) {
        if departing.is_empty() {
            return;
        }
        let layout = self.store.layout();
        let departing = self.edit_all(|Editor { lane, ledger, .. }| {
            let own = Vec::from_iter(departing.iter().copied().filter(|&slot| layout.lane_of(slot) == lane.number()));
            for &slot in &own {
                let head = lane.head(slot).check();
                let may_leave = head.is_owned() && !head.has(MOVING) && head.place().owner() != ledger.rank;
                assert!(may_leave, "a vertex departs once, when it is to move");
                lane.set_flags(slot, MOVING, MOVING);
            }
            own
        });
        let Self { lanes, store, ledgers, .. } = self;
        let packed = lanes.map(ledgers, |lane, ledger| pack(store, &departing[lane], ledger));
        let (buffers, remains): (Vec<_>, Vec<_>) = packed.into_iter().unzip();
        outbox.post_all(Channel::MigratedEdges, buffers);
        self.edit_all(|editor| {
            let number = editor.lane.number();
            depart(editor, &departing[number], &remains[number]);
        });
    }
}

fn pack(store: &Store, departing: &[Slot], ledger: &mut Ledger) -> (SendBuffers, Remains) {
    let (mut buffers, mut remains) = (SendBuffers::default(), Remains::default());
    for [far, near, now] in in_stages(departing) {
        far.inspect(|&&slot| store.lane(slot).fetch_ties(slot));
        near.inspect(|&&slot| store.lane(slot).fetch_stored(slot));
        near.inspect(|&&slot| fetch_neighbours(store, slot));
        let Some(&slot) = now else { continue };
        let (lane, head, staying_before) = (store.lane(slot), store.head(slot), remains.staying.len());
        lane.check(slot);
        let ties = lane.ties(slot);
        let mut neighbours = Vec::with_capacity(ties.len());
        for tie in ties.iter() {
            let (other, edges) = (store.head(tie.other).check(), lane.edge_pair(slot, tie));
            let whereabouts = Whereabouts::of(other);
            whereabouts.count(Sign::REMOVE, &mut ledger.counts, [head.id(), other.id()], edges);
            match whereabouts {
                Whereabouts::Staying => remains.staying.push(tie.other),
                Whereabouts::Moving => {}
                Whereabouts::Elsewhere => {
                    remains.unlinked.push(Link { mirror: tie.other, owned: slot, is_tied: false })
                }
            }
            neighbours.push((other.vertex_ref(), edges));
        }
        remains.lengths.push(remains.staying.len() - staying_before);
        ledger.count_slot(Sign::REMOVE, lane, slot);
        ledger.counts.count_vertices(Sign::REMOVE, head.has(EXISTED).into());

        let counted = ties.iter().rposition(|tie| tie.common() > 0).map_or(0, |last| last + 1);
        let common = ties.iter().take(counted).map(|tie| tie.common()).collect();
        let activity = lane.stored(slot).to_vec();
        let vertex = MigratedVertex { vertex: head.vertex_ref(), mark: head.mark(), neighbours, common, activity };
        buffers.write(head.place().owner(), &vertex);
    }
    (buffers, remains)
}

fn depart(Editor { lane, ledger, links, .. }: Editor<'_>, departing: &[Slot], remains: &Remains) {
    let mut staying = &remains.staying[..];
    for (&slot, &length) in departing.iter().zip(&remains.lengths) {
        lane.make_mirror(slot);
        lane.set_flags(slot, EXISTED | MOVING, 0);
        lane.set_tied(slot, staying.split_off(..length).expect("each has its own"));
        ledger.maybe_unused.extend((length == 0).then_some(slot));
    }
    remains.unlinked.iter().for_each(|&link| links.send(lane.layout().lane_of(link.mirror), link));
}
