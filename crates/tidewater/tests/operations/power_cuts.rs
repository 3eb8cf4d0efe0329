//! The power is cut, and every disk forgets the bytes and the names that were not synced. A killed process loses neither.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tidewater_harness::Process;

use crate::roles::Site;
use crate::{extend_and_check, write};

const LIBRARY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/power_cuts.c");
const BATCHES: u64 = 5;

/// Its nodes keep everything under `disk`.
struct Machine(Site);

impl Machine {
    fn new() -> Self {
        let machine = Self(Site::new(""));
        ["disk", "synced"].iter().for_each(|name| fs::create_dir(machine.path(name)).unwrap());
        machine
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.folder.path().join(name)
    }

    fn run(&self, arguments: &str, log: &str) -> Process {
        let mut command = self.0.command_with_library(&Vec::from_iter(arguments.split(' ')), LIBRARY);
        Process::spawn(command.args(["--store=disk/store", "--log", log]).env("SYNCED", self.path("synced")))
    }

    /// No checkpoint has the later writes, so only the logs can.
    fn start(&self, log: &str) -> [Process; 3] {
        let seat = if log == "replicated" { " --advertise=localhost" } else { "" };
        let coordinator = format!("coordinator --dir=disk/coordinator --checkpoint-interval=1h{seat}");
        [&coordinator, "gateway", "worker --dir=disk/worker"].map(|arguments| self.run(arguments, log))
    }

    /// Cuts the power as soon as the last batch is acknowledged.
    async fn write_until_the_cut(&self, log: &str) {
        let nodes = self.start(log);
        extend_and_check(&self.0.client(), 0).await;
        for number in 1..BATCHES {
            write(&self.0.client(), number).await;
        }
        drop(nodes);
        let inode = self.path("disk").metadata().unwrap().ino();
        fs::rename(self.path("disk"), self.path("before the cut")).unwrap();
        self.restore(&inode.to_string(), true, &self.path("disk"));
    }

    /// Makes a file or a folder as it was at its last sync. One that never had a sync is empty.
    fn restore(&self, inode: &str, is_folder: bool, path: &Path) {
        let synced = fs::read(self.path("synced").join(inode)).unwrap_or_default();
        if !is_folder {
            return fs::write(path, synced).unwrap();
        }
        fs::create_dir(path).unwrap();
        for entry in String::from_utf8(synced).unwrap().lines() {
            let [inode, kind, name] = Vec::from_iter(entry.splitn(3, ' '))[..] else { panic!("{entry}") };
            if name != "." && name != ".." {
                self.restore(inode, kind == "d", &path.join(name));
            }
        }
    }
}

#[tokio::test]
async fn every_acknowledged_write_outlasts_a_power_cut() {
    let machine = Machine::new();
    machine.write_until_the_cut("disk/log").await;
    let _nodes = machine.start("disk/log");
    extend_and_check(&machine.0.client(), BATCHES).await;
}

/// It has one seat, so that no other can make up for a sync that is missing.
#[tokio::test]
async fn every_write_that_a_replicated_log_has_acknowledged_outlasts_a_power_cut() {
    let machine = Machine::new();
    machine.write_until_the_cut("replicated").await;
    let _nodes = machine.start("replicated");
    extend_and_check(&machine.0.client(), BATCHES).await;
}

#[tokio::test]
async fn a_rebuild_has_every_acknowledged_write_after_a_power_cut_that_one_seat_does_not_outlast() {
    let machine = Machine::new();
    machine.write_until_the_cut("disk/log").await;
    fs::remove_dir_all(machine.path("disk/log/seat-0")).unwrap();
    let mut rebuild = machine.run("rebuild --into=disk/rebuilt", "disk/log");
    assert!(rebuild.wait().success());
    let _nodes = machine.start("disk/rebuilt");
    extend_and_check(&machine.0.client(), BATCHES).await;
}
