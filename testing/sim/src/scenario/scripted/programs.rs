//! Scenarios in which a program is at fault.

use tidewater_model::{Batch, Change, Record, Source};

use super::{A_WHILE, warm_up};
use crate::checks::{Verdict, recovery, require};
use crate::client;
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault};
use crate::load::Load;
use crate::narrow::Narrow;
use crate::stream::Write;

/// A value does not fit its column. The cluster halts once and names the program, and goes on when that is taken out.
pub(crate) async fn misfit(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let restart = async || Fault::Crash(cluster.nodes_where(|_| true), Disk::Intact).during(cluster, async {}).await;
    warm_up(load).await?;
    let flag = Batch::numbered(Source::new("analyst").expect("it is a valid name"), 0, [Change::Flag(u64::MAX - 7)]);
    client::write(cluster, &GATEWAYS, &Write { record: Record::Batch(flag), object: None }).await;
    world.sleep(A_WHILE).await;
    cluster.setup.lock().settings.programs.push(Narrow::NAME.into());
    restart().await;
    world.sleep(A_WHILE).await;
    let (halted, words) =
        (cluster.control(), "\"narrow\" is at fault: a value does not fit its 1-byte column \"small\"");
    require!(
        "halts",
        halted.replica(0).halted.as_ref().is_some_and(|halt| halt.reason.contains(words)),
        "{:?}",
        halted.replica(0).halted
    );
    load.during(world.sleep(A_WHILE * 4)).await;
    require!("one epoch", cluster.control().epoch_number() == halted.epoch_number(), "it tries again and again");

    world.observer.take_warnings(words);
    cluster.setup.lock().settings.programs.pop();
    restart().await;
    recovery(load).await
}
