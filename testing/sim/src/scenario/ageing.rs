//! A year of stream time, in which nothing may grow; and then one busy day, whose memory must be given back.
//!
//! Every month brings the same traffic, among subscribers who are slowly replaced, so any growth is due to age.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use fastrand::Rng;
use tidewater_frontend::Wanted;
use tidewater_model::{Batch, Change, Edge, Record, Source, SourceChange, Time, Update, VertexId};
use tidewater_protocol::settings::{Limits, Settings};
use tidewater_protocol::store::checkpoint_keys::FOLDER;

use crate::Report;
use crate::checks::{PATIENCE, Verdict, Violation, consistent, judge, litter, require};
use crate::client::{self, Question};
use crate::cluster::{COORDINATORS, Cluster, GATEWAYS};
use crate::faults::{Disk, Fault};
use crate::history::Seen;
use crate::setup::Setup;
use crate::stream::{Shape, Write};
use crate::world::{Bucket, World};

const DAY: Time = 86_400;
const MONTH_DAYS: u32 = 31;
const MONTHS: u32 = 12;
/// From the second month to the last.
const MONTHS_BETWEEN_FLOORS: u32 = MONTHS - 2;
const BATCHES_PER_DAY: u32 = 6;
const BATCH_CALLS: usize = 30;
/// The virtual time between batches. A month then has about twenty garbage collections.
const PAUSE: Duration = Duration::from_millis(500);
const SOURCES: usize = 6;
const SUBSCRIBERS: u64 = 400;
/// How many subscribers leave each day, and how many join.
const TURNOVER: u64 = 8;
/// On the day after the year, the graph grows to many times its size.
const BUSY_DAY: u32 = MONTHS * MONTH_DAYS;
const BUSY_DAY_CALLS: u64 = 2000;
/// Of the memory which that took, this much may stay once its calls have gone: a few bitmaps and lists of pages.
const KEPT_PERCENT_MAX: u64 = 3;
/// A new epoch starts every worker from nothing, which would hide a leak. So the year's last epoch lasts eight months.
const MONTHS_WITH_RECOVERIES: Range<u32> = 2..4;
/// Nodes remember their last few epochs, so the second month must have had as many before it.
const FIRST_DAYS_WITH_RECOVERIES: u32 = 16;
const QUARANTINE_MAX: Duration = Duration::from_secs(3600);
/// Enough batches for every kept checkpoint to be replaced, and both logs to be trimmed, several times over.
const QUIET_BATCHES: usize = 120;

/// The test of age.
#[derive(Clone, Copy, Debug)]
pub struct Ageing {
    /// Whether sources close the gaps that their dead letters leave, as the feed does. If not, ids must grow.
    pub closes_gaps: bool,
    /// Whether workers may keep the room that they once needed. Their least memory is then judged after the busy day.
    pub keeps_room: bool,
    /// How many bytes are still allocated of those that were allocated while [`is_in_node`](crate::is_in_node).
    pub node_bytes: fn() -> u64,
}

