//! The real replicated log in the place of the model: five voters, each a process with a disk of its own.
//!
//! They are nodes of their own, so what a script does to a coordinator is done to the rest of it. The model logs become a
//! *record* of what the voters have committed, which the checks read as ever, and with which every answer must agree.
//!
//! Some scripts change a log as no voter can be made to. From that moment the record is the log again.

mod client;
mod disk;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_host::{Address, Log, LogError, LogName, Watched};
use tidewater_quorum::{Client, Config, Voter};

pub(super) use self::client::RecordedClient;
use self::disk::DiskClient;
pub(crate) use self::disk::{Files, SeatDisk};
use super::network::SimNetwork;
use super::{Parties, Process, SimLog, World};

pub(crate) const SEATS: usize = 5;
/// The number of the first voter's node. The one before it keeps the record.
const FIRST_NODE: usize = Parties::NODES_MAX - SEATS;
/// Slower than a real one's, since most of a run is idle.
const TICK: Duration = Duration::from_millis(25);
const MARGIN_BYTES: u64 = 150_000;

/// The voters of one world.
#[derive(Default)]
pub(crate) struct Seats {
    /// Whether they are the logs just now.
    pub(super) are_in_use: Arc<Watched<bool>>,
    seats: Mutex<Vec<Seat>>,
}

#[derive(Clone, Default)]
pub(crate) struct Seat {
    pub disk: Arc<Mutex<SeatDisk>>,
    pub running: Option<(Arc<Process>, Arc<Voter>)>,
}

impl Seats {
    /// Has the nodes that start from now on use the real log.
    pub(crate) fn start(world: &Arc<World>) {
        let seats = &world.seats;
        seats.are_in_use.update(|it| *it = true);
        seats.seats.lock().resize_with(SEATS, Seat::default);
        (0..SEATS).for_each(|seat| seats.boot(world, seat));
        (0..SEATS).flat_map(|seat| seats.get(seat).running).for_each(|(_, voter)| voter.allow_founding());

        let recorder = Process::new(world, FIRST_NODE - 1);
        for (name, seat) in LogName::BOTH.into_iter().flat_map(|name| (0..SEATS).map(move |seat| (name, seat))) {
            let network = SimNetwork::of_log(world, Parties::NONE, Some(Parties::NONE));
            let client = Client::new("", addresses(), name, recorder.clone(), network, world.rng().u64(..));
            recorder.compute(keep_record(Arc::clone(world), name, client.preferring(seat)));
        }
        let ending = Arc::clone(world);
        world.spawn(async move {
            ending.seats.given_up().await;
            ending.observer.count("runs that falsified a log, and went on with the model", 1_u64);
            (0..SEATS).for_each(|seat| ending.seats.crash(seat));
            recorder.kill();
        });
    }

    pub(crate) fn are_in_use(&self) -> bool {
        self.are_in_use.with(|it| *it)
    }

    async fn given_up(&self) {
        self.are_in_use.until(|it| (!*it).then_some(())).await;
    }

    pub(crate) fn get(&self, seat: usize) -> Seat {
        self.seats.lock()[seat].clone()
    }

    pub(crate) fn party(seat: usize) -> Parties {
        Parties::node(FIRST_NODE + seat)
    }

    /// Starts a voter, unless it is running.
    pub(crate) fn boot(&self, world: &Arc<World>, seat: usize) {
        let Seat { disk, running: None } = self.get(seat) else { return };
        let (process, mut rng) = (Process::new(world, FIRST_NODE + seat), world.rng());
        // Small enough that a short run fills segments, trims them, and reads old records back from the disk.
        let (segment_bytes, cache_bytes) = (1 << rng.u32(9..15), 1 << rng.u32(8..20));
        let config = Config::new("", addresses(), seat);
        let config = Config { tick: TICK, segment_bytes, cache_bytes, margin_bytes: MARGIN_BYTES, ..config };
        let (address, network) = (config.seats[seat].clone(), SimNetwork::of_log(world, Self::party(seat), None));
        let disk = Arc::new(DiskClient { world: Arc::clone(world), disk });
        let voter = Arc::new(Voter::start(config, process.clone(), network, disk, rng.u64(..)));
        process.listen(&address, voter.clone());
        self.seats.lock()[seat].running = Some((process, voter));
    }

    pub(crate) fn crash(&self, seat: usize) {
        let running = self.seats.lock()[seat].running.take();
        running.inspect(|(process, _)| process.kill());
    }

    pub(super) fn clear(&self) {
        let seats = std::mem::take(&mut *self.seats.lock());
        drop(seats);
    }
}

fn addresses() -> Vec<Address> {
    (0..SEATS).map(|seat| format!("seat-{seat}:0").into()).collect()
}

fn record_of(world: &World, name: LogName) -> &Arc<SimLog> {
    match name {
        LogName::Updates => &world.updates,
        LogName::Control => &world.control,
    }
}

/// Follows one voter through any partition. The first to show a position puts it on record, and the others must agree.
async fn keep_record(world: Arc<World>, name: LogName, client: Client) {
    let record = record_of(&world, name);
    let mut reader = client.read_after(0);
    loop {
        match reader.next().await {
            _ if !world.seats.are_in_use() => return,
            Ok(entry) if entry.position == record.end() + 1 => _ = record.add(&world, &entry.payload),
            Ok(entry) => {
                let position = entry.position;
                assert!(
                    record.get(position) == Some(entry.payload),
                    "voters differ at position {position} of {name:?}"
                );
            }
            Err(LogError::Trimmed(position)) if position <= record.end() => reader = client.read_after(record.end()),
            Err(error) => panic!("the replicated log cannot be followed: {error}"),
        }
    }
}
