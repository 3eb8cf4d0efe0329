//! Five machines with a replicated log, as `tidewater init` sets them up. Each is an address on loopback.

mod going_back;

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use tidewater_client::{Client, Credentials, VoterState, Wanted};
use tidewater_harness::{Folder, PATIENCE, Ports, Process, S3_CREDENTIALS, await_page};

use crate::conversions::{Sample, copy};
use crate::roles::await_output;
use crate::{assert_refused, extend_and_check, tidewater};

const ALL: [usize; 5] = [0, 1, 2, 3, 4];

struct Machines {
    folder: Folder,
    ports: Ports,
}

impl Machines {
    fn init() -> Self {
        let machines = Self { folder: Folder::default(), ports: Ports::reserve() };
        let hosts = format!("--hosts={}", ALL.map(|number| machines.host(number)).join(","));
        let store = format!("--store={}", machines.path("store").display());
        let mut init = tidewater(&["init", &hosts, &store, "--zones=a,a,b,b,c", "--workers-per-host=1"]);
        init.args(["--settings-dir=.", "--data-dir=data", "--out=out", &format!("--port={}", machines.ports.at(0))]);
        succeed(init.current_dir(&machines.folder));
        machines
    }

    /// The block of ports is this test's, and so these addresses are too.
    fn host(&self, number: usize) -> String {
        let [high, low] = self.ports.at(0).to_be_bytes();
        format!("127.{high}.{low}.{}", number + 1)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn home(&self, number: usize) -> PathBuf {
        self.path("out").join(self.host(number))
    }

    fn command(&self, number: usize, arguments: &[&str]) -> Command {
        let mut command = tidewater(arguments);
        command.arg("--config=tidewater.toml").current_dir(self.home(number));
        command
    }

    fn start(&self, number: usize, arguments: &[&str]) -> Process {
        Process::spawn(&mut self.command(number, arguments))
    }

    fn coordinators(&self, numbers: &[usize], flags: &[&str]) -> Vec<Process> {
        let arguments = [&["coordinator", "--workers=1", "--programs=fraud"], flags].concat();
        numbers.iter().map(|&number| self.start(number, &arguments)).collect()
    }

    /// The first machine's worker and gateway, which compresses as one would that was not on loopback.
    fn others(&self, flags: &[&str]) -> [Process; 2] {
        [&["worker"][..], &["gateway", "--compress-log=true"]].map(|role| self.start(0, &[role, flags].concat()))
    }

    fn url(&self) -> String {
        format!("https://{}:{}", self.host(0), self.ports.at(0))
    }

    fn token(&self) -> String {
        fs::read_to_string(self.path("out/for_clients/admin.token")).unwrap().trim().into()
    }

    fn client(&self) -> Client {
        let authorities = fs::read(self.path("out/for_clients/authority.pem")).ok();
        let credentials = Credentials { token: Some(self.token()), authorities };
        Client::with_credentials([self.url()], &credentials).unwrap().with_patience(PATIENCE)
    }

    fn ask(&self, arguments: &[&str]) -> String {
        let mut command = tidewater(arguments);
        command.args(["--url", &self.url(), "--token", &self.token(), "--ca=out/for_clients/authority.pem"]);
        succeed(command.current_dir(&self.folder))
    }

    async fn await_states(&self, states: [VoterState; 5]) {
        let waiting = async {
            loop {
                let log = self.client().status(Wanted::LATEST).await.unwrap().value.log;
                if log.is_some_and(|log| log.copies == 3 && log.voters.iter().map(|seat| seat.state).eq(states)) {
                    return;
                }
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
        };
        tokio::time::timeout(PATIENCE, waiting).await.unwrap_or_else(|_| panic!("the voters never were {states:?}"));
    }
}

#[track_caller]
fn succeed(command: &mut Command) -> String {
    let mut process = Process::spawn(command);
    assert!(process.wait().success());
    process.output()
}

#[tokio::test]
async fn a_cluster_begins_and_resumes_with_a_machine_lost_and_an_empty_one_takes_its_seat() {
    use VoterState::{AtWork, Silent};
    let machines = Machines::init();
    let mut running = (machines.coordinators(&ALL[..4], &[]), machines.others(&[]));
    extend_and_check(&machines.client(), 0).await;
    machines.await_states([AtWork, AtWork, AtWork, AtWork, Silent]).await;
    running.0.extend(machines.coordinators(&[4], &[]));
    machines.await_states([AtWork; 5]).await;
    extend_and_check(&machines.client(), 1).await;
    drop(running);

    // As after a power cut, nothing in the machines' memory speaks for these disks, since they are in other places.
    for number in ALL {
        fs::rename(machines.home(number).join("data/coordinator"), machines.home(number).join("moved")).unwrap();
    }
    let mut running = (machines.coordinators(&[0, 2, 3, 4], &["--dir=moved"]), machines.others(&[]));
    extend_and_check(&machines.client(), 2).await;
    running.0.extend(machines.coordinators(&[1], &[]));
    machines.await_states([AtWork; 5]).await;
    running.0.drain(1..3);
    extend_and_check(&machines.client(), 3).await;
    machines.await_states([AtWork, AtWork, Silent, Silent, AtWork]).await;
    assert!(machines.ask(&["status"]).contains("3 of the log's 5 voters are at work, and writes need 3"));
    assert!(machines.ask(&["verify"]).contains("is exact"));
}

#[tokio::test]
async fn a_seat_outlives_the_rest_of_its_coordinator() {
    let machines = Machines::init();
    let (mut coordinators, _others) = (machines.coordinators(&ALL, &[]), machines.others(&[]));
    extend_and_check(&machines.client(), 0).await;
    machines.await_states([VoterState::AtWork; 5]).await;
    coordinators.pop();
    let mut misled = machines.coordinators(&[4], &["--window=1d"]).remove(0);
    await_output(&misled, "this coordinator only keeps its copy of the log");
    await_page(&format!("{}:{}", machines.host(4), machines.ports.at(0) + 102), "/readyz", "cannot be restarted with");
    extend_and_check(&machines.client(), 1).await;
    machines.await_states([VoterState::AtWork; 5]).await;
    assert!(misled.stop().success());
}

#[tokio::test]
async fn a_folder_log_is_converted_through_the_coordinators_and_nothing_starts_on_blank_seats() {
    let machines = Machines::init();
    let sample = Sample::unpack("local");
    copy(&sample.path("data/store"), &machines.path("store"));
    for number in 0..3 {
        copy(&sample.path(&format!("data/coordinator-{number}")), &machines.home(number).join("data/coordinator"));
    }
    let (name, old_log) = (sample.name(), sample.path("data/log").display().to_string());
    let convert = || machines.command(0, &["convert", &name, "--from", &old_log]);
    assert_refused(&mut convert(), "--await-conversion");

    let unconverted = machines.coordinators(&ALL, &[&name]);
    await_output(&unconverted[0], "run `tidewater convert`");
    drop(unconverted);

    let waiting = machines.coordinators(&ALL, &[&name, "--await-conversion"]);
    waiting.iter().for_each(|coordinator| await_output(coordinator, "waiting on"));
    for _ in 0..2 {
        assert!(succeed(&mut convert()).contains("5 coordinators now have the updates"));
    }
    drop(waiting);
    let running = (machines.coordinators(&ALL, &[&name]), machines.others(&[&name]));
    sample.assert_resumed(&machines.client()).await;
    assert!(machines.ask(&["verify"]).contains("is exact"));
    drop(running);

    let into = ALL.map(|number| format!("--into={}", machines.home(number).join("data/coordinator").display()));
    assert_refused(convert().args(&into), "the old logs may lack acknowledged writes");
    // The store may not have heard of the newest writes yet.
    copy(&sample.path("data/store"), &machines.path("store"));
    assert_refused(convert().args(&into), "its voter has the update log to position");
}

#[test]
fn new_seats_whose_store_is_late_say_that_they_wait_for_it() {
    let machines = Machines::init();
    let store = format!("--store=s3://bucket?endpoints=http://{}:{}", machines.host(0), machines.ports.at(9));
    let start = |number| Process::spawn(machines.command(number, &["coordinator", &store]).envs(S3_CREDENTIALS));
    let coordinators = ALL.map(start);
    let metrics = format!("{}:{}", machines.host(0), machines.ports.at(0) + 102);
    await_page(&metrics, "/readyz", "the log begins once the coordinators have reached the store");
    drop(coordinators);
}

#[tokio::test]
async fn new_seats_take_a_rebuild_and_a_backup() {
    let machines = Machines::init();
    let running = (machines.coordinators(&ALL, &[]), machines.others(&[]));
    extend_and_check(&machines.client(), 0).await;
    machines.ask(&["backup", "--out=backup"]);
    extend_and_check(&machines.client(), 1).await;
    drop(running);

    let backup = machines.path("backup").display().to_string();
    let most = [0, 2, 4].map(|number| format!("--voter={}", machines.home(number).join("data/coordinator").display()));
    let rebuild = ["rebuild", "--into=replicated://rebuilt", &most[0], &most[1], &most[2]];
    let restore = ["restore", &backup, "--no-wait", "--log=replicated://restored"];
    for (log, filling, next) in [("rebuilt", &rebuild[..], 2), ("restored", &restore, 1)] {
        let log = format!("--log=replicated://{log}");
        let seats = machines.coordinators(&ALL, &[&log, "--log-only"]);
        succeed(&mut machines.command(0, filling));
        drop(seats);
        let _running = (machines.coordinators(&ALL, &[&log]), machines.others(&[&log]));
        extend_and_check(&machines.client(), next).await;
    }
}

#[test]
fn init_refuses_what_would_not_make_a_sound_cluster_and_leaves_nothing() {
    let folder = Folder::default();
    for (arguments, words) in [
        ("--hosts=a,b,c --store=s3://bucket", "--fewer-copies"),
        ("--hosts=a,b,c,d,A --store=s3://bucket", "names a twice"),
        ("--hosts=a,b,c,d,e --store=s3://bucket --zones=x,y", "one of --zones for each"),
        ("--hosts=a,b,c,d,e --store=store", "whole path"),
        ("--hosts=a,b,c,d,e --store=s3://bucket --out=.", "exists already"),
    ] {
        assert_refused(tidewater(&["init"]).args(arguments.split(' ')).current_dir(&folder), words);
    }
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 0);
}
