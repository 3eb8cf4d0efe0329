use std::sync::Arc;

use tidewater_graph::pieces::PieceVertex;
use tidewater_model::hash::mix_all;
use tidewater_model::{Change, Edge, Superstep, Time};
use tidewater_protocol::homes::{BUCKETS, BucketRun, Holders};
use tidewater_protocol::settings::Settings;

use super::*;
use crate::exchange::in_memory;
use crate::protect::Protector;
use crate::shard::{Checksums, address};

/// Two on each of three machines.
const WORKERS: usize = 6;
const SECONDS_PER_SUPERSTEP: Time = 100;

/// Calls, heavy ones among them, and marks. A window of 700 seconds ends some calls from the eighth superstep on.
async fn apply(peers: &mut Peers, shard: &mut Shard, superstep: Superstep) -> Result<(), EpochError> {
    let time = superstep as Time * SECONDS_PER_SUPERSTEP;
    let mut buffers = SendBuffers::default();
    let count = if superstep == 1 { 600 } else { 60 };
    for number in 0..if peers.is_leader() { count } else { 0 } {
        let [src, distance, weight] = [0, 1, 2].map(|field| mix_all([superstep, number, field]) % 150);
        let change = match number {
            0 => Change::Flag(src),
            1 => Change::Clear(1_000 + src),
            _ => Change::Insert(Edge { src, dst: src + 1 + distance % 9, weight: 1 + weight as u32 % 20, time }),
        };
        address(change, &mut buffers, &peers.homes());
    }
    let inbox = peers.exchange(Outbox::of(Channel::Updates, buffers)).await?;
    shard.apply(peers, inbox, None, time - SECONDS_PER_SUPERSTEP..time).await?;
    // Even without programs, this tells the homes which vertices have vanished.
    crate::rounds::Programs::default().run(peers, shard).await?;
    shard.commit();
    Ok(())
}

/// Every bucket is dealt anew, so entries move between the survivors too.
fn without(epoch: &Epoch, lost: &[Rank]) -> Arc<Epoch> {
    let left = Vec::from_iter(epoch.ranks().filter(|rank| !lost.contains(rank)));
    let mut next = epoch.clone();
    next.members = left.iter().map(|&rank| epoch.member(rank).clone()).collect();
    next.term.vacant = (0..WORKERS).filter(|rank| !left.contains(rank)).collect();
    next.term.number += 1;
    next.term.members_since = next.term.number;
    let holders = |bucket: usize| Holders { home: left[bucket % left.len()], backup: None };
    next.term.buckets = BucketRun::join((0..BUCKETS).map(|bucket| (bucket, holders(bucket)))).try_into().ok();
    Arc::new(next)
}

/// The whole graph after 20 supersteps, after some of which workers are lost.
fn run(settings: &Settings, losses: &[(Superstep, &[Rank])]) -> Result<Vec<PieceVertex>, EpochError> {
    let by_worker = in_memory(WORKERS, settings.clone(), async |mut peers| {
        let mut epoch = Epoch::clone(peers.epoch());
        epoch.members.iter_mut().zip(0..).for_each(|(member, rank)| member.machine = format!("machine-{}", rank / 2));
        peers.begin_term(&Arc::new(epoch));
        let mut shard = Shard::empty(&peers);
        let mut protector = Protector::default();
        for superstep in 1..=20 {
            apply(&mut peers, &mut shard, superstep).await?;
            let mut outbox = Outbox::default();
            shard.report(false, &mut outbox);
            protector.send(&peers, &mut shard, &mut outbox)?;
            let inbox = peers.exchange(outbox).await?;
            inbox.sum::<Checksums>().verify()?;
            protector.receive(&peers, &mut shard, superstep, &inbox)?;
            protector.complete(&peers, superstep)?;
            if let Some((_, lost)) = losses.iter().find(|(after, _)| *after == superstep) {
                if lost.contains(&peers.rank()) {
                    assert!(shard.partition().counts().edges_out > 0, "it has something to lose");
                    return Ok(Default::default());
                }
                let before = Arc::clone(peers.epoch());
                peers.begin_term(&without(&before, lost));
                shard.adopt(&mut peers, &before, protector.pieces_at(superstep).unwrap()).await?;
            }
        }
        let partition = shard.partition();
        let owned = Vec::from_iter(partition.owned().map(|slot| PieceVertex::of(partition, slot)));
        let places = partition.index().slots_from(0).map(|slot| (partition.id(slot), partition.place(slot).owner()));
        Ok((owned, Vec::from_iter(places)))
    })?;
    let (owned, places): (Vec<_>, Vec<_>) = by_worker.into_iter().unzip();
    let owned = Vec::from_iter(owned.concat().into_iter().sorted_by_key(|vertex| vertex.id));
    assert_eq!(places.concat().into_iter().sorted().dedup().count(), owned.len(), "every mirror knows its owner");
    Ok(owned)
}

#[test]
fn the_graph_is_that_of_an_unharmed_run_after_workers_and_machines_are_lost() {
    let scenes: [&[(Superstep, &[Rank])]; 5] = [
        &[(20, &[3])],
        &[(1, &[5])],
        &[(15, &[2, 3])],
        &[(14, &[4, 5]), (16, &[1]), (17, &[2])],
        &[(16, &[1]), (17, &[2]), (18, &[3]), (19, &[4]), (20, &[5])],
    ];
    for window in [None, Some(700)] {
        let settings = Settings { window, ..Settings::default() };
        let unharmed = run(&settings, &[]).unwrap();
        assert!(unharmed.len() > 150);
        for losses in scenes {
            assert!(run(&settings, losses).unwrap() == unharmed, "{losses:?}");
        }
    }
}

#[test]
fn nothing_is_adopted_if_a_holder_is_lost_too_or_the_copy_is_unfinished() {
    let assert_refused = |settings: &Settings, lost: &[Rank]| {
        let error = run(settings, &[(1, lost)]).unwrap_err();
        assert!(error.to_string().contains("a piece of a lost partition is missing"), "{error}");
    };
    let mut settings = Settings::default();
    assert_refused(&settings, &[3, 4]);
    settings.limits.instalment_bytes_max = 500;
    assert_refused(&settings, &[3]);
}
