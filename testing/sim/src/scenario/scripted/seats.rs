//! Scenarios on the real log, in which seats forget what was acknowledged and shown a moment ago. The store is out
//! meanwhile, so only the seats' own rules can save it.

use futures::TryFutureExt;
use tidewater_frontend::Wanted;

use super::anchors::crash_all;
use super::logs::{refuses_everything, refuses_writes};
use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, Violation, progress, recovery, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::Fault;
use crate::load::Load;
use crate::seat_faults::HARMED_SEATS;
use crate::world::{Files, SEATS};

/// Who had a write, and who did not.
struct Holders {
    /// The three seats that acknowledged it.
    knowing: Vec<usize>,
    ignorant: Vec<usize>,
    /// Every seat's files from before it.
    earlier: Vec<Files>,
}

/// A write is acknowledged and shown by a bare majority of the seats. Then every machine's power is cut.
async fn write_and_cut_power(load: &Load) -> Result<Holders, Violation> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let earlier = Vec::from_iter((0..SEATS).map(|seat| world.seats.get(seat).disk.lock().files.clone()));
    let mut knowing = Vec::from_iter(0..SEATS);
    world.rng().shuffle(&mut knowing);
    let ignorant = knowing.split_off(3);
    ignorant.iter().for_each(|&seat| world.seats.crash(seat));
    let showing = async {
        progress(load, GATEWAYS[0]).await?;
        crash_all(cluster);
        for seat in 0..SEATS {
            world.seats.crash(seat);
            world.seats.get(seat).disk.lock().cut_power(&mut world.rng());
        }
        world.sleep(A_WHILE).await;
        Ok(Holders { knowing, ignorant, earlier })
    };
    Fault::DeadStore.during(cluster, showing).await
}

async fn begin(load: &Load) -> Verdict {
    load.stream.lock().has_imports = false;
    warm_up(load).await?;
    load.cluster.world.observer.count(HARMED_SEATS, 1_u64);
    recovery(load).await
}

fn boot(load: &Load, seats: impl IntoIterator<Item = usize>) {
    let cluster = &load.cluster;
    seats.into_iter().for_each(|seat| cluster.world.seats.boot(&cluster.world, seat));
    cluster.nodes_where(|_| true).into_iter().for_each(|node| cluster.boot(node));
}

fn replace_disk(cluster: &Cluster, seat: usize, files: Files) {
    cluster.world.seats.get(seat).disk.lock().replace(files);
}

/// One holder returns with an old disk or an empty one. It must make no majority with the two that missed the write.
pub(crate) async fn forgetful_seat(load: &Load, is_emptied: bool) -> Verdict {
    let Holders { knowing, ignorant, earlier } = write_and_cut_power(load).await?;
    replace_disk(&load.cluster, knowing[0], if is_emptied { Files::new() } else { earlier[knowing[0]].clone() });
    boot(load, ignorant.into_iter().chain([knowing[0]]));
    refuses_everything(load).await?;
    // Four of five are enough, of which none is known to be blank.
    boot(load, knowing[1..if is_emptied { 3 } else { 2 }].to_vec());
    progress(load, GATEWAYS[0]).await?;
    boot(load, 0..SEATS);
    recovery(load).await
}

/// Two holders return with old disks, so that four seats lack the write. The third is up, and that is enough.
pub(crate) async fn two_old_seats(load: &Load) -> Verdict {
    let Holders { knowing, earlier, .. } = write_and_cut_power(load).await?;
    knowing[..2].iter().for_each(|&seat| replace_disk(&load.cluster, seat, earlier[seat].clone()));
    boot(load, 0..SEATS);
    recovery(load).await
}

/// Most disks are lost. Nothing is acknowledged or shown until an operator vouches for what is left, which has the write.
pub(crate) async fn emptied_seats(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let Holders { knowing, ignorant, .. } = write_and_cut_power(load).await?;
    [knowing[0], knowing[1], ignorant[0]].into_iter().for_each(|seat| replace_disk(cluster, seat, Files::new()));
    boot(load, 0..SEATS);
    refuses_everything(load).await?;
    for (_, voter) in (0..SEATS).flat_map(|seat| world.seats.get(seat).running) {
        require!("progress", voter.vouch().is_ok(), "a seat cannot be vouched for");
    }
    recovery(load).await
}

/// While most seats are away, no write is taken and nothing new is shown. The return of any is enough.
pub(crate) async fn no_quorum(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    begin(load).await?;
    let mut away = Vec::from_iter(0..SEATS);
    world.rng().shuffle(&mut away);
    away.truncate(3);
    away.iter().for_each(|&seat| world.seats.crash(seat));
    world.sleep(A_WHILE / 5).await;
    let wanted = Wanted { min_cutoff: world.updates.end() + 1, wait: A_WHILE, ..Wanted::default() };
    let reading = |()| async move { Ok(client::read(cluster, GATEWAYS[0], Question::Summary, wanted).await) };
    let shown = refuses_writes(load, &GATEWAYS).and_then(reading).await?.map(|answer| answer.stamp);
    require!("refuses", shown.is_err(), "{shown:?} was shown");
    boot(load, [away[0]]);
    progress(load, GATEWAYS[0]).await?;
    boot(load, away);
    recovery(load).await
}
