//! One Kafka process and its folder.

use std::fmt::Write;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use rustix::process::{Pid, Signal, kill_process};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128;

use crate::bootstrap_proxy::BootstrapProxy;
use crate::gate::Gate;
use crate::{Error, Jars, at, disk, listeners, run, sync_tree, zones};

/// A script that runs the command in its arguments, and kills it when standard input closes. The parent holds the other
/// end of that pipe, so a node dies with its parent even if the parent is killed.
///
/// A parent that reaps the command writes a line instead, since the id may be a stranger's from then on.
const DIE_WITH_PARENT: &str = r#"exec 3<&0; { read -r _ <&3 || kill -9 $$; } 2>/dev/null & exec "$@" </dev/null 3<&-"#;
/// Goes before it, so that a node has its process while it waits to be allowed to start.
const AWAIT_RELEASE: &str = "read -r _ || exit";
/// Java interprets a method until its 200th call. A node that is short of CPU gets few requests, so it would go on paying
/// several times their cost for minutes. Its code and data are also scattered enough for huge pages to save a fifth.
const WARM_UP: [&str; 4] = [
    "-XX:Tier0InvokeNotifyFreqLog=4",
    "-XX:Tier3InvocationThreshold=40",
    "-XX:Tier3MinInvocationThreshold=20",
    "-XX:+UseTransparentHugePages",
];

const BOOTSTRAP_KEY: &str = "controller.quorum.bootstrap.servers";

/// Only Java's optimising compiler uses the processor's instructions for AES. Without it a core encrypts 45 MB a second
/// and not 3,900, and the appends of a bulk import time out.
const OPTIMISING_COMPILER: &str = "-XX:TieredStopAtLevel=4";

/// What a node does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Votes on who leads each partition.
    Controller,
    /// Holds records.
    Broker,
}

impl Role {
    /// Kafka's word for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Controller => "controller",
            Self::Broker => "broker",
        }
    }
}

/// A controller, written `ID@HOST:PORT`.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub struct Voter {
    pub id: i32,
    pub address: String,
}

impl FromStr for Voter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (id, address) = text.split_once('@')?;
            address.rsplit_once(':')?.1.parse::<u16>().ok()?;
            Some(Self { id: id.parse().ok()?, address: address.into() })
        };
        parse().ok_or("a controller is written ID@HOST:PORT")
    }
}

/// One member of a Kafka cluster.
#[derive(Clone, Debug)]
pub struct Node {
    /// The cluster's name, from which its id is made.
    pub cluster: String,
    /// All the controllers. A node whose id is not among them is a broker.
    pub controllers: Vec<Voter>,
    /// Kafka's id for it.
    pub id: i32,
    /// Where it listens and is reached.
    pub host: String,
    /// The port on which it does.
    pub port: u16,
    /// Its settings, its data and `kafka.log`.
    pub folder: PathBuf,
    /// Lines of `KEY=VALUE` that override Tidewater's settings.
    pub settings: Vec<String>,
}

impl Node {
    /// What it does.
    pub fn role(&self) -> Role {
        if self.controllers.iter().any(|voter| voter.id == self.id) { Role::Controller } else { Role::Broker }
    }

    /// `HOST:PORT`.
    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// Where it would listen without both TLS and a login.
    pub fn unguarded_addresses(&self) -> Vec<SocketAddr> {
        listeners::unguarded(&self.properties())
    }

