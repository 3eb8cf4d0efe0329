//! Five coordinators, each on a machine that the test switches on and off, and a cluster under load that depends on them.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::{Signal, kill_process};
use tempfile::TempDir;
use tidewater_checker::Plan;
use tidewater_harness::{Folder, Ports, Process, post_mortem, wait_for};

use crate::BINARY;
use crate::fixture::{Clients, FRAUD, get};
use crate::site::{CoreShare, copy_folder};

pub const ALL: [usize; 5] = [0, 1, 2, 3, 4];
pub const ZONES: [&str; 5] = ["a", "a", "b", "c", "c"];
/// A library that a test may put in the folder, for every coordinator to load.
pub const PRELOADED: &str = "preloaded.so";
const GATEWAYS: [u16; 2] = [10, 11];

pub struct Machines {
    clients: Option<Clients>,
    coordinators: BTreeMap<usize, Process>,
    others: Vec<Process>,
    /// How often the power has been cut. A disk is in a new place after each, so that no note in memory speaks for it.
    boots: u32,
    folder: Folder,
    ports: Ports,
    _cores: CoreShare,
}

impl Machines {
    /// `prepare` is given the folder first.
    pub fn found(prepare: fn(&Path)) -> Self {
        let (cores, folder, ports) = (CoreShare::take(), Folder::default(), Ports::reserve());
        prepare(folder.path());
        let listed = ALL.map(|machine| format!("127.0.0.1:{}", ports.at(machine as u16)));
        fs::write(folder.path().join("settings"), format!("[cluster]\ncoordinators = {listed:?}\nstore = 'store'"))
            .unwrap();
        let (coordinators, others) = Default::default();
        let mut machines = Self { clients: None, coordinators, others, boots: 0, folder, ports, _cores: cores };
        machines.start(&ALL);
        for (number, offset) in GATEWAYS.into_iter().enumerate() {
            let worker = format!("worker --name=worker-{number} --machine=worker-{number} --dir=worker-{number}");
            let gateway = format!("gateway --listen=127.0.0.1:{} --audit=audit-{number}", machines.ports.at(offset));
            let started = [worker, gateway].map(|it| Process::spawn(&mut machines.command(it.split(' '))));
            machines.others.extend(started);
        }
        machines.await_whole();
        machines.clients = Some(Clients::start(Plan::new(GATEWAYS.map(|offset| url(&machines.ports, offset)))));
        machines.carry_on("the start");
        machines
    }

    fn command<'a>(&self, arguments: impl IntoIterator<Item = &'a str>) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments).arg("--config=settings").current_dir(&self.folder);
        command
    }

    /// The `dir` of a machine's coordinator.
    pub fn disk(&self, machine: usize) -> PathBuf {
        self.folder.path().join(format!("boot-{}/{machine}", self.boots))
    }

    /// A copy of a running machine's disk.
    pub fn snapshot(&self, machine: usize) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        self.signal(machine, Signal::STOP);
        copy_folder(&self.disk(machine), copy.path());
        self.signal(machine, Signal::CONT);
        copy
    }

    pub fn start(&mut self, machines: &[usize]) {
        self.start_with(machines, &[]);
    }

    pub fn start_with(&mut self, machines: &[usize], options: &[&str]) {
        for &machine in machines {
            let mut command = self.command(["coordinator", "--workers=2", FRAUD, "--zone", ZONES[machine]]);
            command.arg(format!("--listen=127.0.0.1:{}", self.ports.at(machine as u16))).args(options);
            command.arg("--dir").arg(self.disk(machine)).env("MACHINE_DISK", self.disk(machine));
            command
                .envs(Some(self.folder.path().join(PRELOADED)).filter(|it| it.exists()).map(|it| ("LD_PRELOAD", it)));
            assert!(self.coordinators.insert(machine, Process::spawn(&mut command)).is_none());
        }
    }

    pub fn kill(&mut self, machines: &[usize]) {
        machines.iter().for_each(|machine| drop(self.coordinators.remove(machine)));
    }

    pub fn signal(&self, machine: usize, signal: Signal) {
        kill_process(self.coordinators[&machine].pid(), signal).unwrap();
    }

    /// Kills every coordinator, and clears their machines' memory.
    pub fn cut_the_power(&mut self) {
        self.kill(&ALL);
        let disks = |boots| self.folder.path().join(format!("boot-{boots}"));
        fs::rename(disks(self.boots), disks(self.boots + 1)).unwrap();
        self.boots += 1;
    }

    #[track_caller]
    pub fn await_words(&self, machine: usize, words: &str, times: usize) {
        wait_for(words, || (self.coordinators[&machine].output().matches(words).count() >= times).then_some(()));
    }

    /// Waits until every seat is at work, and gives the one that leads the updates.
    #[track_caller]
    pub fn await_whole(&self) -> usize {
        wait_for("every voter to be at work", || {
            let status = get(&format!("{}/v1/status", url(&self.ports, GATEWAYS[0]))).ok()?;
            let seats =
                status["log"]["voters"].as_array().filter(|all| all.iter().all(|it| it["state"] == "at_work"))?;
            seats.iter().position(|seat| seat["leads"].as_array().is_some_and(|logs| logs.contains(&"updates".into())))
        })
    }

    /// Computes the results again from the whole log, which must have every record that the workers were given.
    pub fn assert_log_is_whole(&self) {
        let url = url(&self.ports, GATEWAYS[0]);
        let mut verify = Process::spawn(Command::new(BINARY).args(["verify", "--url", &url]));
        assert!(verify.wait().success() && !verify.output().contains("taken on trust"));
    }

    pub fn assert_promises_held(mut self) {
        self.assert_log_is_whole();
        self.clients.take().unwrap().assert_promises_held();
    }
}

fn url(ports: &Ports, offset: u16) -> String {
    format!("http://127.0.0.1:{}", ports.at(offset))
}

impl Deref for Machines {
    type Target = Clients;

    fn deref(&self) -> &Clients {
        self.clients.as_ref().expect("the load runs")
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let nodes = self.coordinators.values_mut().chain(&mut self.others);
            post_mortem(&Vec::from_iter(nodes.filter_map(|node| (node.show_output(), node.last_words()).1)));
        }
    }
}
