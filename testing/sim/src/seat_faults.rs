//! What can be done to the voters of the real log. One fault follows another, so at most one disk is bad at a time.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use futures::future::{Either, select};
use futures::{FutureExt, future};
use tidewater_host::LogName;

use crate::setup::pick;
use crate::world::{Condition, Effect, Files, SEATS, Seats, World};

pub(crate) const HARMED_SEATS: &str = "faults in the log's voters";
pub(crate) const FULL_SEATS: &str = "fault: voters' disks full";
pub(crate) const DAMAGED_SEATS: &str = "fault: a voter's disk damaged";
const GAPS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(4));
const LENGTHS: (Duration, Duration) = (Duration::from_millis(10), Duration::from_secs(8));
const AIM_LIMIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Harm {
    Kill,
    PowerCut,
    Freeze,
    Isolate,
    /// They hear nothing, and are heard.
    Deafen,
    FullDisk,
    EmptyDisk,
    OldDisk,
    DamagedDisk,
}

/// Harms the voters, if there are any, for as long as `meanwhile` runs, and then until the last fault has healed.
pub(crate) async fn during<T>(world: &Arc<World>, meanwhile: impl Future<Output = T>) -> T {
    if !world.seats.are_in_use() {
        return meanwhile.await;
    }
    let (mut meanwhile, mut rng) = (pin!(meanwhile), world.rng());
    let mut earlier = vec![Files::new(); SEATS];
    loop {
        let fault = pin!(inject(world, &mut rng, &mut earlier));
        if let Either::Left((output, fault)) = select(meanwhile.as_mut(), fault).await {
            fault.await;
            return output;
        }
    }
}

/// `earlier` has a copy of each disk, from some time ago.
async fn inject(world: &Arc<World>, rng: &mut Rng, earlier: &mut [Files]) {
    use Harm::*;
    let (seats, copied) = (&world.seats, rng.usize(..SEATS));
    earlier[copied] = seats.get(copied).disk.lock().files.clone();
    world.sleep_between(GAPS.0, GAPS.1).await;
    world.within(AIM_LIMIT, world.activity(rng.usize(..30))).await;
    let for_sound_disks = [Kill, PowerCut, PowerCut, Freeze, Isolate, Deafen, FullDisk];
    let harm = match are_all_sure(seats) && rng.u8(..3) == 0 {
        true => pick(rng, [EmptyDisk, OldDisk, OldDisk, DamagedDisk]),
        false => pick(rng, for_sound_disks),
    };
    let victims = victims(seats, harm, rng);
    tracing::info!("FAULT  {harm:?} of seats {victims:?}");
    world.observer.count(HARMED_SEATS, 1_u64);
    world.observer.count(harm.kind(), 1_u64);
    let lasting = world.sleep_between(LENGTHS.0, LENGTHS.1);
    match harm {
        Kill | PowerCut | EmptyDisk | OldDisk | DamagedDisk => {
            for &seat in &victims {
                seats.crash(seat);
                spoil(world, seat, harm, &earlier[seat], rng);
            }
            // The harder case is that the others cannot vouch for their own disks either.
            let cuts_all = harm.spoils_disk() && rng.u8(..3) == 0;
            for seat in (0..SEATS).filter(|_| cuts_all) {
                seats.crash(seat);
                spoil(world, seat, PowerCut, &earlier[seat], rng);
            }
            lasting.await;
            let returning =
                (0..SEATS).map(|seat| world.sleep_between(LENGTHS.0, GAPS.1).map(move |()| seats.boot(world, seat)));
            future::join_all(returning).await;
        }
        Freeze => {
            let running = victims.iter().flat_map(|&seat| seats.get(seat).running);
            let _frozen = Vec::from_iter(running.map(|(process, _)| process.freeze(true)));
            lasting.await;
        }
        Isolate | Deafen => {
            let side =
                victims.iter().map(|&seat| Seats::party(seat)).reduce(|all, one| all | one).expect("there is one");
            let effect = pick(rng, [Effect::Hold, Effect::Lose(100), Effect::Lose(30)]);
            let ways = [(!side, side), (side, !side)].into_iter().take(if matches!(harm, Deafen) { 1 } else { 2 });
            let imposed =
                Vec::from_iter(ways.map(|(from, to)| world.link_faults.impose(Condition { from, to, effect })));
            lasting.await;
            imposed.into_iter().for_each(|number| world.link_faults.lift(number));
        }
        FullDisk => {
            victims.iter().for_each(|&seat| seats.get(seat).disk.lock().is_full = true);
            lasting.await;
            victims.iter().for_each(|&seat| seats.get(seat).disk.lock().is_full = false);
        }
    }
    tracing::info!("HEALED {harm:?} of seats {victims:?}");
}

/// Mostly a leader and at most one other, which writes must survive. Sometimes all.
fn victims(seats: &Seats, harm: Harm, rng: &mut Rng) -> Vec<usize> {
    let log = pick(rng, LogName::BOTH);
    let leads = |seat: &usize| seats.get(*seat).running.is_some_and(|(_, voter)| voter.status(log).is_in_office);
    let first = (0..SEATS).find(leads).filter(|_| rng.bool()).unwrap_or_else(|| rng.usize(..SEATS));
    match rng.u8(..6) {
        _ if harm.spoils_disk() => vec![first],
        0 if matches!(harm, Harm::Kill | Harm::PowerCut) => (0..SEATS).collect(),
        0..3 => vec![first, (first + rng.usize(1..SEATS)) % SEATS],
        _ => vec![first],
    }
}

/// Whether the last bad disk has been mended. A damaged segment is found only by reading it, which may take any time.
fn are_all_sure(seats: &Seats) -> bool {
    let is_sure = |seat, log| {
        let status = seats.get(seat).running.map(|(_, voter)| voter.status(log));
        status.is_some_and(|it| it.standing.is_sure() && it.problem.is_none())
    };
    (0..SEATS).all(|seat| LogName::BOTH.into_iter().all(|log| is_sure(seat, log)))
}

fn spoil(world: &World, seat: usize, harm: Harm, earlier: &Files, rng: &mut Rng) {
    let disk = world.seats.get(seat).disk;
    let mut disk = disk.lock();
    if matches!(harm, Harm::PowerCut) || (harm.spoils_disk() && rng.bool()) {
        world.observer.count("files of voters that lost what was not synced", disk.cut_power(rng));
    }
    match harm {
        Harm::EmptyDisk => disk.replace(Files::new()),
        Harm::OldDisk => disk.replace(earlier.clone()),
        Harm::DamagedDisk => {
            let file = rng.choice(Vec::from_iter(disk.files.values_mut().filter(|file| !file.is_empty())));
            file.into_iter()
                .for_each(|file| *rng.choice(file.iter_mut()).expect("it is not empty") ^= 1 << rng.u8(..8));
        }
        _ => {}
    }
}

impl Harm {
    fn spoils_disk(self) -> bool {
        matches!(self, Self::EmptyDisk | Self::OldDisk | Self::DamagedDisk)
    }

    fn kind(self) -> &'static str {
        match self {
            Self::Kill => "fault: voters killed",
            Self::PowerCut => "fault: voters' power cut",
            Self::Freeze => "fault: voters frozen",
            Self::Isolate | Self::Deafen => "fault: voters cut off",
            Self::FullDisk => FULL_SEATS,
            Self::EmptyDisk => "fault: a voter's disk lost",
            Self::OldDisk => "fault: a voter's disk stale",
            Self::DamagedDisk => DAMAGED_SEATS,
        }
    }
}