    /// Prepares an empty folder. Only a cluster's first controllers are `founding`: they vote without catching up.
    pub fn format(&self, jars: &Jars, founding: bool) -> Result<(), Error> {
        let mut tool = jars.java();
        tool.args(["-XX:+UseSerialGC", "kafka.tools.StorageTool", "format"]);
        tool.arg(format!("--cluster-id={}", self.cluster_id())).arg("--config").arg(self.write_settings()?);
        if founding && self.role() == Role::Controller {
            let voter = |Voter { id, address }: &Voter| {
                format!("{id}@{address}:{}", derived_id(&format!("{}/{id}", self.cluster)))
            };
            let voters: Vec<String> = self.controllers.iter().map(voter).collect();
            tool.arg(format!("--initial-controllers={}", voters.join(",")));
        } else {
            tool.arg("--no-initial-controllers");
        }
        fs::write(self.novice_mark(), "").map_err(at(&self.folder))?;
        run("formatting a Kafka node", &mut tool)?;
        // On a full disk the tool reports success, and leaves an empty file.
        if self.disk_id().is_none() {
            fs::remove_file(self.identity()).map_err(at(&self.identity()))?;
            return Err(at(&self.identity())(io::ErrorKind::StorageFull.into()));
        }
        sync_tree(&self.folder).map_err(at(&self.folder))
    }

    /// Starts a node that has been formatted, in this process's group, and trusts its disk. A [`crate::Keeper`] does not.
    pub fn start(&self, jars: &Jars) -> Result<Process, Error> {
        self.require_disk()?;
        let mut process = self.hold(jars)?;
        process.release(false);
        Ok(process)
    }

    pub(crate) fn require_disk(&self) -> Result<(), Error> {
        let (folder, id) = (self.folder.display(), self.id);
        let missing = || Error::Unsafe(format!("{folder} has no data of node {id}; mount its disk, or give --new"));
        self.is_formatted().then_some(()).ok_or_else(missing)
    }

    /// Makes the node's process, which does nothing until it is released.
    pub(crate) fn hold(&self, jars: &Jars) -> Result<Process, Error> {
        let settings = self.write_settings()?;
        let logging = self.log_settings();
        fs::write(&logging, include_str!("log4j2.properties")).map_err(at(&logging))?;
        let mut java = jars.java();
        java.args(WARM_UP).args(match self.role() {
            Role::Controller => &["-Xmx256m", "-XX:+UseSerialGC"][..],
            Role::Broker => &["-Xmx768m", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"],
        });
        java.args(self.compiler_option());
        // A node that has lost one of its threads would otherwise run on, and nothing would start it again.
        java.arg("-XX:+ExitOnOutOfMemoryError");
        java.arg(format!("-Dtidewater.folder={}", self.folder.display()));
        java.arg(format!("-Dlog4j2.configurationFile={}", logging.display()));
        java.arg("kafka.Kafka").arg(settings);
        let proxy = self.bootstrap_proxy().transpose().map_err(at(&self.folder))?;
        java.args(proxy.iter().map(|proxy| format!("--override={BOOTSTRAP_KEY}={}", proxy.address)));

        let errors = File::create(self.folder.join("stderr.log")).map_err(at(&self.folder))?;
        let mut shell = Command::new("sh");
        shell
            .args(["-c", &format!("{AWAIT_RELEASE}; {DIE_WITH_PARENT}"), "kafka"])
            .arg(java.get_program())
            .args(java.get_args());
        let child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(errors).spawn();
        child.map(|child| Process { child, gate: None, _proxy: proxy }).map_err(at("sh".as_ref()))
    }

    fn compiler_option(&self) -> Option<&'static str> {
        (self.role() == Role::Broker && listeners::has_tls(&self.properties())).then_some(OPTIMISING_COMPILER)
    }

    /// `None` unless this is a broker that reaches the controllers plainly, at the addresses that it was given.
    fn bootstrap_proxy(&self) -> Option<io::Result<BootstrapProxy>> {
        let is_wanted = self.role() == Role::Broker
            && listeners::are_controllers_plain(&self.properties())
            && !self.settings.iter().any(|line| line.starts_with(BOOTSTRAP_KEY));
        is_wanted.then(|| BootstrapProxy::start(self.controllers.iter().map(|voter| voter.address.clone()).collect()))
    }

    /// They are written anew for each process.
    pub(crate) fn log_settings(&self) -> PathBuf {
        self.folder.join("log4j2.properties")
    }

    pub(crate) fn cluster_id(&self) -> String {
        derived_id(&self.cluster)
    }

