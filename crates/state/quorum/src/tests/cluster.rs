//! Voters of the update log on simulated machines, with the ways to harm them, and the check that they never disagree.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use parking_lot::{Mutex, MutexGuard};
use tidewater_host::{Address, Log, LogError, LogName, Runtime};
use tidewater_model::Position;

use super::anchor::{Anchor, host};
use super::disk::{Contents, SimDisk, State};
use super::world::{Process, World};
use crate::frame::Frame;
use crate::store::segment_name;
use crate::wire::Envelope;
use crate::{Client, Config, SeatReader, Status, Voter};

pub const LOG: LogName = LogName::Updates;
/// The machine that clients run on. Partitions leave it alone unless they name it.
pub const CLIENTS: usize = 99;
pub const MARGIN_BYTES: u64 = 64 << 10;
/// The longest that anything may take which is bound to happen.
const PATIENCE: Duration = Duration::from_secs(30);
const STEP: Duration = Duration::from_millis(5);

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub struct Machine {
    pub config: Config,
    pub disk: Arc<SimDisk>,
    pub running: Option<(Arc<Process>, Arc<Voter>)>,
    /// Whether it is expected to agree with the others.
    pub is_checked: bool,
    /// How far its committed entries have been held against the others'.
    checked: Position,
}

pub struct Cluster {
    pub world: Arc<World>,
    /// The first ones are in the seats of their numbers.
    pub machines: Vec<Machine>,
    pub seats: usize,
    pub logs: Vec<LogName>,
    pub may_found: bool,
    /// It binds the voters whose settings say so.
    pub anchor: Arc<Mutex<Anchor>>,
    pub clients: Arc<Process>,
    pub client: Arc<Client>,
    /// Every entry that any voter has taken to be committed.
    pub committed: BTreeMap<Position, Frame>,
    /// What [`Cluster::append`] has been told.
    acknowledged: BTreeMap<Position, Bytes>,
}

fn addresses(seats: usize) -> Vec<Address> {
    (0..seats).map(|seat| format!("machine-{seat}").into()).collect()
}

impl Cluster {
    /// Nothing runs yet.
    pub fn stopped(seats: usize, seed: u64) -> Self {
        let world = World::new(seed);
        let machine = |seat| {
            let mut config = Config::new("test", addresses(seats), seat);
            (config.segment_bytes, config.cache_bytes, config.margin_bytes) = (1000, 2000, MARGIN_BYTES);
            (config.zone, config.scrub_pause) = (Some(format!("zone-{}", seat / 2)), ms(20));
            Machine { config, disk: SimDisk::new(world.clone()), running: None, is_checked: true, checked: 0 }
        };
        let clients = world.process(CLIENTS);
        Self {
            machines: (0..seats).map(machine).collect(),
            seats,
            logs: vec![LOG],
            may_found: true,
            anchor: Arc::default(),
            client: Arc::new(Client::new("test", addresses(seats), LOG, clients.clone(), clients.clone(), 1)),
            clients,
            committed: BTreeMap::new(),
            acknowledged: BTreeMap::new(),
            world,
        }
    }

    /// All are sure, and machine 0 leads.
    pub fn new(seats: usize) -> Self {
        Self::stopped(seats, 1).started()
    }

    pub fn started(mut self) -> Self {
        (0..self.seats).for_each(|machine| self.start(machine));
        self.settle();
        self
    }

    pub fn new_client(&self, log: LogName) -> Client {
        let seed = self.world.below(u64::MAX);
        Client::new("test", addresses(self.seats), log, self.clients.clone(), self.clients.clone(), seed)
    }

    /// Another machine for that seat, with an empty disk and an address of its own.
    pub fn add_machine(&mut self, seat: usize) -> usize {
        let mut config = self.machines[seat].config.clone();
        config.seats[seat] = format!("machine-{}", self.machines.len()).into();
        self.machines.push(Machine {
            config,
            disk: SimDisk::new(self.world.clone()),
            running: None,
            is_checked: true,
            checked: 0,
        });
        self.machines.len() - 1
    }

    pub fn start(&mut self, number: usize) {
        self.kill(number);
        let (process, machine) = (self.world.process(number), &mut self.machines[number]);
        let (config, seed) = (machine.config.clone(), self.world.below(u64::MAX));
        self.world.links.lock().routes.insert(config.seats[config.seat].clone(), process.clone());
        let voter = Arc::new(Voter::start_some(
            &self.logs,
            config,
            process.clone(),
            process.clone(),
            machine.disk.clone(),
            seed,
        ));
        if self.may_found {
            voter.allow_founding();
        }
        if machine.config.is_anchored {
            process.spawn(host(self.world.clone(), voter.clone(), self.anchor.clone()).boxed());
        }
        *process.service.lock() = Some(voter.clone());
        (machine.running, machine.checked) = (Some((process, voter)), 0);
    }

