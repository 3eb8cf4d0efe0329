//! An operator moves the window's end while writers send calls of any date, through gateways that are slow to log them.

use std::time::Duration;

use futures::future::{join, join_all};
use tidewater_model::{Batch, Change, Edge, Record, Source, Time, Until, Window};

use super::time::{export, window};
use crate::checks::{Verdict, require};
use crate::client;
use crate::cluster::{Cluster, GATEWAYS};
use crate::faults::any;
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;

/// Whoever wins the race for an empty cluster, every call that was taken and counts at the window's end is in the graph.
pub(crate) async fn moved_window(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let (length, present) = (window(cluster), world.unix_time().as_secs() as Time);
    let march = present - 10 * length;
    for gateway in GATEWAYS {
        while cluster.reader(gateway).await.present(Duration::from_secs(1)).await.is_none() {}
    }
    let ordering = async {
        for until in [march, march + length / 2] {
            dawdle(cluster).await;
            let reader = cluster.reader(any(&GATEWAYS, &mut world.rng())).await;
            let is_moved = matches!(reader.advance(reader.control(), Until::Date(until)).await, Ok(Ok(())));
            world.observer.count(if is_moved { "moves of the window" } else { "refused moves of the window" }, 1_u64);
        }
    };
    let writers = (0..4).map(async |writer: u64| {
        let mut taken = Vec::new();
        for number in 10 * writer..10 * writer + 6 {
            let mut rng = world.rng();
            let time = pick(&mut rng, [present, march, march + length / 2, march + 2 * length]) - rng.u32(..length / 4);
            let call = Edge { src: number, dst: u64::MAX, weight: 1, time };
            taken.extend(send(cluster, any(&GATEWAYS, &mut rng), call).await);
        }
        taken
    });
    let taken = join(ordering, join_all(writers)).await.1.concat();

    let edges = export(cluster, world.updates.end()).await;
    let until = match cluster.control().window_end().expect("a coordinator has logged it").until {
        Until::Now | Until::NowOnceReplayed => world.unix_time().as_secs() as Time,
        Until::Date(date) => date,
    };
    for call in taken {
        require!("dates", call.time <= until, "{call:?} was taken, and the window ends at {until}");
        let is_kept = edges.iter().any(|edge| edge.src == call.src);
        require!(
            "dates",
            is_kept || !Window::new(length).counts(call.src, call.time, until),
            "{call:?} has gone early"
        );
    }
    Ok(())
}

/// Treats a call as a gateway does, and gives it back if it is taken.
async fn send(cluster: &Cluster, gateway: usize, call: Edge) -> Option<Edge> {
    let reader = cluster.reader(gateway).await;
    dawdle(cluster).await;
    let dates = reader.dates().filter(|dates| dates.bounds.judge(call).is_ok())?;
    dawdle(cluster).await;
    if !reader.commit_to(dates, false).await.is_ok_and(|is_unmoved| is_unmoved) {
        cluster.world.observer.count("calls that a move has overtaken", 1_u64);
        return None;
    }
    dawdle(cluster).await;
    let batch = Batch::numbered(Source::new("switch").expect("it is a valid name"), call.src, [Change::Insert(call)]);
    client::write(cluster, &[gateway], &Write { record: Record::Batch(batch), object: None }).await;
    Some(call)
}

async fn dawdle(cluster: &Cluster) {
    cluster.world.sleep(Duration::from_millis(cluster.world.rng().u64(..500))).await;
}
