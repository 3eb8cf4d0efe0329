//! Disks fill up: the workers', the store's, the coordinators', and the one that every node prints to.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tidewater_checker::Plan;
use tidewater_harness::{Cluster, Node, Ports, Process, wait_for};
use tidewater_host::Store;
use tidewater_storage::{StoreSpec, open_cache, open_store};
use tokio::runtime::Runtime;

use crate::BINARY;
use crate::fixture::{ALWAYS_CHECKPOINTING, Fixture, WINDOW, agent, get, on_five_seats};
use crate::overload::{calls_at, send_calls};
use crate::site::{copy_folder, in_namespaces, shell};

const OPTIONS: [&str; 3] = ["--workers=3", WINDOW, ALWAYS_CHECKPOINTING];

#[test]
fn workers_the_store_and_a_coordinator_run_out_of_disk() {
    in_namespaces(|| {
        let mut disks = Vec::new();
        let fixture = Fixture::start_with(&OPTIONS, |cluster| {
            let mut nodes = cluster.nodes();
            nodes.retain(|node| ["worker", "coordinator"].contains(&&*node.role));
            cluster.supervisor().stop();
            disks.extend(nodes.into_iter().map(|node| (node.role, SmallDisk::under(&node.dir))));
            disks.push(("store".into(), SmallDisk::under(&cluster.dir().join("data/store"))));
            cluster.resume(&on_five_seats(&OPTIONS));
            Plan::new(cluster.gateways())
        });
        fixture.carry_on("the start");
        let of = |wanted: &'static str| disks.iter().filter(move |(role, _)| role == wanted).map(|(_, disk)| disk);

        for role in ["worker", "store"] {
            of(role).for_each(SmallDisk::fill);
            fixture.endure(200);
            fixture.carry_on(&format!("filling every {role} disk"));
            fixture.end(&fixture.workers()[0], Node::kill);
            fixture.carry_on("killing the leader as well");
        }
        of("worker").chain(of("store")).for_each(SmallDisk::free);
        fixture.end(&fixture.workers()[0], Node::kill);
        fixture.carry_on("freeing them");

        for coordinator in of("coordinator").take(2) {
            coordinator.fill();
            fixture.endure(400);
            fixture.carry_on("filling a coordinator's disk");
            coordinator.free();
        }
        fixture.assert_promises_held();
    });
}

/// Fills one disk of a role, which stops nothing, and then all of them for longer than any node's patience or retries last.
fn outlast_full_disks(role: &str, meanwhile: fn(&Fixture)) {
    let mut disks = Vec::new();
    let options = ["--workers=2", WINDOW, ALWAYS_CHECKPOINTING];
    let fixture = Fixture::start_with(&options, |cluster| {
        let own = cluster.nodes().into_iter().filter(|node| node.role == role).map(|node| node.dir);
        let folders = Vec::from_iter(own.chain((role == "store").then(|| cluster.dir().join("data/store"))));
        cluster.supervisor().stop();
        disks.extend(folders.iter().map(|folder| SmallDisk::under(folder)));
        cluster.resume(&on_five_seats(&options));
        Plan::new(cluster.gateways())
    });
    fixture.carry_on("the start");
    disks[0].fill();
    fixture.endure(200);
    fixture.carry_on("filling one disk");
    disks[1..].iter().for_each(SmallDisk::fill);
    meanwhile(&fixture);
    std::thread::sleep(Duration::from_secs(65));
    disks.iter().for_each(SmallDisk::free);
    fixture.carry_on("freeing the disks");
    await_checkpoints_failing(&fixture, false);
    let is_set_aside = |disk: &SmallDisk| ["damaged", "records.old-1"].iter().any(|name| disk.0.join(name).exists());
    assert!(!disks.iter().any(is_set_aside), "a full disk was taken for a damaged one");
    fixture.assert_promises_held();
}

#[test]
fn coordinators_outlast_a_minute_of_full_disks() {
    in_namespaces(|| outlast_full_disks("coordinator", |_| {}));
}

