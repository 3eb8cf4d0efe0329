//! A reader that holds pins, asks for more than it waits for, and gives up at any moment.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use futures::future::{join_all, select};
use futures::{FutureExt, TryStreamExt};
use tidewater_frontend::{Frontend, Pin, Reader, Wanted};

use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::any;
use crate::world::World;

const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_secs(2));
const PATIENCES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(200));
const PINS_HELD: usize = 6;

/// It reads through whichever gateways are up. Its answers are not judged, but everyone else's are.
pub(crate) async fn keep_reading(cluster: &Cluster) -> Infallible {
    let (world, mut rng, mut held) = (&cluster.world, cluster.world.rng(), VecDeque::<Pin>::new());
    loop {
        world.sleep_between(PAUSES.0, PAUSES.1).await;
        let Some(Frontend { reader, .. }) = cluster.node(any(&GATEWAYS, &mut rng)).frontend else { continue };
        let pins = join_all((0..rng.usize(1..8)).map(|_| pin_impatiently(world, &reader))).await;
        held.extend(pins.into_iter().flatten());
        held.drain(..held.len().saturating_sub(PINS_HELD));
        let exports = held.iter().map(|pin| impatiently(world, pin.edges().try_concat()));
        world
            .observer
            .count("exports abandoned", join_all(exports).await.iter().filter(|it| it.is_none()).count() as u64);
    }
}

pub(crate) async fn pin_impatiently(world: &World, reader: &Reader) -> Option<Pin> {
    let pin = impatiently(world, reader.pin(Wanted::default())).await;
    world.observer.count("requests for pins abandoned", pin.is_none());
    pin?.ok()
}

/// Gives up after a while, or between two frames of a superstep.
async fn impatiently<T>(world: &World, asking: impl Future<Output = T> + Send) -> Option<T> {
    let (moment, time) = (world.activity(world.rng().usize(..12)), world.sleep_between(PATIENCES.0, PATIENCES.1));
    let giving_up = select(moment.boxed(), time.boxed()).map(|_| None);
    select(asking.map(Some).boxed(), giving_up).await.factor_first().0
}