    /// A file that is there from when a broker is formatted until it has first caught up.
    pub(crate) fn novice_mark(&self) -> PathBuf {
        self.folder.join("new")
    }

    /// A file that is there from when a broker's copy of this log is discarded until it has caught up again.
    pub(crate) fn refetch_mark(&self, log: &str) -> PathBuf {
        self.folder.join(format!("new-{log}"))
    }

    pub(crate) fn is_formatted(&self) -> bool {
        self.identity().exists()
    }

    pub(crate) fn is_full(&self) -> bool {
        disk::is_full(&self.folder) || disk::is_full(&self.data())
    }

    /// The file that names the cluster, the node and the disk.
    fn identity(&self) -> PathBuf {
        self.data().join("meta.properties")
    }

    pub(crate) fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// What Kafka calls this disk, if it has been formatted.
    pub(crate) fn disk_id(&self) -> Option<Uuid> {
        let meta = fs::read_to_string(self.identity()).ok()?;
        let text = meta.lines().find_map(|line| line.strip_prefix("directory.id="))?;
        Uuid::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(text).ok()?).ok()
    }

    pub(crate) fn zone(&self) -> Option<&str> {
        self.settings.iter().rev().find_map(|line| line.strip_prefix(&zones::zone_setting("")))
    }

    pub(crate) fn properties(&self) -> String {
        let scheme = if self.role() == Role::Controller { "CONTROLLER" } else { "PLAINTEXT" };
        let controllers: Vec<&str> = self.controllers.iter().map(|voter| &*voter.address).collect();
        let own = [
            format!("\nnode.id={}", self.id),
            format!("process.roles={}", self.role().name()),
            format!("listeners={scheme}://{}", self.address()),
            format!("advertised.listeners={scheme}://{}", self.address()),
            format!("{BOOTSTRAP_KEY}={}", controllers.join(",")),
            format!("log.dirs={}", self.data().display()),
            quorum_limits(self.role()),
            if self.zone().is_some() { zones::further_settings(self.role()).into() } else { String::new() },
        ];
        include_str!("server.properties").to_owned() + &[&own, &self.settings[..]].concat().join("\n")
    }

    pub(crate) fn write_settings(&self) -> Result<PathBuf, Error> {
        self.write_settings_as("server.properties")
    }

    pub(crate) fn write_settings_as(&self, name: &str) -> Result<PathBuf, Error> {
        let path = self.folder.join(name);
        // `log.dirs` is a list on one line of text, and has no escape for a comma.
        if self.folder.to_str().is_none_or(|folder| folder.contains([',', '\n', '\r'])) {
            return Err(Error::Unsafe(format!(
                "Kafka would keep its data outside {}; choose a --dir whose path is UTF-8, with no comma or line break",
                self.folder.display()
            )));
        }
        fs::create_dir_all(&self.folder)
            .and_then(|()| fs::write(&path, escaped(&self.properties())))
            .map_err(at(&path))?;
        Ok(path)
    }
}

/// A controller does nothing else while it syncs, and a vote takes six syncs in a row. These limits can allow for slow
/// disks, since the watchers call an election sooner. A broker's request must soon turn from a lost controller to the next.
fn quorum_limits(role: Role) -> String {
    let limits_ms = match role {
        Role::Controller => [("fetch", 8000), ("election", 4000), ("request", 5000)],
        Role::Broker => [("fetch", 5000), ("election", 500), ("request", 700)],
    };
    limits_ms.map(|(name, limit)| format!("controller.quorum.{name}.timeout.ms={limit}")).join("\n")
}

/// An id that every machine works out alike.
fn derived_id(name: &str) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(xxh3_128(name.as_bytes()).to_be_bytes())
}

/// Java reads a properties file as Latin-1, with escapes.
fn escaped(text: &str) -> String {
    text.encode_utf16().fold(String::new(), |mut escaped, unit| {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() && byte != b'\\' => escaped.push(byte.into()),
            _ => _ = write!(escaped, "\\u{unit:04x}"),
        }
        escaped
    })
}

