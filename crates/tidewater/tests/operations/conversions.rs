//! The logs that earlier releases kept in a folder or on Kafka become seats.
//!
//! `samples/logs/make.sh` made the old ones. Each has the batches 0 and 1.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::producer::{FutureProducer, FutureRecord};
use tempfile::TempDir;
use tidewater_client::{Client, Wanted};
use tidewater_harness::{Cluster, Folder, PATIENCE, Ports, Process, wait_for};
use tidewater_storage::{KafkaSpec, LogSpec, open_log};
use tokio::runtime::Handle;

use crate::roles::Site;
use crate::{BATCH_EDGES, BINARY, assert_refused, extend_and_check, tidewater};

const ONE_WORKER: [&str; 1] = ["--workers=1"];
const MAY_LACK: &str = "may lack acknowledged writes";

/// The archive, unpacked, and which of its clusters is meant.
pub struct Sample(TempDir, &'static str);

impl Sample {
    pub fn unpack(log: &'static str) -> Self {
        let (folder, archive) =
            (TempDir::new().unwrap(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/logs/stored.tar.xz"));
        assert!(Command::new("tar").args(["-xJf", archive]).current_dir(&folder).status().unwrap().success());
        Self(folder, log)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(self.1).join(name)
    }

    /// The same, as it was before the last batch.
    fn earlier(&self, name: &str) -> PathBuf {
        self.0.path().join("earlier").join(self.1).join(name)
    }

    /// The flag by which a node is of its cluster.
    pub fn name(&self) -> String {
        let settings: toml::Table = fs::read_to_string(self.path("tidewater.toml")).unwrap().parse().unwrap();
        format!("--cluster={}", settings["cluster"]["name"].as_str().unwrap())
    }

    /// A cluster that has been killed, and has this folder.
    fn stopped(&self) -> Cluster {
        let mut cluster = Cluster::start(BINARY, &ONE_WORKER);
        cluster.supervisor().stop();
        copy(&self.path(""), cluster.dir());
        cluster
    }

    /// The cluster must be the same one, must not have gone back, and must go on.
    pub async fn assert_resumed(&self, client: &Client) {
        let old = fs::read(self.0.path().join(self.1).with_extension("status")).unwrap();
        let old: serde_json::Value = serde_json::from_slice(&old).unwrap();
        let new = client.status(Wanted::LATEST).await.unwrap();
        assert_eq!(serde_json::to_value(&new.value).unwrap()["cluster"], old["cluster"]);
        assert!(new.superstep >= old["superstep"].as_u64().unwrap() && new.value.edges >= 2 * BATCH_EDGES);
        extend_and_check(client, 2).await;
    }
}

fn assert_exact(cluster: &Cluster) {
    let output = tidewater(&["verify", "--url", &cluster.gateways()[0]]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

pub fn copy(from: &Path, to: &Path) {
    drop(fs::remove_dir_all(to));
    fs::create_dir_all(to.parent().unwrap()).unwrap();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[track_caller]
fn assert_no_start(cluster: &mut Cluster, options: &[&str], words: &str) {
    let mut attempt = cluster.attempt(options);
    assert!(!attempt.wait().success() && attempt.output().contains(words));
}

#[tokio::test]
async fn a_local_log_becomes_three_seats_and_then_five_though_each_conversion_is_killed_at_every_step() {
    let sample = Sample::unpack("local");
    let mut cluster = sample.stopped();
    let (client, three, five) = (cluster.client(), ["--workers=1", "--log=local"], ["--workers=1", "--coordinators=5"]);
    for (options, seat) in [(&three, "log"), (&five, "log-resized-1")] {
        for sign in
            [format!("coordinator-0/{seat}.new"), format!("coordinator-0/{seat}"), format!("coordinator-2/{seat}")]
        {
            let (_attempt, sign) = (cluster.attempt(options), cluster.dir().join("data").join(sign));
            // The usual pause between two looks is longer than a whole conversion.
            wait_for("a step", || {
                (0..100_000).any(|_| sign.exists() || sign.with_extension("").exists()).then_some(())
            });
        }
        cluster.resume(options);
        sample.assert_resumed(&client).await;
        assert_exact(&cluster);
        cluster.crash();
    }
    cluster.resume(&ONE_WORKER);
    extend_and_check(&client, 3).await;
    assert_eq!(cluster.coordinators().len(), 5);
    assert!(cluster.dir().join("data/log/updates").is_dir());
    cluster.crash();
    cluster.resume(&["--workers=1", "--coordinators=3"]);
    extend_and_check(&client, 4).await;
}

#[tokio::test]
async fn a_folder_that_had_kafka_gets_five_seats_though_any_one_broker_has_a_bad_disk() {
    let sample = Sample::unpack("kafka");
    for (number, harm) in ["none", "old", "empty", "damaged", "old"].into_iter().enumerate() {
        let (mut cluster, broker) = (sample.stopped(), format!("kafka/broker-{number}"));
        let disk = cluster.dir().join(&broker);
        match harm {
            "old" => copy(&sample.earlier(&broker), &disk),
            "empty" => fs::remove_dir_all(disk).unwrap(),
            "damaged" => {
                let open = |log| {
                    fs::File::options()
                        .write(true)
                        .open(disk.join(format!("member-0/data/tidewater-{log}-0/{:020}.log", 0)))
                };
                assert!(
                    ["updates", "control"]
                        .into_iter()
                        .flat_map(open)
                        .map(|file| file.write_all_at(b"x", 70).unwrap())
                        .count()
                        > 0
                );
            }
            _ => assert_no_start(&mut cluster, &["--log=kafka"], "`tidewater convert`"),
        }
        cluster.resume(&ONE_WORKER);
        sample.assert_resumed(&cluster.client()).await;
        assert_exact(&cluster);
        let roles = Vec::from_iter(cluster.nodes().into_iter().map(|node| node.role));
        assert_eq!(roles, [&["coordinator"; 5][..], &["worker", "gateway", "gateway"]].concat());
    }
}

#[tokio::test]
async fn logs_that_have_gone_back_are_not_converted() {
    for (log, place) in [("local", "data/log/updates"), ("kafka", "kafka")] {
        let sample = Sample::unpack(log);
        let mut cluster = sample.stopped();
        copy(&sample.earlier(place), &cluster.dir().join(place));
        assert_no_start(&mut cluster, &ONE_WORKER, MAY_LACK);
        fs::remove_dir_all(cluster.dir().join(place)).unwrap();
        assert_no_start(&mut cluster, &ONE_WORKER, MAY_LACK);
        copy(&sample.path(place), &cluster.dir().join(place));
        cluster.resume(&ONE_WORKER);
        sample.assert_resumed(&cluster.client()).await;
    }
}

#[tokio::test]
async fn the_first_coordinator_converts_a_shared_folder_and_another_takes_its_seats_over() {
    let (sample, site) = (Sample::unpack("local"), Site::new(""));
    let (name, folder) = (sample.name(), site.folder.path());
    let listed = format!("--coordinators=127.0.0.1:{},127.0.0.1:{}", site.ports.at(1), site.ports.at(2));
    let coordinator = |number: u16| {
        let (listen, dir) = (format!("--listen=127.0.0.1:{}", site.ports.at(1 + number)), format!("--dir={number}"));
        site.command(&["coordinator", &name, &listed, &listen, &dir, "--programs=fraud"])
    };
    for (old, new) in [("log", "log"), ("store", "store"), ("coordinator-0", "0"), ("coordinator-1", "1")] {
        copy(&sample.path("data").join(old), &folder.join(new));
    }
    copy(&sample.earlier("data/log/updates"), &folder.join("log/updates"));
    assert_refused(&mut coordinator(0), MAY_LACK);
    assert!(folder.join("log/control").is_dir(), "the earlier release could not rebuild it");
    copy(&sample.path("data/log/updates"), &folder.join("log/updates"));

    let mut coordinators = [0, 1].map(|number| Process::spawn(&mut coordinator(number)));
    let _others = ["worker", "gateway"].map(|role| site.start(&[role, &name, &listed]));
    sample.assert_resumed(&site.client()).await;
    assert!(folder.join("log/updates").is_file(), "a node of the earlier release could write there");
    assert!(coordinators.iter().all(|it| it.output().contains("not the loss of that disk")));

    let host = coordinators.iter_mut().find(|it| it.output().contains("keeps the log in")).unwrap();
    host.crash();
    fs::remove_dir_all(folder.join("log/seat-0")).unwrap();
    extend_and_check(&site.client(), 3).await;
}

#[tokio::test]
async fn a_shared_folder_is_not_converted_on_the_word_of_a_coordinator_that_missed_the_last_writes() {
    let (sample, site) = (Sample::unpack("local"), Site::new(""));
    let (name, folder) = (sample.name(), site.folder.path());
    let coordinator = |number: u16| {
        let (listen, dir) = (format!("--listen=127.0.0.1:{}", site.ports.at(1 + number)), format!("--dir={number}"));
        site.start(&["coordinator", &name, &listen, &dir, "--programs=fraud"])
    };
    // The sample's store has no anchors, so only the coordinators' `dir`s know of those writes.
    copy(&sample.earlier("data/log"), &folder.join("log"));
    copy(&sample.path("data/store"), &folder.join("store"));
    copy(&sample.path("data/coordinator-1"), &folder.join("1"));

    let mut ignorant = coordinator(0);
    wait_for("its decision", || {
        ["waiting for more coordinators", "keeps the log in"]
            .iter()
            .any(|it| ignorant.output().contains(it))
            .then_some(())
    });
    assert!(folder.join("log/control").is_dir(), "{}", ignorant.output());
    let mut knowing = coordinator(1);
    assert!(!knowing.wait().success() && knowing.output().contains(MAY_LACK), "{}", knowing.output());
    assert!(ignorant.stop().success());
}

#[tokio::test]
async fn a_folder_whose_kafka_was_outside_it_is_converted_from_there() {
    let (sample, kafka, ports) = (Sample::unpack("local"), Folder::default(), Ports::reserve());
    let _nodes = [1, 2].map(|id| {
        let mut node =
            tidewater(&["kafka", "node", "--new", "--host=127.0.0.1", "--set=broker.session.timeout.ms=300000"]);
        node.args([format!("--id={id}"), format!("--port={}", ports.at(id)), format!("--dir={id}")]);
        Process::spawn(node.arg(format!("--controllers=1@127.0.0.1:{}", ports.at(1))).current_dir(&kafka))
    });
    let url = format!("kafka://127.0.0.1:{}/calls", ports.at(2));
    let spec: KafkaSpec = url.parse().unwrap();
    let admin: AdminClient<_> = spec.layered_config(&[], &[]).create().unwrap();
    let producer: FutureProducer = spec.producer_config().create().unwrap();
    wait_for("the broker", || admin.inner().fetch_metadata(None, PATIENCE).ok().filter(|it| !it.brokers().is_empty()));
    for name in ["updates", "control"] {
        let (topic, options) = (format!("calls-{name}"), AdminOptions::new().request_timeout(Some(PATIENCE)));
        admin.create_topics([&NewTopic::new(&topic, 1, TopicReplication::Fixed(1))], &options).await.unwrap();
        let log = open_log(&LogSpec::Folder(sample.path("data/log")), name, &Handle::current()).unwrap();
        let mut reader = log.read_after(0);
        for _ in 0..log.end_hint().await.unwrap() {
            let payload = reader.next().await.unwrap().payload;
            producer.send(FutureRecord::<(), [u8]>::to(&topic).payload(&payload), PATIENCE).await.unwrap();
        }
    }

    let mut cluster = sample.stopped();
    let file = cluster.dir().join("tidewater.toml");
    let settings = fs::read_to_string(&file).unwrap().replace("/sample/local/data/log", &url);
    fs::remove_dir_all(cluster.dir().join("data/log")).unwrap();
    fs::write(cluster.dir().join("data/log-kind"), "kafka://...").unwrap();
    fs::write(&file, settings.replace("name = \"local-", "name = \"staging-")).unwrap();
    assert_no_start(&mut cluster, &ONE_WORKER, "belong to the cluster called");
    fs::write(&file, settings).unwrap();
    assert_refused(tidewater(&["gateway", "--config"]).arg(&file), "`tidewater convert`");
    cluster.resume(&ONE_WORKER);
    sample.assert_resumed(&cluster.client()).await;
    assert_eq!(cluster.coordinators().len(), 5);
}

#[tokio::test]
async fn seats_are_backed_up_restored_and_rebuilt_and_do_not_start_without_most_of_their_disks() {
    let (mut cluster, backup) = (Cluster::start(BINARY, &ONE_WORKER), Folder::default());
    let place = backup.path().join("backup").display().to_string();
    extend_and_check(&cluster.client(), 0).await;
    assert!(tidewater(&["backup", "--out", &place, "--url", &cluster.gateways()[0]]).status().unwrap().success());
    extend_and_check(&cluster.client(), 1).await;
    cluster.crash();
    let logs = [0, 1].map(|number| cluster.dir().join(format!("data/coordinator-{number}/log")));
    let away = cluster.dir().join("away");
    fs::remove_dir_all(&logs[0]).and_then(|()| fs::rename(&logs[1], &away)).unwrap();
    assert_no_start(&mut cluster, &ONE_WORKER, "coordinator-1 have lost it");
    let mut refused = Process::spawn(tidewater(&["rebuild", "--dir"]).arg(cluster.dir()));
    assert!(!refused.wait().success() && refused.output().contains("--accept-loss"), "{}", refused.output());
    fs::remove_dir_all(&logs[1]).and_then(|()| fs::rename(&away, &logs[1])).unwrap();
    assert!(tidewater(&["rebuild", "--dir"]).arg(cluster.dir()).status().unwrap().success());
    cluster.resume(&ONE_WORKER);
    extend_and_check(&cluster.client(), 2).await;
    drop(cluster);

    let restored = Cluster::start(BINARY, &["--workers=1", "--restore", &place]);
    assert_eq!(restored.client().status(Wanted::LATEST).await.unwrap().value.edges, BATCH_EDGES);
    extend_and_check(&restored.client(), 1).await;
    assert_exact(&restored);
}
