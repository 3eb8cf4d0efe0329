//! What a reader cannot do to the workers.

use std::time::Duration;

use futures::future::join_all;
use tidewater_frontend::{ReadError, Wanted};

use super::warm_up;
use crate::checks::{Verdict, progress, require};
use crate::cluster::GATEWAYS;
use crate::faults::{Fault, any};
use crate::greed::pin_impatiently;
use crate::load::Load;
use crate::world::BACKGROUND_JOBS;

/// Far longer than a message takes, and far shorter than a pin takes to lapse.
const A_MOMENT: Duration = Duration::from_secs(1);
/// Several times what the workers would hold.
const ABANDONED_PINS: usize = 1000;
const ABANDONED_SCANS: u64 = 2000;

pub(crate) async fn greedy_reader(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let (greedy, other) = (cluster.reader(GATEWAYS[0]).await, cluster.reader(GATEWAYS[1]).await);

    for _ in 0..ABANDONED_PINS / 10 {
        join_all((0..10).map(|_| pin_impatiently(world, &greedy))).await;
    }
    world.sleep(A_MOMENT).await;
    let pins = join_all((0..200).map(|_| other.pin(Wanted::default()))).await;
    require!("pins released", pins.iter().all(Result::is_ok), "abandoned requests have left their pins behind");
    let pin = pins.into_iter().flatten().next().expect("all were granted");

    world.sleep(A_MOMENT).await;
    let jobs = || world.observer.times(BACKGROUND_JOBS);
    let before = jobs();
    world.within(Duration::from_millis(20), join_all((0..ABANDONED_SCANS).map(|_| pin.digest()))).await;
    world.sleep(10 * A_MOMENT).await;
    let done = (jobs() - before) / pin.layout().epoch.members.len() as u64;
    require!("work dropped", done < ABANDONED_SCANS / 2, "each worker did {done} scans that nobody waited for");

    progress(load, GATEWAYS[0]).await?;
    require!("pins give way", pin.digest().await.is_ok(), "a pin was lost although there was room");
    let worker = any(&cluster.workers(), &mut world.rng());
    Fault::FullMemory(worker).during(cluster, progress(load, GATEWAYS[0])).await?;
    require!("pins give way", pin.digest().await == Err(ReadError::PinLost), "a pin outlived a shortage of memory");
    Ok(())
}
