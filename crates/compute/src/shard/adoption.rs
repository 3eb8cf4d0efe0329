//! Taking in the partitions of lost workers from their pieces. It is a migration whose sender is a copy.

use itertools::Itertools;
use tidewater_graph::pieces::{ChunkHeader, PieceVertex};
use tidewater_graph::{MigratedVertex, Place, Slot, VertexRef};
use tidewater_model::hash::Map;
use tidewater_model::{Rank, VertexId};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::error::EpochError;

use super::{Checksums, PREFETCH_VERTICES, Shard};
use crate::exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use crate::protect::ForeignPiece;
use crate::repair::Adoption;

impl Shard {
    /// Adopts the vertices of the workers of `before` whose ranks are vacant in the term that `peers` have just begun,
    /// in four exchanges. It includes [`Shard::hand_over`].
    ///
    /// Every worker calls this with its shard, and all the pieces that it holds, as of one superstep. If a piece is
    /// missing they all fail, and only a new epoch can go on.
    pub(crate) async fn adopt(
        &mut self,
        peers: &mut Peers,
        before: &Epoch,
        pieces: impl Iterator<Item = ForeignPiece>,
    ) -> Result<Adoption, EpochError> {
        let lost = Vec::from_iter(before.ranks().filter(|&rank| !peers.epoch().has_rank(rank)));
        let mut outbox = Outbox::default();
        let mut vertices = Vec::new();
        for ForeignPiece { owner, header, piece } in pieces.filter(|foreign| lost.contains(&foreign.owner)) {
            self.memory.ensure_room_to_adopt((piece.folded.bytes() + piece.tail_bytes()) as u64)?;
            vertices.append(&mut piece.fold()?.vertices()?);
            outbox.broadcast(Channel::Tails, &(owner, header));
        }
        self.hand_over(peers, &mut outbox);
        self.tell_homes(peers, before, &vertices, &mut outbox);
        let inbox = peers.exchange(outbox).await?;
        ensure_all_pieces(&lost, &inbox)?;
        self.take_over(&inbox)?;
        // An entry that another home has just handed over may name a lost owner, so these come last.
        self.directory.absorb(Channel::Moves, &inbox)?;

        let places = self.find_neighbours(peers, &vertices).await?;
        let mut announcements = SendBuffers::default();
        let adopted = self.take_in(vertices, &places, &mut announcements)?;
        let mut outbox = Outbox::of(Channel::Moves, announcements);
        outbox.add(Checksums::of(&self.partition, &self.directory));
        let inbox = peers.exchange(outbox).await?;
        let checksums = inbox.sum::<Checksums>();
        checksums.verify()?;
        Ok(Adoption { adopted, checksums, moved_mirrors: self.absorb_places(Channel::Moves, &inbox)? })
    }

    /// Tells the homes what is being adopted here, and refills the directories that were lost.
    fn tell_homes(&self, peers: &Peers, before: &Epoch, vertices: &[PieceVertex], outbox: &mut Outbox) {
        let homes = peers.homes();
        let mut adopted = SendBuffers::default();
        vertices.iter().for_each(|vertex| adopted.write(homes.of(vertex.id), &owned_by(peers.rank(), vertex)));
        outbox.post(Channel::Moves, adopted);

        let old_homes = before.homes();
        let mut homeless = SendBuffers::default();
        for slot in self.partition.owned() {
            let id = self.partition.id(slot);
            if !peers.epoch().has_rank(old_homes.of(id)) {
                homeless.write(homes.of(id), &self.partition.vertex_ref(slot));
            }
        }
        outbox.post(Channel::Places, homeless);
    }

    /// Asks the homes where these vertices' neighbours are, which also settles the edges between lost workers.
    async fn find_neighbours(
        &mut self,
        peers: &mut Peers,
        vertices: &[PieceVertex],
    ) -> Result<Map<VertexId, Option<Place>>, EpochError> {
        let homes = peers.homes();
        let known = vertices.iter().map(|vertex| (vertex.id, Some(owned_by(peers.rank(), vertex).place)));
        let mut places = Map::from_iter(known);
        let mut questions = SendBuffers::default();
        for &(id, _) in vertices.iter().flat_map(|vertex| &vertex.neighbours) {
            places.entry(id).or_insert_with(|| {
                questions.write(homes.of(id), &id);
                None
            });
        }
        let inbox = peers.exchange(Outbox::of(Channel::Places, questions)).await?;

        let mut answers = SendBuffers::default();
        for batch in inbox.batches::<VertexId>(Channel::Places) {
            let (asker, ids) = batch?;
            self.directory.prefetch(ids.iter().copied());
            ids.into_iter().for_each(|id| answers.write(asker, &(id, self.directory.find(id))));
        }
        for item in peers.exchange(Outbox::of(Channel::Places, answers)).await?.items(Channel::Places) {
            let (_, (id, place)) = item?;
            places.insert(id, place);
        }
        Ok(places)
    }

    /// Adds the vertices to the partition, and tells their neighbours' owners.
    fn take_in(
        &mut self,
        vertices: Vec<PieceVertex>,
        places: &Map<VertexId, Option<Place>>,
        announcements: &mut SendBuffers,
    ) -> Result<Vec<Slot>, EpochError> {
        let rank = self.partition.rank();
        let mut adopted = Vec::with_capacity(vertices.len());
        for batch in &vertices.into_iter().chunks(PREFETCH_VERTICES) {
            let batch: Option<Vec<MigratedVertex>> = batch.map(|vertex| with_places(rank, vertex, places)).collect();
            let batch = batch.ok_or(EpochError::Inconsistent("a piece has an edge to a vertex that nobody owns"))?;
            self.partition.prefetch_for_arrival(&batch);
            for migrated in &batch {
                let owners = migrated.neighbours.iter().map(|(other, _)| other.place.owner());
                for owner in owners.filter(|&owner| owner != rank).sorted_unstable().dedup() {
                    announcements.write(owner, &migrated.vertex);
                }
                adopted.push(
                    self.partition.arrive(migrated).ok_or(EpochError::Inconsistent("a vertex was adopted twice"))?,
                );
            }
        }
        Ok(adopted)
    }
}

fn owned_by(rank: Rank, vertex: &PieceVertex) -> VertexRef {
    VertexRef { id: vertex.id, place: Place::new(rank, vertex.is_hub) }
}

fn with_places(rank: Rank, vertex: PieceVertex, places: &Map<VertexId, Option<Place>>) -> Option<MigratedVertex> {
    let neighbours = vertex.neighbours.iter().map(|&(id, edges)| Some((VertexRef { id, place: places[&id]? }, edges)));
    Some(MigratedVertex {
        vertex: owned_by(rank, &vertex),
        mark: vertex.mark,
        neighbours: neighbours.collect::<Option<_>>()?,
        common: Vec::new(),
        activity: vertex.activity,
    })
}

fn ensure_all_pieces(lost: &[Rank], inbox: &Inbox) -> Result<(), EpochError> {
    let found: Vec<(Rank, (Rank, ChunkHeader))> = inbox.items(Channel::Tails).try_collect()?;
    let is_whole = |rank: &Rank| {
        let headers =
            Vec::from_iter(found.iter().filter(|(_, (owner, _))| owner == rank).map(|(_, (_, header))| header));
        !headers.is_empty()
            && headers.iter().all(|header| header.is_complete && usize::from(header.count) == headers.len())
            && headers.iter().map(|header| header.number).all_unique()
    };
    lost.iter().all(is_whole).then_some(()).ok_or(EpochError::CannotRepair("a piece of a lost partition is missing"))
}

#[cfg(test)]
mod tests;
