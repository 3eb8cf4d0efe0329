//! Three controllers and four brokers, each under a `tidewater kafka node` of its own.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::metadata::Metadata;
use tempfile::TempDir;
use tidewater_harness::{PATIENCE, Ports, Process, post_mortem, wait_for};
use tidewater_storage::KafkaSpec;

use crate::BINARY;
use crate::site::{CoreShare, shell};

/// Each is also the offset of its machine's port.
pub const CONTROLLERS: [u16; 3] = [1, 2, 3];
pub const BROKERS: [u16; 4] = [11, 12, 13, 14];
pub const FIFTH_BROKER: u16 = 15;
const ZONES: [&[u16]; 3] = [&[1, 11, 12], &[2, FIFTH_BROKER], &[3, 13, 14]];
/// Files that a test may put beside the settings: its clients' properties, and a library for every node to load.
pub const CLIENT_PROPERTIES: &str = "client.properties";
pub const PRELOADED: &str = "preloaded.so";

pub struct Machines {
    running: BTreeMap<u16, Process>,
    folder: TempDir,
    ports: Ports,
    _cores: CoreShare,
}

impl Machines {
    fn new(settings: fn(&Path) -> Vec<String>) -> Self {
        let (cores, folder) = (CoreShare::take(), tempfile::tempdir().unwrap());
        fs::write(folder.path().join("settings"), settings(folder.path()).join("\n")).unwrap();
        Self { running: BTreeMap::new(), folder, ports: Ports::reserve(), _cores: cores }
    }

    pub fn found_in_zones() -> Self {
        let mut machines = Self::new(|_| Vec::new());
        machines.start_in_zones(&ZONES.concat());
        machines.await_votes(&CONTROLLERS);
        machines
    }

    pub fn start_in_zones(&mut self, machines: &[u16]) {
        for &machine in machines {
            let zone = ZONES.iter().position(|zone| zone.contains(&machine)).unwrap();
            self.start_with(machine, machine, &[&format!("--zone=zone-{zone}")]);
        }
    }

    pub fn found(settings: fn(&Path) -> Vec<String>) -> Self {
        let mut machines = Self::new(settings);
        machines.start(&CONTROLLERS);
        machines.start(&BROKERS);
        machines.await_votes(&CONTROLLERS);
        machines
    }

    pub fn url(&self, prefix: &str) -> String {
        self.url_of(&BROKERS.map(|id| self.address(id)).join(","), prefix)
    }

    fn url_of(&self, brokers: &str, prefix: &str) -> String {
        let properties = self.provided(CLIENT_PROPERTIES).map(|file| format!("?properties={}", file.display()));
        format!("kafka://{brokers}/{prefix}{}", properties.unwrap_or_default())
    }

    fn provided(&self, name: &str) -> Option<PathBuf> {
        Some(self.folder.path().join(name)).filter(|file| file.exists())
    }

    pub fn disk(&self, machine: u16) -> PathBuf {
        self.folder.path().join(machine.to_string())
    }

    /// Files may come and go meanwhile, as with any copy of a running disk.
    pub fn snapshot(&self, machine: u16) -> TempDir {
        let copy = tempfile::tempdir().unwrap();
        Command::new("cp").arg("-a").arg(self.disk(machine).join(".")).arg(copy.path()).output().unwrap();
        copy
    }

    pub fn start(&mut self, machines: &[u16]) {
        machines.iter().for_each(|&machine| self.start_with(machine, machine, &[]));
    }

    pub fn start_with(&mut self, machine: u16, id: u16, options: &[&str]) {
        self.spawn(machine, id, &CONTROLLERS.map(|id| self.address(id)), options);
    }

    /// Starts a broker whose keeper reaches the controllers at these addresses. Kafka itself uses their own.
    pub fn start_through(&mut self, broker: u16, addresses: &[String; 3]) {
        let direct = CONTROLLERS.map(|id| self.address(id)).join(",");
        self.spawn(broker, broker, addresses, &[&format!("--set=controller.quorum.bootstrap.servers={direct}")]);
    }