#[test]
fn coordinators_that_restart_meanwhile_outlast_a_minute_of_full_disks() {
    in_namespaces(|| {
        outlast_full_disks("coordinator", |fixture| fixture.cluster.coordinators().iter().for_each(Node::kill))
    });
}

#[test]
fn the_store_outlasts_a_minute_of_a_full_disk() {
    in_namespaces(|| outlast_full_disks("store", |_| {}));
}

#[test]
fn nodes_go_on_when_they_cannot_print() {
    in_namespaces(|| {
        let mut disks = Vec::new();
        let fixture = Fixture::start_with(&OPTIONS, |cluster| {
            cluster.supervisor().stop();
            disks.extend(["logs", "data/store"].map(|folder| SmallDisk::under(&cluster.dir().join(folder))));
            cluster.resume(&on_five_seats(&OPTIONS));
            Plan::new(cluster.gateways())
        });
        fixture.carry_on("the start");
        // Emptied, or the last page of each would have room for a while.
        for file in fs::read_dir(&disks[0].0).unwrap() {
            File::create(file.unwrap().path()).unwrap();
        }
        let spared = || ["worker-1", "worker-2", "coordinator-1", "gateway-1"].map(|name| fixture.node(name).pid);
        let pids = spared();
        disks.iter().for_each(SmallDisk::fill);
        await_checkpoints_failing(&fixture, true);
        for name in ["worker-0", "coordinator-0", "gateway-0"] {
            fixture.end(name, Node::kill);
            fixture.carry_on(&format!("killing {name}"));
        }
        fixture.await_workers(3);
        assert_eq!(spared(), pids, "a node died of a full disk");
        disks.iter().for_each(SmallDisk::free);
        await_checkpoints_failing(&fixture, false);
        fixture.assert_promises_held();
    });
}

fn await_checkpoints_failing(fixture: &Fixture, are_failing: bool) {
    let url = format!("{}/v1/status", fixture.cluster.gateways()[1]);
    wait_for("the status to tell", || get(&url).ok().filter(|status| status["checkpoints_failing"] == are_failing));
}

#[test]
fn the_cache_and_then_the_store_leave_the_last_of_a_shared_disk_to_others() {
    in_namespaces(|| {
        let (folder, runtime) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let disk = SmallDisk::under(folder.path());
        let cache = open_cache(&disk.0.join("cache"), runtime.handle()).unwrap();
        let store = open_store(&StoreSpec::Folder(disk.0.join("store")), runtime.handle()).unwrap();
        let mebibytes_taken = |store: &dyn Store| {
            let put = |number: &u32| runtime.block_on(store.put(&number.to_string(), vec![1; 1 << 20].into()));
            (0..).take_while(|number| put(number).is_ok()).count()
        };
        assert_eq!([&*cache, &*store, &*cache].map(mebibytes_taken), [180, 10, 0]);
    });
}

#[test]
fn a_gateway_whose_disk_is_full_refuses_flags_and_keeps_its_audit_log_whole() {
    in_namespaces(|| {
        let folder = tempfile::tempdir().unwrap();
        let (disk, cluster) = (SmallDisk::under(folder.path()), Cluster::start(BINARY, &["--workers=1"]));
        let (ports, audit_log) = (Ports::reserve(), disk.0.join("audit_log"));
        let address = format!("127.0.0.1:{}", ports.at(0));
        let arguments = ["gateway", "--config", "tidewater.toml", "--listen", &address, "--audit"];
        let _gateway = Process::spawn(Command::new(BINARY).args(arguments).arg(&audit_log).current_dir(cluster.dir()));
        let send = |rows: &str| {
            let request = agent().post(format!("http://{address}/v1/updates")).content_type("text/csv");
            request.send(format!("source,seq,op,src,dst,weight,time\n{rows}")).ok().map(|answer| answer.status())
        };
        let flags = String::from_iter((0..1000).map(|seq| format!("a,{seq},flag,{seq},,,\n")));

        wait_for("a first flag", || send("b,0,flag,1,,,").filter(|&status| status == 200));
        disk.fill();
        assert_eq!([&*flags, "b,1,insert,1,2,,"].map(|rows| send(rows).unwrap()), [503, 200]);
        disk.free();
        assert_eq!(send(&flags).unwrap(), 200);
        for line in fs::read_to_string(audit_log).unwrap().lines() {
            assert!(serde_json::from_str::<serde_json::Value>(line).is_ok(), "{line}");
        }
    });
}

