//! Checkpoints rot or vanish, and the store that holds them freezes and dies.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::{Signal, kill_process};
use tidewater_checker::Check;
use tidewater_harness::{Node, Ports, Process, wait_for, weed_server};

use crate::fixture::{ALWAYS_CHECKPOINTING, Fixture, WHOLE_RECOVERIES, WINDOW, agent, get};
use crate::site::with_credentials;

/// What becomes of a file's bytes, given those of another. Nothing means that it is deleted.
type Rot = fn(Vec<u8>, &[u8]) -> Option<Vec<u8>>;

#[test]
fn checkpoints_are_corrupted_cut_short_mixed_up_and_deleted() {
    let fixture = Fixture::start(&["--workers=3", WHOLE_RECOVERIES, WINDOW, ALWAYS_CHECKPOINTING]);
    let flip: Rot = |mut bytes, _| {
        let middle = bytes.len() / 2;
        bytes.get_mut(middle).into_iter().for_each(|byte| *byte ^= 1);
        Some(bytes)
    };
    let rots: [(&str, Rot); 4] = [
        ("a flipped bit", flip),
        ("half its length", |bytes, _| Some(bytes[..bytes.len() / 2].into())),
        ("another's content", |_, other| Some(other.into())),
        ("nothing left", |_, _| None),
    ];
    for (what, rot) in rots {
        for one_in in [5, 1] {
            fixture.await_workers(3);
            let store = fixture.cluster.dir().join("data/store");
            fixture.endure(100);
            wait_for("checkpoints", || (files(&store).len() > 5).then_some(()));
            let workers: Vec<_> = fixture.named("worker").iter().map(|name| fixture.node(name)).collect();
            workers.iter().for_each(Node::freeze);
            // The same objects rot in the store and in every worker's cache.
            for folder in workers.iter().map(|worker| &worker.dir).chain([&store]) {
                let files = files(folder);
                let contents: Vec<_> = files.iter().map(|file| fs::read(file).unwrap_or_default()).collect();
                for (index, file) in files.iter().enumerate().filter(|(_, file)| lot(file).is_multiple_of(one_in)) {
                    // The coordinator may collect a file at any moment.
                    _ = match rot(contents[index].clone(), &contents[(index + 1) % files.len()]) {
                        Some(bytes) => fs::write(file, bytes),
                        None => fs::remove_file(file),
                    };
                }
            }
            workers.iter().for_each(Node::kill);
            workers.iter().for_each(|worker| _ = fixture.cluster.successor(worker));
            fixture.carry_on(&format!("one object in {one_in} had {what}"));
        }
    }
    fixture.assert_promises_held();
}

#[test]
fn a_trimmed_log_recovers_from_checkpoints_and_halts_without_them() {
    let options = ["--workers=3", WHOLE_RECOVERIES, WINDOW, ALWAYS_CHECKPOINTING, "--trim-after=1s"];
    let mut fixture = Fixture::start(&options);
    // Reading the log from its start is refused once the start has gone.
    let log = format!("{}/v1/log?cutoff=1", fixture.cluster.gateways()[0]);
    let is_refused = |response: ureq::http::Response<_>| !response.status().is_success();
    wait_for("a trim", || agent().get(&log).call().is_ok_and(is_refused).then_some(()));
    fixture.named("worker").iter().for_each(|name| fixture.end(name, Node::wipe));
    fixture.carry_on("wiping every worker");
    fixture.endure(300);
    fixture.await_workers(3);
    fixture.carry_on("all workers are back");

    let workers: Vec<_> = fixture.named("worker").iter().map(|name| fixture.node(name)).collect();
    workers.iter().for_each(Node::freeze);
    files(&fixture.cluster.dir().join("data/store")).into_iter().for_each(|file| drop(fs::remove_file(file)));
    workers.iter().for_each(Node::wipe);
    let unreached = format!("{}/v1/status?min_cutoff={}&wait_ms=0", fixture.cluster.gateways()[0], u64::MAX);
    wait_for("a halt", || get(&unreached).err().filter(|refusal| refusal.contains("the cluster has halted")));
    assert!(fixture.cluster.supervisor().stop().success());
    assert_eq!(fixture.abandon(), [Check::Progress]);
}

#[test]
fn the_store_freezes_and_dies() {
    with_credentials("tidewater", "only-for-tests", || {
        let (ports, disk) = (Ports::reserve_for_seaweed(), tempfile::tempdir().unwrap());
        let server = start_seaweed(&ports, disk.path());
        let store = format!("--store=s3://tide/checkpoints?endpoints=http://127.0.0.1:{}", ports.at(6));
        let fixture = Fixture::start(&["--workers=3", WHOLE_RECOVERIES, WINDOW, ALWAYS_CHECKPOINTING, &store]);
        let lose_a_disk = |when: &str| {
            fixture.end(&fixture.await_workers(3)[0], Node::wipe);
            fixture.carry_on(&format!("wiping the leader {when}"));
        };
        let stored = || files(disk.path()).into_iter().any(|file| is_volume_with_checkpoints(&file));
        wait_for("a checkpoint in the store", || stored().then_some(()));
        lose_a_disk("with the store well");

        // While the store is down, the cluster carries on without a worker that comes back late. So each outage begins
        // with all three at work.
        fixture.await_workers(3);
        kill_process(server.pid(), Signal::STOP).unwrap();
        fixture.endure(600);
        fixture.carry_on("freezing the store");
        lose_a_disk("with the store frozen");
        kill_process(server.pid(), Signal::CONT).unwrap();
        lose_a_disk("as the store thaws");

        fixture.await_workers(3);
        drop(server);
        fixture.endure(100);
        fixture.carry_on("killing the store");
        lose_a_disk("with the store dead");
        let _server = start_seaweed(&ports, disk.path());
        lose_a_disk("with the store back");
        fixture.assert_promises_held();
    });
}

/// One server with the bucket `tide`. Its S3 port is the seventh.
fn start_seaweed(ports: &Ports, disk: &Path) -> Process {
    let server = Process::spawn(&mut weed_server(disk, ports.at(0)));
    let put = |url: String| agent().put(url).send("probe").ok().filter(|response| response.status().is_success());
    wait_for("the bucket", || put(format!("http://127.0.0.1:{}/buckets/tide/probe", ports.at(4))));
    wait_for("the S3 server", || agent().get(format!("http://127.0.0.1:{}", ports.at(6))).call().ok());
    server
}

fn is_volume_with_checkpoints(file: &Path) -> bool {
    file.extension().is_some_and(|end| end == "dat") && file.metadata().is_ok_and(|about| about.len() > 10_000)
}

fn files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut found: Vec<_> = entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect();
    found.sort();
    found
}

fn lot(file: &Path) -> u64 {
    xxhash_rust::xxh3::xxh3_64(file.file_name().unwrap().as_encoded_bytes())
}