    fn spawn(&mut self, machine: u16, id: u16, addresses: &[String; 3], options: &[&str]) {
        let controllers = [0, 1, 2].map(|index| format!("{}@{}", CONTROLLERS[index], addresses[index])).join(",");
        let mut command = Command::new(BINARY);
        command.args(["kafka", "node", "--new", "--host=127.0.0.1", "--controllers", &controllers]).args(options);
        command.args([format!("--id={id}"), format!("--port={}", self.ports.at(machine))]);
        command.arg("--dir").arg(self.disk(machine)).arg("--settings").arg(self.folder.path().join("settings"));
        if let Some(library) = self.provided(PRELOADED) {
            command.env("LD_PRELOAD", library).env("MACHINE_DISK", self.disk(machine));
        }
        assert!(self.running.insert(machine, Process::spawn(&mut command)).is_none());
    }

    /// Gives a stopped machine an empty disk and this id, and waits until it has taken over.
    pub fn replace(&mut self, machine: u16, id: u16) {
        fs::remove_dir_all(self.disk(machine)).unwrap();
        self.start_with(machine, id, &[&format!("--replaces={machine}")]);
        self.await_words(machine, "has taken over", 1);
    }

    /// Waits until Kafka's own processes have gone too. Each has its machine's folder among its arguments.
    pub fn kill(&mut self, machines: &[u16]) {
        machines.iter().for_each(|machine| drop(self.running.remove(machine)));
        let folders = Vec::from_iter(machines.iter().map(|&machine| format!("{}/", self.disk(machine).display())));
        wait_for("Kafka to die with its parents", || {
            let processes = fs::read_dir("/proc").unwrap().flatten();
            let mut commands = processes.flat_map(|process| fs::read_to_string(process.path().join("cmdline")));
            let is_any_left = commands.any(|command| folders.iter().any(|folder| command.contains(folder)));
            (!is_any_left && !machines.iter().any(|&machine| self.is_listening(machine))).then_some(())
        });
    }

    /// Signals a machine's Kafka, and not its keeper or relay.
    pub fn signal(&self, machine: u16, name: &str) {
        let folder = format!("{}/", self.disk(machine).display());
        let is_kafka =
            |command: String| command.starts_with("java\0") && command.contains(&format!("kafka.Kafka\0{folder}"));
        let mut processes = fs::read_dir("/proc").unwrap().flatten();
        let java = processes.find(|process| fs::read_to_string(process.path().join("cmdline")).is_ok_and(is_kafka));
        shell(&format!("kill -{name} {}", java.unwrap().file_name().display()));
    }

    /// Signals a machine's keeper, and not its Java.
    pub fn signal_keeper(&self, machine: u16, name: &str) {
        shell(&format!("kill -{name} {}", self.running[&machine].pid().as_raw_nonzero()));
    }

    /// Kills everything, this broker only once it leads every partition alone.
    pub fn stop_all(&mut self, last: u16) {
        self.kill(&Vec::from_iter(BROKERS.into_iter().filter(|&id| id != last)));
        self.await_in_sync(last, 1);
        self.kill(&Vec::from_iter(self.running.keys().copied()));
    }

    pub fn await_listening(&self, machines: &[u16]) {
        wait_for("nodes to listen", || machines.iter().all(|&machine| self.is_listening(machine)).then_some(()));
    }

    pub fn output(&self, machine: u16) -> String {
        self.running[&machine].output()
    }

    #[track_caller]
    pub fn await_words(&self, machine: u16, words: &str, times: usize) {
        wait_for(words, || (self.output(machine).matches(words).count() >= times).then_some(()));
    }

    #[track_caller]
    pub fn await_votes(&self, controllers: &[u16]) {
        controllers.iter().for_each(|&id| self.await_words(id, "has its vote", 1));
    }

    /// Waits until every controller has its vote, and every broker has every partition in sync.
    #[track_caller]
    pub fn await_whole(&self) {
        self.await_votes(&CONTROLLERS);
        BROKERS.into_iter().for_each(|id| self.await_in_sync(id, 4));
    }