#[test]
fn an_idle_gateway_knows_when_the_logs_disk_is_full() {
    in_namespaces(|| {
        let mut cluster = Cluster::start(BINARY, &["--workers=1"]);
        cluster.supervisor().stop();
        let disk = SmallDisk::under(&cluster.dir().join("data"));
        cluster.resume(&["--workers=1"]);
        let url = format!("{}/v1/status?min_superstep=0", cluster.gateways()[0]);
        let is_well = || Some(["running", "unstable"].contains(&get(&url).ok()?["health"]["state"].as_str()?));
        let await_well = |wanted| wait_for("the health to change", || is_well().filter(|&is_well| is_well == wanted));
        await_well(true);
        disk.fill();
        await_well(false);
        disk.free();
        await_well(true);
    });
}

#[test]
fn in_a_stall_writes_are_taken_until_the_logs_disks_are_down_to_their_margin_and_none_is_lost() {
    in_namespaces(|| {
        let options = on_five_seats(&["--workers=1"]);
        let mut cluster = Cluster::start(BINARY, &options);
        let folders = Vec::from_iter(cluster.coordinators().iter().map(|it| cluster.dir().join("data").join(&it.name)));
        cluster.supervisor().stop();
        let disks = Vec::from_iter(folders.iter().map(|folder| SmallDisk::under(folder)));
        cluster.resume(&options);
        let url = &cluster.gateways()[0];
        calls_at(url, wait_for("a first write", || send_calls(url, 0..1).ok()));

        let worker = cluster.node("worker-0");
        worker.freeze();
        // The margin is an eighth of a disk.
        disks.iter().for_each(|disk| disk.leave(26 << 20));
        let batch = |number: u64| send_calls(url, 1 + 5000 * number..1 + 5000 * (number + 1));
        let (taken, refusal) = (0..2000).find_map(|number| Some((number, batch(number).err()?))).unwrap();
        assert!(taken > 0 && refusal.0 == 503 && refusal.2.contains("no room"), "after {taken} batches: {refusal:?}");
        disks.iter().for_each(|disk| fs::write(disk.0.join("proof of room"), vec![1; 16 << 20]).unwrap());

        worker.thaw();
        disks.iter().for_each(SmallDisk::free);
        let position = wait_for("writes to be taken again", || batch(taken).ok());
        assert_eq!(calls_at(url, position), 1 + 5000 * (taken + 1));
    });
}

/// A folder that has been moved, with its content, onto a small file system in memory.
pub struct SmallDisk(pub PathBuf);

impl SmallDisk {
    pub fn under(folder: &Path) -> Self {
        let aside = tempfile::tempdir().unwrap();
        copy_folder(folder, aside.path());
        shell(&format!("mount -t tmpfs -o size=200m tmpfs '{}'", folder.display()));
        copy_folder(aside.path(), folder);
        Self(folder.into())
    }

    pub fn fill(&self) {
        let mut ballast = File::create(self.0.join("ballast")).unwrap();
        while ballast.write_all(&[1; 1 << 16]).is_ok() {}
    }

    /// Fills it but for so many bytes.
    pub fn leave(&self, bytes: u64) {
        self.fill();
        let ballast = File::options().write(true).open(self.0.join("ballast")).unwrap();
        ballast.set_len(ballast.metadata().unwrap().len() - bytes).unwrap();
    }

    pub fn free(&self) {
        fs::remove_file(self.0.join("ballast")).unwrap();
    }
}
