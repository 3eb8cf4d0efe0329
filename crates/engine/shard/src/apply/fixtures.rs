//! Small graphs and the makings of random histories, for examples and for the engine's tests.

use std::ops::Range;

use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_lanes::Store;
use tidewater_model::hash::{mix, mix_all};
use tidewater_model::{CallRecord, Change, Edge, Fields, Inserts, MarkNote, Time, VertexId};
use tidewater_placement::{LoadReport, LocalGraph, MigrationStep, Offer, Policy, Request};
use tidewater_protocol::error::EpochError;

use super::Shard;
use crate::directory::{MarkNotes, address, send_call_record};

/// One call at time 0.
pub fn insert(src: VertexId, dst: VertexId) -> Change {
    Change::Insert(Edge { src, dst, weight: 1, time: 0 })
}

/// A share of a cycle through so many vertices, not yet committed.
pub async fn cycle(peers: &mut Peers, vertices: u64) -> Result<Shard, EpochError> {
    let (mut shard, submitted) = (Shard::empty(peers), if peers.is_leader() { vertices } else { 0 });
    shard.apply_changes(peers, (0..submitted).map(|id| insert(id, (id + 1) % vertices))).await?;
    shard.store_mut().pace_readers(&peers.host().runtime);
    Ok(shard)
}

/// Exchanges the shards' reports, as the end of a superstep does.
pub async fn reports(peers: &mut Peers, shard: &mut Shard) -> Result<Inbox, EpochError> {
    let mut outbox = Outbox::default();
    shard.report(&mut outbox);
    peers.exchange(outbox).await
}

/// Seeded draws.
pub struct Dice(pub u64);

impl Dice {
    /// A number below `count`.
    pub fn below(&mut self, count: u64) -> u64 {
        self.0 += 1;
        mix(self.0) % count
    }

    /// One of some choices.
    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

/// What a leader would send in one wave, with the rows of any chunks.
#[allow(missing_docs)]
pub struct Wave {
    pub times: Range<Time>,
    pub updates: Vec<(Change, Option<Fields>, Option<MarkNote>)>,
    pub rows: Option<Vec<(Edge, Option<Fields>)>>,
}

impl Wave {
    /// As the leader sends it, and as each worker reads its rows.
    pub async fn send(&self, peers: &mut Peers) -> Result<(Inbox, Option<Inserts>), EpochError> {
        let (mut updates, mut records, mut notes) =
            (SendBuffers::default(), SendBuffers::default(), MarkNotes::default());
        let homes = peers.homes();
        for ((change, fields, note), number) in self.updates.iter().zip(0..).filter(|_| peers.is_leader()) {
            let condition = matches!(change, Change::MarkIf { .. }).then_some(number);
            match note {
                Some(note) => notes.address(*change, note, condition, &mut updates, &homes),
                None => address(*change, &mut updates, &homes),
            }
            if let (Change::Insert(call), Some(fields)) = (change, fields) {
                send_call_record(CallRecord::new(*call, *fields), homes.of(call.src), &mut records);
            }
        }
        let mut outbox = Outbox::of(Channel::Updates, updates);
        outbox.post(Channel::CallRecords, records);
        notes.send(&mut outbox);
        let rows =
            self.rows.as_ref().map(|rows| rows.iter().copied().skip(peers.rank()).step_by(peers.size()).collect());
        Ok((peers.exchange(outbox).await?, rows))
    }
}

/// Moves a third of the vertices, by their ids.
pub struct Scatter(pub u64);

impl Policy<Store> for Scatter {
    fn wants_step(&mut self, _: &[LoadReport]) -> bool {
        self.0 += 1;
        self.0.is_multiple_of(2)
    }

    fn offer(&mut self, graph: &Store, step: MigrationStep<'_>) -> Vec<Offer> {
        let offer = |slot| {
            let to = mix_all([self.0, graph.id(slot)]) as usize % (3 * step.loads.len());
            let request = Request { load: 1, score: 1.0 };
            (to < step.loads.len() && to != step.rank).then(|| Offer { to, vertices: vec![slot], request })
        };
        (0..graph.slot_count()).filter(|&slot| graph.owns(slot)).filter_map(offer).collect()
    }

    fn grant(&mut self, requests: &[Request], _: MigrationStep<'_>) -> Vec<bool> {
        vec![true; requests.len()]
    }
}
