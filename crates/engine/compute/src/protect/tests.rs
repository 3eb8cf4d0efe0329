use std::time::Duration;

use tidewater_graph::pieces::{PIECES_MAX, PieceVertex};
use tidewater_model::{Change, Edge};
use tidewater_protocol::epoch::Epoch;
use tidewater_protocol::settings::Settings;

use super::*;
use crate::exchange::in_memory;

type Vertices = Vec<(Superstep, Rank, PieceVertex)>;

struct Worker {
    peers: Peers,
    shard: Shard,
    protector: Protector,
}

impl Worker {
    fn new(peers: Peers) -> Self {
        Self { shard: Shard::empty(&peers), protector: Protector::default(), peers }
    }

    /// Adds a few edges and removes another, but does not complete the superstep.
    async fn superstep(&mut self, number: Superstep) -> Result<Protection, EpochError> {
        let Self { peers, shard, protector } = self;
        let src = peers.rank() as u64;
        let insert = Change::Insert(Edge { src, dst: 10 + number % 7, weight: 1, time: 0 });
        shard.apply_changes(peers, [insert, Change::Expire { src, dst: 10 + (number + 2) % 7 }]).await?;
        shard.commit();
        let mut outbox = Outbox::default();
        protector.send(peers, shard, &mut outbox)?;
        let inbox = peers.exchange(outbox).await?;
        protector.receive(peers, shard, number, &inbox)?;
        Ok(inbox.sum())
    }

    fn owned(&self, superstep: Superstep) -> Vertices {
        let partition = self.shard.partition();
        partition.owned().map(|slot| (superstep, partition.rank(), PieceVertex::of(partition, slot))).collect()
    }

    fn held(&self, superstep: Superstep) -> Vertices {
        let mut held = Vec::new();
        for ForeignPiece { owner, piece, .. } in self.protector.pieces_at(superstep).unwrap() {
            held.extend(piece.fold().unwrap().vertices().unwrap().into_iter().map(|vertex| (superstep, owner, vertex)));
        }
        held
    }
}

fn assert_all_held(by_worker: Vec<(Vertices, Vertices)>) {
    let (owned, held): (Vec<_>, Vec<_>) = by_worker.into_iter().unzip();
    let [owned, held] = [owned.concat(), held.concat()].map(|mut vertices| {
        vertices.sort_by_key(|(superstep, owner, vertex)| (*superstep, *owner, vertex.id));
        vertices
    });
    assert!(!owned.is_empty());
    assert_eq!(owned, held);
}

#[test]
fn a_piece_is_given_as_of_any_superstep_from_the_last_complete_one_and_its_tail_stays_short() {
    let mut settings = Settings::default();
    settings.limits.instalment_bytes_max = 1_000;
    let by_worker = in_memory(3, settings, async |peers| {
        let mut worker = Worker::new(peers);
        let mut owned = Vec::new();
        let mut held = Vec::new();
        for number in 1..=200 {
            assert_eq!(worker.superstep(number).await?.protected(), 3);
            owned.extend(worker.owned(number));
            held.push(worker.held(number));
            if number > 2 {
                worker.protector.complete(&worker.peers, number - 2)?;
                worker.peers.host().runtime.sleep(Duration::from_millis(1)).await;
                assert!(worker.protector.pieces_at(number - 3).is_none());
                (number - 2..=number).for_each(|earlier| assert_eq!(worker.held(earlier), held[earlier as usize - 1]));
            }
        }
        assert!(worker.protector.held_bytes() < 200, "{} bytes", worker.protector.held_bytes());
        Ok((owned, held.concat()))
    });
    assert_all_held(by_worker.unwrap());
}

#[test]
fn all_pieces_go_while_any_worker_is_short_of_memory_and_then_come_back() {
    let by_worker = in_memory(3, Settings::default(), async |peers| {
        let mut worker = Worker::new(peers);
        worker.superstep(1).await?;
        if worker.peers.is_leader() {
            worker.peers = worker.peers.with_memory_limit(Some(1 << 20));
        }
        assert!(!worker.superstep(2).await?.is_pending());
        assert_eq!((worker.superstep(3).await?.protected(), worker.held(3)), (0, Vec::new()));
        worker.peers = worker.peers.with_memory_limit(None);
        assert!(worker.superstep(4).await?.is_pending());
        assert_eq!(worker.superstep(5).await?.protected(), 3);
        Ok((worker.owned(5), worker.held(5)))
    });
    assert_all_held(by_worker.unwrap());
}

#[test]
fn holders_are_on_other_machines_and_share_the_work() {
    let mut epoch =
        Epoch::clone(&in_memory(1, Settings::default(), async |peers| Ok(peers.epoch().clone())).unwrap()[0]);
    assert_eq!(epoch.piece_holders(0), [0; 0]);
    let first = epoch.members[0].clone();
    epoch.members = vec![first.clone(); 2];
    assert_eq!(epoch.piece_holders(0), [1]);

    epoch.members = (0..600).map(|rank| Member { machine: (rank / 15).to_string(), ..first.clone() }).collect();
    let mut held = [0; 600];
    for owner in epoch.ranks() {
        let holders = epoch.piece_holders(owner);
        assert!(holders.len() == PIECES_MAX && holders.iter().all(|holder| holder / 15 != owner / 15));
        holders.into_iter().for_each(|holder| held[holder] += 1);
    }
    assert!(held.iter().all(|count| (PIECES_MAX / 2..PIECES_MAX * 3 / 2).contains(count)), "{held:?}");
}

/// With nothing resident, their buffers alone take two thirds of this limit.
#[test]
fn pieces_are_kept_with_over_half_of_the_limit_in_use() {
    let protected = in_memory(3, Settings::default(), async |peers| {
        let mut worker = Worker::new(peers.with_memory_limit(Some(3 << 20)));
        Ok(worker.superstep(1).await?.protected())
    });
    assert_eq!(protected.unwrap(), [3; 3]);
}

#[test]
fn pieces_that_one_worker_drops_for_a_full_run_are_made_again() {
    let by_worker = in_memory(3, Settings::default(), async |peers| {
        let mut worker = Worker::new(peers);
        worker.superstep(1).await?;
        let limit = worker.peers.is_leader().then_some(1);
        worker.peers = worker.peers.with_memory_limit(limit);
        worker.protector.make_way_for_full_run(&worker.peers, &mut worker.shard);
        assert_eq!(worker.held(1).is_empty(), limit.is_some());
        worker.peers = worker.peers.with_memory_limit(None);
        assert!(worker.superstep(2).await?.is_pending() && worker.superstep(3).await?.is_pending());
        assert_eq!(worker.superstep(4).await?.protected(), 3);
        Ok((worker.owned(4), worker.held(4)))
    });
    assert_all_held(by_worker.unwrap());
}
