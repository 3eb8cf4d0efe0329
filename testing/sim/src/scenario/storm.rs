//! Several faults that overlap, under load; an operator changes the replicas meanwhile, and terms move buckets; then everything
//! heals, and the cluster must recover by itself.

use std::pin::pin;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::future::{join, join_all, pending, select};
use tidewater_model::{Attributed, Record, SourceChange};

use super::scripted::healing::aftershock;
use crate::amender::keep_amending;
use crate::checks::{PATIENCE, Verdict, Violation, present, recoverable, recovery, require};
use crate::cluster::GATEWAYS;
use crate::faults::{Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::{client, greed, operator, seat_faults, spans};

const GAPS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(8));
/// From far below the failure timeout to beyond all the others.
const LENGTHS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(25));
const AIM_LIMIT: Duration = Duration::from_secs(4);

pub(super) async fn run(load: &Load) -> Verdict {
    let mut rng = harm(load).await?;
    recover(load).await?;
    if rng.u8(..8) == 0 { aftershock(load).await } else { Ok(()) }
}

/// The storm itself. Returns its generator, for what is drawn after it.
pub(super) async fn harm(load: &Load) -> Result<Rng, Violation> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    // Faults in one series follow each other closely enough to hit the recovery from the last; series overlap.
    let series = async |length: usize| {
        let mut rng = world.rng();
        for _ in 0..length {
            world.sleep_between(GAPS.0, GAPS.1).await;
            // Supersteps take a small share of the time, so a fault that did not wait for one would seldom hit one.
            let most = 1 << rng.u32(..9);
            if rng.u8(..3) == 0 && world.within(AIM_LIMIT, cluster.next_epoch()).await.is_some() {
                world.observer.count("faults aimed at a recovery", 1_u64);
            }
            world.within(AIM_LIMIT, world.activity(rng.usize(..=most))).await;
            Fault::draw(cluster, &mut rng).during(cluster, world.sleep_between(LENGTHS.0, LENGTHS.1)).await;
        }
    };
    let mut rng = world.rng();
    let faults = join_all((0..rng.usize(1..=3)).map(|_| series(rng.usize(2..=5))));
    let meddling = async {
        let mut rng = world.rng();
        let is_replicated = cluster.setup.lock().is_replicated;
        for _ in 0..if is_replicated { rng.usize(..=3) } else { 0 } {
            world.sleep_between(GAPS.0, GAPS.1).await;
            operator::meddle(cluster, &mut rng, LENGTHS.1).await;
        }
    };
    let faults = seat_faults::during(world, Box::pin(join(faults, meddling)));
    let is_greedy = rng.u8(..4) == 0;
    let greed = async { if is_greedy { greed::keep_reading(cluster).await } else { pending().await } };
    let is_amended = rng.u8(..3) == 0;
    let amending = async { if is_amended { keep_amending(cluster).await } else { pending().await } };
    let faults = async { drop(select(pin!(faults), pin!(join(greed, amending))).await) }.map(Ok);
    load.during(select(pin!(faults), pin!(keep_one_clock_wrong(load)))).await.factor_first().0?;
    Ok(rng)
}

pub(super) async fn recover(load: &Load) -> Verdict {
    require!("progress", load.cluster.world.within(PATIENCE, end_imports(load)).await.is_some(), "no write is taken");
    recovery(load).await
}

/// The writers declare imports, which the leader previews and waits for.
pub(super) async fn with_imports(load: &Load) -> Verdict {
    load.stream.lock().declares_imports = true;
    run(load).await
}

/// Files take spans too.
pub(super) async fn with_spans(load: &Load) -> Verdict {
    with_imports(load).await?;
    spans::judge_outcomes(&load.cluster)
}

/// The writes that check a recovery would trickle into an open import, which may rightly hold results back for minutes.
async fn end_imports(load: &Load) {
    load.stream.lock().declares_imports = false;
    for (logged, began) in load.cluster.world.updates.records().into_iter().zip(1..) {
        if let Ok(Record::Source(SourceChange::BeginImport(_))) =
            Attributed::decode(&logged.payload).map(|it| it.record)
        {
            let record = Record::Source(SourceChange::EndImport { began });
            client::write(&load.cluster, &GATEWAYS, &Write { record, object: None }).await;
        }
    }
}

/// One node's clock jumps about throughout, and no gateway is ever misled. The storm's end leaves it as it then is.
async fn keep_one_clock_wrong(load: &Load) -> Verdict {
    let (cluster, world, mut rng) = (&load.cluster, &load.cluster.world, load.cluster.world.rng());
    let node = any(&cluster.nodes_where(|_| true), &mut rng);
    loop {
        let seconds = pick(&mut rng, [0, 10, 3500, 1 << 25]) * pick(&mut rng, [1, -1]);
        let watching = async {
            for _ in 0..rng.usize(1..40) {
                world.sleep(Duration::from_millis(500)).await;
                present(cluster)?;
            }
            Ok(())
        };
        Fault::WrongClock(node, seconds).during(cluster, watching).await?;
        recoverable(cluster)?;
    }
}