/// A running node. Dropping it kills the node, which loses nothing, since every append is synced.
pub struct Process {
    child: Child,
    /// While that is shut.
    gate: Option<Gate>,
    _proxy: Option<BootstrapProxy>,
}

impl Process {
    /// The Java process's id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    pub(crate) fn release(&mut self, is_gated: bool) {
        self.gate = self.child.stdout.take().map(Gate::new).filter(|_| is_gated);
        // One that has been killed meanwhile is seen to have ended.
        drop(self.child.stdin.as_mut().map(|pipe| io::Write::write_all(pipe, b"\n")));
    }

    pub(crate) fn is_at_gate(&self) -> bool {
        self.gate.as_ref().is_some_and(Gate::is_reached)
    }

    pub(crate) fn open_gate(&mut self) {
        self.gate = None;
    }

    /// Asks it to hand over whatever it leads and then end, so that nobody has to wait until it is missed.
    pub fn ask_to_stop(&self) -> io::Result<()> {
        // One that has not passed its gate has nothing to hand over, and would wait there.
        let signal = if self.gate.is_some() { Signal::KILL } else { Signal::TERM };
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// How it ended, if it has.
    pub fn ended(&mut self) -> io::Result<Option<ExitStatus>> {
        let status = self.child.try_wait()?;
        if status.is_some() {
            self.dismiss_watcher();
        }
        Ok(status)
    }

    fn dismiss_watcher(&mut self) {
        if let Some(mut pipe) = self.child.stdin.take() {
            drop(io::Write::write_all(&mut pipe, b"\n"));
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let killed = self.child.kill();
        self.dismiss_watcher();
        drop(killed.and_then(|()| self.child.wait()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_that_kafka_would_take_for_another_is_refused_before_anything_is_written() {
        let top = tempfile::tempdir().unwrap();
        let node = |name: &str| Node {
            cluster: "test".into(),
            controllers: Vec::new(),
            id: 1,
            host: "127.0.0.1".into(),
            port: 1,
            folder: top.path().join(name).join("kafka"),
            settings: Vec::new(),
        };
        for name in ["calls,2027", "calls\n2027"] {
            assert!(matches!(node(name).write_settings(), Err(Error::Unsafe(_))), "{name}");
        }
        assert_eq!(top.path().read_dir().unwrap().count(), 0);
        node("jos\u{e9} a\\b").write_settings().unwrap();
    }

    #[test]
    fn only_a_broker_that_encrypts_gets_the_optimising_compiler() {
        let node = |id, protocol: &str| Node {
            cluster: "test".into(),
            controllers: vec!["0@127.0.0.1:1".parse().unwrap()],
            id,
            host: "127.0.0.1".into(),
            port: 1,
            folder: "kafka".into(),
            settings: vec![format!("listener.security.protocol.map=CONTROLLER:SSL,PLAINTEXT:{protocol}")],
        };
        let nodes = [node(1, "SSL"), node(1, "SASL_SSL"), node(1, "PLAINTEXT"), node(0, "SSL")];
        assert_eq!(nodes.map(|node| node.compiler_option().is_some()), [true, true, false, false]);
    }

    /// The script as it is, but with a `kill` that only says that it was called.
    fn watched(command: &str) -> (Process, std::process::ChildStdout) {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("kill() {{ echo killed; }}; {DIE_WITH_PARENT}"), "kafka", "sh", "-c", command]);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let said = child.stdout.take().unwrap();
        (Process { child, gate: None, _proxy: None }, said)
    }

    #[test]
    fn the_id_of_a_process_that_has_been_reaped_is_never_signalled() {
        let (mut process, said) = watched("true");
        while process.ended().unwrap().is_none() {
            std::thread::yield_now();
        }
        drop(process);
        assert_eq!(io::read_to_string(said).unwrap(), "");
    }

    #[test]
    fn a_process_is_killed_when_its_parent_has_gone() {
        let (mut process, said) = watched("true");
        drop(process.child.stdin.take());
        assert_eq!(io::read_to_string(said).unwrap(), "killed\n");
    }
}
