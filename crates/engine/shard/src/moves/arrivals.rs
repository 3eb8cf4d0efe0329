//! Taking in the vertices that arrive.
//!
//! A vertex names its neighbours by their ids, and those have their slots in every lane. So the lane that has decoded it
//! asks the others for those, and then hands it to its own.

use itertools::izip;
use tidewater_exchange::sorting::in_stages;
use tidewater_exchange::{Channel, Inbox};
use tidewater_host::{LANES_MAX, Mail, Post};
use tidewater_lanes::{Entry, Layout, MigratedVertex, Sign, Slot, StoredActivity, VertexRef};
use tidewater_model::Edited;
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;

use super::Whereabouts;
use crate::apply::{EXISTED, Editor, Link, MOVING, Shard};
use crate::limits::shard::STEPS_BETWEEN_CHECKS;

/// A vertex for its own lane, with each of its neighbours as this worker knows it.
type Arrival = (MigratedVertex, Vec<(Slot, Whereabouts)>);

impl Shard {
    /// Takes in the vertices that have been sent here, and returns their slots.
    pub fn receive_vertices(&mut self, inbox: &Inbox) -> Result<Vec<Slot>, EpochError> {
        if inbox.bytes(Channel::MigratedEdges) == 0 {
            return Ok(Vec::new());
        }
        let (lanes, memory, layout) = (self.lanes.clone(), self.memory.clone(), self.store.layout());
        let (mut arriving, mut named) = (Post::new(&lanes), Post::new(&lanes));
        let decoded = lanes.map(arriving.senders().zip(named.senders()), |lane, (arriving, named)| {
            let items = inbox.shared_items::<MigratedVertex>(Channel::MigratedEdges, &lanes, lane);
            let vertices = items.map(|item| Ok(item?.1)).collect::<Result<Vec<_>, EpochError>>()?;
            for MigratedVertex { vertex, neighbours, .. } in &vertices {
                arriving.send(layout.lane_of_id(vertex.id), *vertex);
                neighbours.iter().for_each(|&(other, _)| named.send(layout.lane_of_id(other.id), other));
            }
            Ok(vertices)
        });
        let decoded = decoded.into_iter().collect::<Result<Vec<_>, EpochError>>()?;
        memory.check()?;

        let mut answers = Post::new(&lanes);
        let slots = self.edit(answers.senders(), |editor, answers| admit(editor, &arriving, &named, answers))?;
        drop((arriving, named));
        let mut arrivals = Post::new(&lanes);
        lanes.each(izip!(decoded, arrivals.senders()), |lane, (vertices, mail)| {
            hand_on(vertices, (lane, layout), &answers, mail);
        });
        drop(answers);
        self.edit(arrivals.receivers(), |editor, arrivals| {
            let slots = &slots[editor.lane.number()];
            settle(editor, slots.iter().copied().zip(arrivals), &memory)
        })?;
        Ok(slots.concat())
    }
}

/// Gives slots to the vertices that arrive in this lane, and returns them. Then answers for the neighbours.
fn admit(
    mut editor: Editor<'_>,
    arriving: &Post<VertexRef>,
    named: &Post<VertexRef>,
    answers: &mut Mail<(Slot, Whereabouts)>,
) -> Result<Vec<Slot>, EpochError> {
    let (number, mut slots) = (editor.lane.number(), Vec::new());
    let neighbours =
        named.batches(number).enumerate().flat_map(|(from, all)| all.iter().map(move |&it| (Some(from), it)));
    let vertices = Vec::from_iter(arriving.to(number).map(|&vertex| (None, vertex)).chain(neighbours));
    for [far, near, now] in in_stages(&vertices) {
        far.inspect(|(_, vertex)| editor.lane.fetch_bucket(vertex.id));
        near.inspect(|(_, vertex)| _ = editor.lane.fetch_guess(vertex.id));
        let Some(&(asker, vertex)) = now else { continue };
        let (slot, _) = editor.admit_as_mirror(vertex)?;
        if let Some(asker) = asker {
            answers.send(asker, (slot, Whereabouts::of(editor.lane.head(slot))));
        } else if editor.lane.head(slot).is_owned() || vertex.place.owner() != editor.ledger.rank {
            return Err(EpochError::Inconsistent("a vertex was sent twice"));
        } else {
            editor.lane.make_owned(slot);
            editor.lane.set_flags(slot, MOVING, MOVING);
            slots.push(slot);
        }
    }
    Ok(slots)
}

/// Each lane has answered in the order in which it was asked.
fn hand_on(
    vertices: Vec<MigratedVertex>,
    (number, layout): (usize, Layout),
    answers: &Post<(Slot, Whereabouts)>,
    mail: &mut Mail<Arrival>,
) {
    let mut read = [0; LANES_MAX];
    for vertex in vertices {
        let answer = |(other, _): &(VertexRef, _)| {
            let lane = layout.lane_of_id(other.id);
            read[lane] += 1;
            answers.between(lane, number)[read[lane] - 1]
        };
        let neighbours = vertex.neighbours.iter().map(answer).collect();
        mail.send(layout.lane_of_id(vertex.vertex.id), (vertex, neighbours));
    }
}

fn settle(
    Editor { lane, ledger, links, .. }: Editor<'_>,
    arrivals: impl Iterator<Item = (Slot, Arrival)>,
    memory: &MemoryGuard,
) -> Result<(), EpochError> {
    let mut ties = Vec::new();
    for (step, (slot, (migrated, others))) in arrivals.enumerate() {
        let MigratedVertex { vertex, mark, neighbours, common, activity } = migrated;
        let common = common.into_iter().chain(std::iter::repeat(0));
        ties.clear();
        for ((neighbour, edges), (other, whereabouts), common) in izip!(neighbours, others, common) {
            whereabouts.count(Sign::ADD, &mut ledger.counts, [vertex.id, neighbour.id], edges);
            if whereabouts == Whereabouts::Elsewhere {
                links.send(lane.layout().lane_of(other), Link { mirror: other, owned: slot, is_tied: true });
            }
            ledger.record(|entries| entries.push_edge_pair(vertex, neighbour, edges));
            ties.push((other, edges, common, 0));
        }
        lane.set_ties(slot, &ties);
        if mark.is_some() {
            lane.set_mark(slot, mark);
            ledger.record(|entries| entries.push(&Entry::Mark(vertex, mark)));
        }
        if (1..=StoredActivity::BYTES_MAX).contains(&activity.len()) {
            lane.set_stored(slot, &activity);
            ledger.record(|entries| entries.push_activity(vertex, &[], &Edited::whole(&activity)));
        }
        let exists = lane.exists(slot);
        lane.set_flags(slot, EXISTED | MOVING, if exists { EXISTED } else { 0 });
        ledger.count_slot(Sign::ADD, lane, slot);
        ledger.counts.count_vertices(Sign::ADD, exists.into());
        if step % STEPS_BETWEEN_CHECKS == STEPS_BETWEEN_CHECKS - 1 {
            memory.check()?;
        }
    }
    Ok(())
}
