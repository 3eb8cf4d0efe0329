//! Work that is undone, and workers that lose all they have, between the supersteps of a history.

use tidewater_lanes::{Lane, Store};
use tidewater_shard::orphans::Loss;

use super::*;
use crate::refill::refill;

/// A share as a checkpoint has it, in other slots.
fn loaded(store: &Store, lanes: &Lanes) -> Store {
    let mut copy = Store::new(store.rank(), lanes.count(), store.window());
    let slots = Vec::from_iter(store.lanes().iter().flat_map(Lane::slots));
    for head in slots.iter().rev().map(|&slot| store.head(slot)) {
        copy.lane_of_id_mut(head.id()).find_or_insert(head.id(), head.place());
    }
    for &slot in &slots {
        let (from, new) = (store.lane(slot), |slot| copy.find(store.head(slot).id()).unwrap());
        let ties = Vec::from_iter(from.ties(slot).iter().map(|tie| (new(tie.other), from.edge_pair(slot, tie), 0, 0)));
        let (tied, own) = (Vec::from_iter(from.tied(slot).iter().map(|&it| new(it))), new(slot));
        let to = copy.lane_mut(own);
        if from.head(slot).is_owned() {
            to.make_owned(own);
            to.set_ties(own, &ties);
            to.set_mark(own, from.head(slot).mark());
            to.set_stored(own, from.stored(slot));
        } else {
            to.set_tied(own, &tied);
        }
    }
    copy
}

/// Each worker's share at the last superstep, for whoever is to load it.
pub(super) type Saved = parking_lot::Mutex<BTreeMap<usize, Store>>;

/// Settles, goes on for a part of a superstep, and then refills some workers, perhaps twice over. Returns whether only
/// the lost vertices were computed.
pub(super) async fn lose(
    (peers, shard, programs): (&mut Peers, &mut Shard, &mut Programs),
    (catalog, saved): (&Catalog, &Saved),
    history: &History,
    dice: &mut Dice,
) -> Result<bool, EpochError> {
    let start = |peers: &Peers| Ok(Programs::new(catalog, &peers.epoch().settings.programs, peers)?);
    shard.settle();
    programs.settle(peers.memory());
    saved.lock().insert(peers.rank(), loaded(shard.store(), peers.lanes()));
    let before = peers.exchange(reported(shard)).await?.sum::<Checksums>();

    let mut doomed = History { dice: Dice(dice.below(1 << 40)), ..*history };
    if dice.below(2) == 0 {
        let loads = &vec![LoadReport::default(); peers.size()];
        let step = MigrationStep { rank: peers.rank(), loads, load_allowance: 1, effort: 1.0 };
        Migrator::new(Box::new(Scatter(dice.below(99)))).step(peers, shard, programs, step).await?;
    }
    let (wave, reach) = (doomed.wave(false), dice.below(8));
    if reach > 0 {
        let (inbox, rows) = wave.send(peers).await?;
        shard.apply(peers, inbox, rows, wave.times).await?;
    }
    if reach == 7 {
        shard.regard_all_as_created();
    }
    if reach > 1 {
        if shard.is_everything() {
            *programs = start(peers)?;
        }
        programs.run(peers, shard).await?;
    }
    (reach > 3).then(|| shard.commit());

    let (mut survivors, mut is_full_run) = (Vec::from_iter(0..peers.size()), false);
    for _ in 0..dice.pick(&[1, 1, 2]) {
        let lost = dice.below(survivors.len() as u64) as usize;
        survivors.drain(lost..lost + usize::from(survivors.len() > 1 && dice.below(6) > 0));
        // Here even a rank whose share is an orphan has a worker, which is one of the heirs.
        let gone = (0..peers.size()).filter(|rank| !survivors.contains(rank));
        let orphans = gone.filter_map(|rank| Some((rank, dice.pick(&survivors))).filter(|_| dice.below(2) == 0));
        let loss = Loss { before: peers.epoch().clone(), orphans: orphans.collect(), survivors: survivors.clone() };
        let load = |rank: usize, peers: &Peers| loaded(&saved.lock()[&rank], peers.lanes());
        if loss.has_lost(peers.rank()) {
            let is_orphan = loss.orphans.iter().any(|it| it.0 == peers.rank());
            *shard = if is_orphan { Shard::empty(peers) } else { Shard::new(peers, load(peers.rank(), peers)) };
            *programs = Programs::default();
        } else if !shard.undo()? || programs.undo().is_err() {
            *programs = Programs::default();
        }
        let orphans = loss.orphans.iter().filter(|it| it.1 == peers.rank()).map(|it| load(it.0, peers)).collect();
        let done = refill(peers, &loss, (shard, programs), orphans, start, drop).await?;
        assert_eq!([done.checksums.edges(), done.checksums.activities()], [before.edges(), before.activities()]);
        is_full_run = done.is_full_run;
    }
    Ok(!is_full_run)
}

fn reported(shard: &Shard) -> Outbox {
    let mut outbox = Outbox::default();
    shard.report(&mut outbox);
    outbox
}
