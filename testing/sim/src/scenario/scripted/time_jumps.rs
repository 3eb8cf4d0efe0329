//! A log as earlier releases wrote it, with calls that are far ahead of stream time, while workers crash. The oracle holds
//! every export against their rule.

use std::time::Duration;

use fastrand::Rng;
use tidewater_model::{Batch, BulkChunk, Change, Dating, Edge, Record, Sender, Source, Time, TimeBasis};

use super::time::{export, window};
use crate::checks::Verdict;
use crate::cluster::GATEWAYS;
use crate::faults::{Disk, Fault, any};
use crate::load::Load;
use crate::setup::pick;
use crate::stream::Write;
use crate::{client, fields};

const PRESENT: Time = 1_700_000_000;

/// History is replayed, with stray dates, gaps, expiries, imports, changing clocks and an operator's word.
pub(crate) async fn wrong_dates(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    let world = &cluster.world;
    let mut rng = world.rng();
    let window = window(cluster);
    let mut time = PRESENT - 100 * window;
    for number in 0..60 {
        let is_gap = rng.u8(..12) == 0;
        time += rng.u32(..=if is_gap { 3 * window } else { window / 10 });
        let dating = Dating {
            time_max: if rng.u8(..25) == 0 { time + window / 5 } else { PRESENT },
            basis: pick(&mut rng, [TimeBasis::Present, TimeBasis::SurelyReached, TimeBasis::Unproven]),
            sender: match rng.u8(..25) {
                0 => Sender::Operator,
                1 => Sender::Importer,
                _ => Sender::Writer,
            },
        };
        let write = some_write(&mut rng, number, time, window, dating.time_max);
        let write = if cluster.setup.lock().has_fields { fields::add_to(write, &mut rng) } else { write };
        let dating = (rng.u8(..20) > 0).then_some(dating);
        let position = client::write_dated(cluster, &GATEWAYS, &write, dating).await;
        export(cluster, position).await;

        let reader = cluster.reader(GATEWAYS[0]).await;
        let stream_time = reader.latest().expect("it has just answered").value.stream_time;
        time = time.max(stream_time.time);
        world.observer.count("supersteps with waiting calls", u64::from(stream_time.waiting.is_some()));
        if rng.u8(..10) == 0 {
            let crash = Fault::Crash(vec![any(&cluster.workers(), &mut rng)], Disk::Lost);
            crash.during(cluster, world.sleep(Duration::from_secs(3))).await;
        }
    }
    Ok(())
}

/// Calls among a few numbers, of which a few are far ahead of `time`.
fn some_write(rng: &mut Rng, number: u64, time: Time, window: Time, time_max: Time) -> Write {
    let source = Source::new(format!("switch-{number}")).expect("it is a valid name");
    let count = pick(rng, [1, 5, 80]);
    let calls = Vec::from_iter((0..count).map(|_| {
        let lead = if rng.u8(..40) == 0 { rng.u32(..4 * window) } else { 0 };
        let time = (time + lead - rng.u32(..window / 4)).min(time_max);
        Edge { src: rng.u64(..12), dst: rng.u64(..12), weight: rng.u32(1..4), time }
    }));
    if rng.u8(..15) == 0 {
        let (chunk, object) = BulkChunk::pack(source, 0, &calls);
        return Write { record: Record::Bulk(chunk.clone()), object: Some((chunk, object)) };
    }
    let changes = calls.into_iter().map(|call| match rng.u8(..8) {
        0 => Change::Expire { src: call.src, dst: call.dst },
        _ => Change::Insert(call),
    });
    Write { record: Record::Batch(Batch::numbered(source, 0, changes)), object: None }
}