    /// Waits until this broker says that every partition has a leader and exactly this many replicas in sync.
    #[track_caller]
    pub fn await_in_sync(&self, broker: u16, count: usize) {
        wait_for(&format!("broker {broker} to see {count} replicas in sync"), || {
            let partitions = self.partitions(broker)?;
            partitions.values().all(|&(leader, in_sync)| leader >= 0 && in_sync == count).then_some(())
        });
    }

    /// Waits until this broker says that it is the only one alive, and that no partition has a leader.
    #[track_caller]
    pub fn await_leaderless(&self, broker: u16) {
        wait_for(&format!("broker {broker} to be left alone"), || {
            let metadata = self.metadata(broker)?;
            let is_alone = metadata.brokers().iter().map(|it| it.id()).eq([i32::from(broker)]);
            let mut partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
            (is_alone && partitions.all(|partition| partition.leader() < 0)).then_some(())
        });
    }

    /// The broker that leads the updates.
    pub fn leader(&self) -> u16 {
        wait_for("a leader", || self.partitions(BROKERS[0])?.get("tidewater-updates")?.0.try_into().ok())
    }

    /// Asks how far a controller's log reaches, without TLS or a login.
    pub fn assert_strangers_learn_nothing(&self, controller: u16) {
        let mut stream = TcpStream::connect(self.address(controller)).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.write_all(&[0, 0, 0, 13, 0, 55, 0, 2, 0, 0, 0, 1, 255, 255, 0, 1, 0]).unwrap();
        let mut answer = Vec::new();
        drop(stream.read_to_end(&mut answer));
        assert!(answer.first().is_none_or(|&kind| kind == 21), "this is no alert of TLS: {answer:?}");
    }

    /// Each topic's leader, and how many of its replicas are in sync.
    fn partitions(&self, broker: u16) -> Option<BTreeMap<String, (i32, usize)>> {
        let metadata = self.metadata(broker)?;
        let topics = metadata.topics().iter().filter_map(|topic| Some((topic.name(), topic.partitions().first()?)));
        let topics = BTreeMap::from_iter(topics.map(|(name, it)| (name.into(), (it.leader(), it.isr().len()))));
        (!topics.is_empty()).then_some(topics)
    }

    fn metadata(&self, broker: u16) -> Option<Metadata> {
        let spec: KafkaSpec = self.url_of(&self.address(broker), "").parse().unwrap();
        let client: BaseConsumer = spec.layered_config(&[], &[]).create().unwrap();
        client.fetch_metadata(None, Duration::from_secs(2)).ok()
    }

    fn is_listening(&self, machine: u16) -> bool {
        TcpStream::connect(self.address(machine)).is_ok()
    }

    pub fn address(&self, machine: u16) -> String {
        format!("127.0.0.1:{}", self.ports.at(machine))
    }
}

impl Drop for Machines {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.folder.disable_cleanup(true);
            self.running.values_mut().for_each(|node| drop(node.show_output()));
            eprintln!("the nodes' folders, with Kafka's logs, are kept in {}", self.folder.path().display());
            post_mortem(self.folder.path(), &[]);
        }
    }
}

/// The settings for controllers that demand TLS and a password, with keys in a store that only Java reads.
pub fn secure_controllers(folder: &Path) -> Vec<String> {
    let keys = folder.join("keys.jks").display().to_string();
    shell(&format!(
        "keytool -genkeypair -keystore '{keys}' -storetype JKS -storepass password -keypass password -keyalg EC \
         -dname CN=kafka -ext SAN=IP:127.0.0.1"
    ));
    let login =
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=ann password=open user_ann=open";
    vec![
        "listener.security.protocol.map=CONTROLLER:SASL_SSL,PLAINTEXT:PLAINTEXT".into(),
        "sasl.enabled.mechanisms=PLAIN".into(),
        "sasl.mechanism.controller.protocol=PLAIN".into(),
        format!("listener.name.controller.plain.sasl.jaas.config={login};"),
        format!("ssl.keystore.location={keys}"),
        format!("ssl.truststore.location={keys}"),
        "ssl.keystore.password=password".into(),
        "ssl.truststore.password=password".into(),
    ]
}