    /// Ends the process alone. The system's cache and the note stay.
    pub fn kill(&mut self, machine: usize) {
        self.check_agreement();
        self.machines[machine].running.take().inspect(|(process, _)| process.kill());
    }

    pub fn cut_power(&mut self, machine: usize) {
        self.kill(machine);
        self.machines[machine].disk.cut_power();
    }

    pub fn reboot(&mut self, machine: usize) {
        self.cut_power(machine);
        self.start(machine);
    }

    /// Reboots a machine with another disk.
    pub fn reboot_with(&mut self, machine: usize, contents: Contents) {
        self.cut_power(machine);
        self.disk(machine).contents = contents;
        self.reboot(machine);
    }

    pub fn pause(&self, machine: usize, duration: Duration) {
        self.machines[machine].running.as_ref().inspect(|(process, _)| process.pause(duration));
    }

    pub fn disk(&self, machine: usize) -> MutexGuard<'_, State> {
        self.machines[machine].disk.state()
    }

    /// Whether a file that its voter needs is still damaged or missing.
    pub fn is_harmed(&self, machine: usize) -> bool {
        let Some(segments) = self.voter(machine).groups[LOG].with(|node| node.store().summary().segments.clone())
        else {
            return true;
        };
        let is_needed =
            |name: &str| name.ends_with(".summary") || segments.iter().any(|it| segment_name(LOG, it.first) == name);
        self.disk(machine).harm().into_iter().any(|(name, _)| is_needed(name))
    }

    pub fn copy_disk(&self, machine: usize) -> Contents {
        self.disk(machine).contents.clone()
    }

    /// These machines reach only each other, and the rest only the rest.
    pub fn split(&self, side: &[usize]) {
        let all = || (0..self.machines.len()).chain(side.contains(&CLIENTS).then_some(CLIENTS));
        let pairs = all().flat_map(|from| all().map(move |to| (from, to)));
        self.world.links.lock().cuts = pairs.filter(|(from, to)| side.contains(from) != side.contains(to)).collect();
    }

    pub fn filter(&self, passes: impl Fn(&Envelope) -> bool + Send + 'static) {
        self.world.links.lock().filter = Some(Box::new(passes));
    }

    /// A message that one seat sends to another soon.
    pub fn overhear(&mut self, from: usize, to: usize) -> Envelope {
        let (sender, heard) = std::sync::mpsc::channel();
        self.filter(move |it| (it.from.seat, it.to_seat) != (from, to) || sender.send(it.clone()).is_ok());
        self.run(ms(200));
        self.heal();
        heard.try_iter().last().unwrap()
    }

    pub fn heal(&self) {
        let mut links = self.world.links.lock();
        (links.cuts, links.filter, links.loss_percent, links.straggle_percent) = Default::default();
    }

    pub fn voter(&self, machine: usize) -> &Voter {
        &self.machines[machine].running.as_ref().unwrap().1
    }

    pub fn status(&self, machine: usize) -> Status {
        self.voter(machine).status(LOG)
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|machine| self.machines[*machine].running.is_some()).collect()
    }

    /// The machine that leads in the latest term.
    pub fn leader(&self) -> Option<usize> {
        self.running().into_iter().filter(|it| self.status(*it).is_in_office).max_by_key(|it| self.status(*it).term)
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.world.now() + duration;
        while self.world.now() < end {
            self.world.run(STEP.min(end - self.world.now()));
            self.check_agreement();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(&mut self, mut is_reached: impl FnMut(&Self) -> bool) -> Duration {
        let began = self.world.now();
        while !is_reached(self) {
            let describe =
                |it| format!("\n{:?} {:?}", self.disk(it).harm(), Status { peers: Vec::new(), ..self.status(it) });
            assert!(
                self.world.now() < began + PATIENCE,
                "no progress:{}",
                String::from_iter(self.running().into_iter().map(describe))
            );
            self.run(STEP);
        }
        self.world.now() - began
    }

    /// Waits until all that run are sure, and have all that there is.
    #[track_caller]
    pub fn settle(&mut self) {
        self.until(|cluster| {
            let end = cluster.leader().map(|leader| cluster.status(leader).last);
            let mut statuses = cluster.running().into_iter().map(|machine| cluster.status(machine));
            statuses.all(|status| status.standing.is_sure() && Some(status.committed) == end)
        });
    }

    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        self.clients.spawn(async move { drop(sender.send(work.await)) }.boxed());
        receiver
    }

    #[track_caller]
    pub fn finish<T>(&mut self, mut spawned: oneshot::Receiver<T>) -> T {
        let mut output = None;
        self.until(|_| spawned.try_recv().unwrap().map(|it| output = Some(it)).is_some());
        output.unwrap()
    }

    #[track_caller]
    pub fn ask<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &mut self,
        ask: impl FnOnce(Arc<Client>) -> F,
    ) -> T {
        self.finish(self.spawn(ask(self.client.clone())))
    }

    pub fn try_append(&mut self, payload: impl Into<Bytes>) -> Result<Position, LogError> {
        let payload = payload.into();
        let sent = payload.clone();
        let position = self.ask(|client| async move { client.append(sent).await })?;
        assert_eq!(self.acknowledged.insert(position, payload), None, "position {position} was given out twice");
        Ok(position)
    }

    #[track_caller]
    pub fn append(&mut self, payload: impl Into<Bytes>) -> Position {
        self.try_append(payload).unwrap()
    }

    /// Appends records that are too large to pass for small ones, and returns the last position.
    #[track_caller]
    pub fn fill(&mut self, count: usize) -> Position {
        (0..count).map(|number| self.append(format!("{number:0200}"))).last().unwrap()
    }

    pub fn trim(&mut self, before: Position) {
        self.ask(|client| async move { client.trim_before(before).await }).unwrap();
    }

    pub fn read(
        &mut self,
        client: &Client,
        after: Position,
        last: Position,
    ) -> Result<BTreeMap<Position, Bytes>, LogError> {
        let mut reader = client.read_after(after);
        self.finish(self.spawn(async move {
            let mut records = BTreeMap::new();
            for position in after + 1..=last {
                let entry = reader.next().await?;
                assert_eq!(entry.position, position);
                records.insert(position, entry.payload);
            }
            Ok(records)
        }))
    }

    /// What a machine's files would hold after a power cut.
    pub fn read_disk(&mut self, machine: usize) -> Result<BTreeMap<Position, Bytes>, String> {
        let disk = SimDisk::new(self.world.clone());
        disk.state().contents = self.copy_disk(machine);
        disk.state().contents.drop_unsynced();
        let read = self.spawn(async move {
            let (mut reader, mut records) = (SeatReader::open(disk, LOG).await?, BTreeMap::new());
            while let Some(entry) = reader.next().await? {
                records.insert(entry.position, entry.payload);
            }
            Ok(records)
        });
        self.finish(read).map_err(|error: tidewater_host::DiskError| error.0)
    }

    /// Ends the faults. The log must then take a record, and every running machine must come to hold all that were
    /// acknowledged from `first` on.
    #[track_caller]
    pub fn assert_nothing_lost(&mut self, first: Position) {
        self.heal();
        self.settle();
        let last = self.append("the last");
        self.settle();
        self.until(|cluster| cluster.running().iter().all(|machine| !cluster.is_harmed(*machine)));
        let has_synced = |machine: &Machine| {
            machine
                .running
                .as_ref()
                .is_none_or(|(_, voter)| voter.groups[LOG].with(|node| node.store().synced()) >= Some(last))
        };
        self.until(|cluster| cluster.machines.iter().all(has_synced));
        let mut copies = vec![self.read(&self.new_client(LOG), first - 1, last).unwrap()];
        copies.extend(self.running().into_iter().map(|machine| self.read_disk(machine).unwrap()));
        for (position, payload) in self.acknowledged.range(first..) {
            assert!(copies.iter().all(|copy| copy.get(position) == Some(payload)), "position {position} is lost");
        }
    }

    /// For a scene that goes beyond what the log can survive.
    pub fn forget_history(&mut self) {
        (self.committed, self.acknowledged) = Default::default();
    }

    fn check_agreement(&mut self) {
        for machine in self.machines.iter_mut().filter(|machine| machine.is_checked) {
            let Some((_, voter)) = &machine.running else { continue };
            voter.groups[LOG].with(|node| {
                for position in (machine.checked + 1).max(node.store().summary().base.index + 1)..=node.committed() {
                    let frame = node.store().frames(position, position, 1).pop();
                    let known = match (self.committed.get(&position), frame.clone()) {
                        (Some(known), _) => known,
                        (None, Some(frame)) => self.committed.entry(position).or_insert(frame),
                        (None, None) => continue,
                    };
                    let agrees = node.store().has(known, position) && frame.is_none_or(|frame| frame == *known);
                    assert!(agrees, "two entries were committed at position {position}");
                }
                machine.checked = node.committed();
            });
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.world.end();
    }
}