/// Each thing that could grow, its size, and by how many percent a month's mean may differ by chance. No two months are
/// scheduled or placed alike, and that is about twice the most that they have been seen to differ, either way.
type Sizes = [(&'static str, u64, u64); 7];
/// Which of them is the nodes' memory.
const MEMORY: usize = 1;
const STORE_BYTES: usize = 2;
const CONTROL_RECORDS: usize = 6;
/// By how much each one's [`floor`] may differ by chance, in its own unit. The counts of objects and of updates have no
/// steady floor, since they depend on where a collection falls between two checkpoints, so only their means are judged.
const FLOOR_NOISE: [Option<u64>; 7] = [Some(0), Some(12 << 10), Some(64), None, Some(100), None, Some(0)];

impl Ageing {
    /// Runs the year of one seed. If `is_traced`, it prints each month's sizes among the nodes' lines.
    pub fn run(self, seed: u64, is_traced: bool) -> Report {
        let world = World::new(seed, is_traced);
        // Each lane has fixed buffers, so months can be compared only if restarts do not change how many there are.
        world.keeps_lanes.store(true, Ordering::Relaxed);
        Report::of(&world, live_a_year(&world, self))
    }
}

async fn live_a_year(world: &Arc<World>, ageing: Ageing) -> Verdict {
    let cluster = Cluster::start(world, setup());
    let (mut traffic, mut months) = (Traffic::new(world.rng(), ageing.closes_gaps), Vec::new());
    let mut floors = Vec::new();
    for month in 0..MONTHS {
        let sizes = mean(&live_a_month(&cluster, ageing, &mut traffic, month).await?);
        tracing::info!("month {}: {sizes:?}", month + 1);
        months.push(sizes);
        // Only here: a graph that is emptied in between might take a leak with it.
        if month == 1 || month == MONTHS - 1 {
            floors.push(floor(&cluster, ageing, &mut traffic, month).await?);
        }
    }
    world.observer.count("epochs", cluster.control().epoch_number());
    tracing::info!("the floors of the second month and the last: {floors:?}");
    for index in (0..FLOOR_NOISE.len()).filter(|&index| index != MEMORY) {
        is_no_higher(index, floors[0], floors[1])?;
    }
    let last_month = months[months.len() - 1];
    for ((what, second, noise), (_, last, _)) in months[1].into_iter().zip(last_month) {
        require!("ages well", last * 100 <= second * (100 + noise), "{what} grew from {second} to {last}");
    }

    let samples = live_a_month(&cluster, ageing, &mut traffic, MONTHS).await?;
    let [usual, after] = [last_month, mean(&samples[samples.len() / 2..])].map(|sizes| sizes[MEMORY].1);
    let peak = samples.iter().map(|sizes| sizes[MEMORY].1).max().unwrap_or(0);
    tracing::info!("the month of the busy day: memory went from {usual} to {peak} to {after}");
    if ageing.keeps_room {
        stays_level(&cluster, ageing, &mut traffic).await?;
    } else {
        let is_given_back = after <= usual + (peak - usual) * KEPT_PERCENT_MAX / 100;
        require!("gives back", is_given_back, "memory went from {usual} to {peak}, and back only to {after}");
        is_no_higher(MEMORY, floors[0], floors[1])?;
    }
    come_to_rest(&cluster).await
}

/// The busy day has taken more room than any other will need. So what grows in as many months again is a leak.
async fn stays_level(cluster: &Arc<Cluster>, ageing: Ageing, traffic: &mut Traffic) -> Verdict {
    let (first, last_month) = (floor(cluster, ageing, traffic, MONTHS).await?, MONTHS + MONTHS_BETWEEN_FLOORS);
    for month in MONTHS + 1..=last_month {
        let sizes = mean(&live_a_month(cluster, ageing, traffic, month).await?);
        tracing::info!("month {}: {sizes:?}", month + 1);
    }
    is_no_higher(MEMORY, first, floor(cluster, ageing, traffic, last_month).await?)
}

/// Compares one size in two [floors](floor).
fn is_no_higher(index: usize, earlier: Sizes, later: Sizes) -> Verdict {
    let ((what, earlier, _), (_, later, _)) = (earlier[index], later[index]);
    let is_no_larger = FLOOR_NOISE[index].is_none_or(|noise| later <= earlier + noise);
    require!("ages well", is_no_larger, "{what} grew from {earlier} to {later}, with an empty window");
    Ok(())
}

/// The counts of objects and of updates vary too much for a small leak to show. At rest both can be judged exactly: the
/// store has nothing needless, and the update log nothing that is older than every kept checkpoint.
async fn come_to_rest(cluster: &Cluster) -> Verdict {
    let world = &cluster.world;
    let needless = || {
        let oldest = cluster.control().checkpoints().map(|kept| kept.cutoff).min().unwrap_or(0);
        let trimmed = world.updates.last_trim().0;
        litter(cluster)
            .or_else(|| (trimmed < oldest).then(|| format!("the updates from {trimmed} to {oldest} are left")))
    };
    let deadline = world.now() + PATIENCE;
    while let Some(left) = needless() {
        require!("collected", world.now() < deadline, "{left}");
        world.sleep(PAUSE).await;
    }
    Ok(())
}

async fn live_a_month(
    cluster: &Arc<Cluster>,
    ageing: Ageing,
    traffic: &mut Traffic,
    month: u32,
) -> Result<Vec<Sizes>, Violation> {
    let mut samples = Vec::new();
    traffic.begin_month();
    for day in month * MONTH_DAYS..(month + 1) * MONTH_DAYS {
        restart_something(cluster, day).await;
        if day == FIRST_DAYS_WITH_RECOVERIES {
            fill_lists_of_epochs(cluster).await?;
        }
        if day == FIRST_DAYS_WITH_RECOVERIES || day == MONTHS_WITH_RECOVERIES.end * MONTH_DAYS {
            await_every_worker(cluster).await?;
        }
        for part in 0..BATCHES_PER_DAY {
            for record in traffic.next(day, part) {
                client::write(cluster, &GATEWAYS, &Write { record, object: None }).await;
            }
            // Unevenly, or batches would beat against the garbage collections, and some months be luckier than others.
            cluster.world.sleep(PAUSE.mul_f64(0.5 + traffic.rng.f64())).await;
            samples.push(measure(cluster, ageing, day.is_multiple_of(7) && part == 0).await?);
        }
    }
    // The answers on record were allocated by gateways, so they are judged and let go month by month.
    judge(cluster).and(consistent(cluster))?;
    cluster.history.reads.lock().clear();
    Ok(samples)
}

/// The least of each size while the window is empty. That compares like with like: the same graph, whatever the
/// month's calls and placement were, and the same point in the cycle of checkpoints and trims.
async fn floor(cluster: &Arc<Cluster>, ageing: Ageing, traffic: &mut Traffic, month: u32) -> Result<Sizes, Violation> {
    let (record, mut samples) = (traffic.pass_the_window(month), Vec::new());
    let began = cluster.world.now();
    for _ in 0..QUIET_BATCHES {
        client::write(cluster, &GATEWAYS, &Write { record: record.clone(), object: None }).await;
        cluster.world.sleep(PAUSE.mul_f64(0.5 + traffic.rng.f64())).await;
        let mut sizes = measure(cluster, ageing, false).await?;
        // The control log is shortest just after a trim, and whether a sample falls before the next record is luck.
        sizes[CONTROL_RECORDS].1 = cluster.world.control.left_by_trim(began).unwrap_or(sizes[CONTROL_RECORDS].1);
        samples.push(sizes);
    }
    let least = |index: usize| samples.iter().map(|sizes| sizes[index]).min().expect("there are samples");
    let mut floors: Sizes = std::array::from_fn(least);
    floors[STORE_BYTES].1 = bytes_of_one_barrier(cluster);
    tracing::info!("the floor after month {}: {floors:?}", month + 1);
    Ok(floors)
}

/// The store's bytes, but of checkpoints only those of one base's barrier. How many barriers it has depends on where a
/// collection falls, and [`come_to_rest`] shows that none is left for good.
fn bytes_of_one_barrier(cluster: &Cluster) -> u64 {
    let control = cluster.control();
    let settled = control.checkpoints().nth(1).expect("a month has many checkpoints");
    let barrier = settled.key_of(&format!("{}.", settled.base));
    let objects = cluster.world.store.objects.lock();
    let counted = objects.iter().filter(|(key, _)| key.starts_with(&barrier) || !key.starts_with(FOLDER));
    counted.map(|(_, object)| object.len() as u64).sum()
}

/// Whatever is bounded is given a bound that the first month reaches.
fn setup() -> Setup {
    let settings = Settings {
        window: Some(7 * DAY),
        programs: ["fraud", "cdlp:3", "pagerank:3"].map(Into::into).into(),
        checkpoint_interval: 2 * PAUSE,
        trim_after: Some(Duration::from_secs(10)),
        limits: Limits {
            deltas_max: 4,
            snapshot_records: 10,
            control_records_kept: 100,
            history_bytes_max: 8 << 10,
            skipped_marks_max: 8,
            ..Limits::default()
        },
        ..Settings::default()
    };
    Setup {
        repairs: false,
        has_fields: false,
        has_spans: false,
        has_forgets: false,
        screening_bytes: None,
        coordinators: 2,
        are_coordinators_told: true,
        replicas: 1,
        is_replicated: false,
        workers: 3,
        spares: 0,
        machines: 7,
        settings,
        is_shuffled: false,
        shape: Shape::Circles(SUBSCRIBERS),
    }
}

/// One node of each kind is never restarted, and so lives through all that happens to the others.
async fn restart_something(cluster: &Arc<Cluster>, day: u32) {
    let (node, disk) = match day % MONTH_DAYS {
        10 => (COORDINATORS[0], Disk::Lost),
        20 => (GATEWAYS[1], Disk::Lost),
        _ if day < FIRST_DAYS_WITH_RECOVERIES || MONTHS_WITH_RECOVERIES.contains(&(day / MONTH_DAYS)) => {
            (cluster.workers()[day as usize % 2], if day.is_multiple_of(3) { Disk::Lost } else { Disk::Intact })
        }
        _ => return,
    };
    Fault::Crash(vec![node], disk).during(cluster, cluster.world.sleep(6 * PAUSE)).await;
}

/// Crashes two workers in turn until the nodes have forgotten the first epoch, so that their lists grow no further.
async fn fill_lists_of_epochs(cluster: &Arc<Cluster>) -> Verdict {
    let are_full = || cluster.control().claim_position(1).is_none() && cluster.control().history()[0].number > 1;
    for turn in (0..MONTH_DAYS).take_while(|_| !are_full()) {
        await_every_worker(cluster).await?;
        restart_something(cluster, turn % 2).await;
    }
    require!("scene", are_full(), "the lists of past epochs are not full yet");
    Ok(())
}

/// A worker that keeps crashing is left out for minutes. Each worker at work has half a megabyte of fixed buffers, so
/// months can be compared only if all of them work throughout.
async fn await_every_worker(cluster: &Cluster) -> Verdict {
    let deadline = cluster.world.now() + QUARANTINE_MAX;
    while cluster.control().members().count() < cluster.workers().len() {
        require!("steady", cluster.world.now() < deadline, "a worker that no longer crashes is still left out");
        cluster.world.sleep(10 * PAUSE).await;
    }
    Ok(())
}

/// Waits for a superstep that has all that was written, which is put on record to be judged.
async fn measure(cluster: &Cluster, ageing: Ageing, is_exported: bool) -> Result<Sizes, Violation> {
    let world = &cluster.world;
    let wanted = Wanted { min_superstep: 0, min_cutoff: world.updates.end(), wait: PATIENCE };
    let reader = cluster.reader(GATEWAYS[0]).await;
    let gaps = reader.summary(wanted).await.map(|summary| summary.value.sources.gaps);
    require!("progress", gaps.is_ok(), "there is no fresh superstep at {:?}", world.now());
    if is_exported {
        let exporting = async { while client::read(cluster, GATEWAYS[0], Question::Export, wanted).await.is_err() {} };
        require!("progress", world.within(PATIENCE, exporting).await.is_some(), "there is no export");
        if let Some(Seen::Export(export)) = cluster.history.reads.lock().last().map(|read| &read.answer.value) {
            world.observer.count("edges checked", export.edges.len() as u64);
        }
    }
    let bytes = |bucket: &Bucket| bucket.objects.lock().values().map(|object| object.len() as u64).sum::<u64>();
    let disks = cluster.workers().into_iter().map(|worker| bytes(&cluster.node(worker).disk));
    Ok([
        ("the gaps in ids", gaps.unwrap_or(0), 0),
        ("the nodes' memory", (ageing.node_bytes)(), 3),
        ("the store's bytes", bytes(&world.store), 10),
        ("the store's objects", world.store.objects.lock().len() as u64, 10),
        ("the workers' disks", disks.sum(), 10),
        ("the update log's records", world.updates.untrimmed(), 10),
        ("the control log's records", world.control.untrimmed(), 10),
    ])
}

fn mean(samples: &[Sizes]) -> Sizes {
    std::array::from_fn(|index| {
        let ((what, _, noise), sum) = (samples[0][index], samples.iter().map(|sizes| sizes[index].1).sum::<u64>());
        (what, sum / samples.len() as u64, noise)
    })
}

struct Traffic {
    /// Each month starts from a copy of this.
    first_rng: Rng,
    rng: Rng,
    closes_gaps: bool,
    next_seqs: [u64; SOURCES],
    /// The time of day 0, which moves on by each silence.
    origin: Time,
    /// Sent again all year, and never to be applied again.
    first_batch: Option<Record>,
}

impl Traffic {
    fn new(rng: Rng, closes_gaps: bool) -> Self {
        Self {
            first_rng: rng.clone(),
            rng,
            closes_gaps,
            next_seqs: [0; SOURCES],
            origin: 1_700_000_000,
            first_batch: None,
        }
    }

    fn begin_month(&mut self) {
        self.rng = self.first_rng.clone();
    }

    /// One call and its end, after a silence at the end of this month that is longer than the window.
    fn pass_the_window(&mut self, month: u32) -> Record {
        self.origin += 10 * DAY;
        let call = Edge { src: id(0), dst: id(1), weight: 1, time: self.origin + (month + 1) * MONTH_DAYS * DAY };
        let source = Source::new("switch-0").expect("it is a valid name");
        // The call is ended at once. It would take more memory if its ends happened to be on two workers.
        let changes = [Change::Insert(call), Change::Expire { src: call.src, dst: call.dst }];
        self.next_seqs[0] += 2;
        Record::Batch(Batch::numbered(source, self.next_seqs[0] - 2, changes))
    }

    /// One source's batch, and what follows it.
    fn next(&mut self, day: u32, part: u32) -> Vec<Record> {
        // Half of the sources are silent at any time, each for longer than the window.
        let number = ((day % MONTH_DAYS) as usize / 5 + self.rng.usize(..SOURCES / 2)) % SOURCES;
        let source = Source::new(format!("switch-{number}")).expect("it is a valid name");
        let (oldest, time) = (u64::from(day) * TURNOVER, self.origin + day * DAY + part * DAY / BATCHES_PER_DAY);
        let mut changes = Vec::from_iter((0..BATCH_CALLS).map(|_| Change::Insert(self.call(oldest, time))));
        if day == BUSY_DAY {
            let first_new = (1 << 32) + u64::from(part) * 2 * BUSY_DAY_CALLS;
            let call =
                |number| Edge { src: id(first_new + 2 * number), dst: id(first_new + 2 * number + 1), weight: 1, time };
            changes.extend((0..BUSY_DAY_CALLS).map(call).map(Change::Insert));
        }
        changes.extend([Change::Flag(id(oldest + 6 * TURNOVER)), Change::Unflag(id(oldest.wrapping_sub(TURNOVER)))]);

        let (rng, seq) = (&mut self.rng, &mut self.next_seqs[number]);
        let update = |change| {
            let dead_letters = u64::from(rng.u8(..20) == 0);
            *seq += dead_letters + 1;
            Update { source: 0, seq: *seq - 1, change }
        };
        let updates = changes.into_iter().map(update).collect();
        let batch = Record::Batch(Batch { sources: vec![source.clone()], updates, ..Batch::default() });
        let repeat = (part == 0).then(|| self.first_batch.get_or_insert_with(|| batch.clone()).clone());
        let closes = self.closes_gaps && self.rng.u8(..3) == 0;
        let closing = closes.then(|| Record::Source(SourceChange::Close { source, below: self.next_seqs[number] }));
        [batch].into_iter().chain(repeat).chain(closing).collect()
    }

    /// Most calls are within circles of four, and so are repeated. A few are late, some by more than the window.
    fn call(&mut self, oldest: u64, time: Time) -> Edge {
        let caller = oldest + self.rng.u64(..SUBSCRIBERS);
        let callee = match self.rng.u8(..10) {
            0 => oldest + self.rng.u64(..SUBSCRIBERS),
            // A service that is called all year.
            1 => u64::MAX,
            _ => caller ^ self.rng.u64(1..4),
        };
        let lateness = if self.rng.u8(..20) == 0 { self.rng.u32(..10 * DAY) } else { 0 };
        Edge { src: id(caller), dst: id(callee), weight: 1, time: time - lateness }
    }
}

/// Like telephone numbers, they are all of one length.
fn id(subscriber: u64) -> VertexId {
    subscriber.wrapping_add(447_700_900_000)
}
