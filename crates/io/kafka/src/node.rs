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
use xxhash_rust::xxh3::xxh3_128;

use crate::{Error, Jars, at, listeners, run, sync_tree};

/// A script that runs the command in its arguments, and kills it when standard input closes. The parent holds the other
/// end of that pipe, so a node dies with its parent even if the parent is killed.
///
/// A parent that reaps the command writes a line instead, since the id may be a stranger's from then on.
const DIE_WITH_PARENT: &str = r#"exec 3<&0; { read -r _ <&3 || kill -9 $$; } 2>/dev/null & exec "$@" </dev/null 3<&-"#;
/// Java interprets a method until its 200th call. A node that is short of CPU gets few requests, so it would go on paying
/// several times their cost for minutes. Its code and data are also scattered enough for huge pages to save a fifth.
const WARM_UP: [&str; 4] = [
    "-XX:Tier0InvokeNotifyFreqLog=4",
    "-XX:Tier3InvocationThreshold=40",
    "-XX:Tier3MinInvocationThreshold=20",
    "-XX:+UseTransparentHugePages",
];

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
    fn name(self) -> &'static str {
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
        tool.arg(format!("--cluster-id={}", derived_id(&self.cluster))).arg("--config").arg(self.write_settings()?);
        if founding && self.role() == Role::Controller {
            let voter = |Voter { id, address }: &Voter| {
                format!("{id}@{address}:{}", derived_id(&format!("{}/{id}", self.cluster)))
            };
            let voters: Vec<String> = self.controllers.iter().map(voter).collect();
            tool.arg(format!("--initial-controllers={}", voters.join(",")));
        } else {
            tool.arg("--no-initial-controllers");
        }
        run("formatting a Kafka node", &mut tool)?;
        // On a full disk the tool reports success, and leaves an empty file.
        if fs::metadata(self.identity()).map_err(at(&self.identity()))?.len() == 0 {
            fs::remove_file(self.identity()).map_err(at(&self.identity()))?;
            return Err(at(&self.identity())(io::ErrorKind::StorageFull.into()));
        }
        sync_tree(&self.folder).map_err(at(&self.folder))
    }

    /// Starts a node that has been formatted, in this process's group.
    pub fn start(&self, jars: &Jars) -> Result<Process, Error> {
        if !self.is_formatted() {
            let (folder, id) = (self.folder.display(), self.id);
            return Err(Error::Folder(format!("{folder} has no data of node {id}; mount its disk, or give --new")));
        }
        let settings = self.write_settings()?;
        let logging = self.folder.join("log4j2.properties");
        fs::write(&logging, include_str!("log4j2.properties")).map_err(at(&logging))?;
        let mut java = jars.java();
        java.args(WARM_UP).args(match self.role() {
            Role::Controller => &["-Xmx256m", "-XX:+UseSerialGC"][..],
            Role::Broker => &["-Xmx768m", "-XX:+UseG1GC", "-XX:MaxGCPauseMillis=20"],
        });
        // A node that has lost one of its threads would otherwise run on.
        java.arg("-XX:+ExitOnOutOfMemoryError");
        java.arg(format!("-Dtidewater.folder={}", self.folder.display()));
        java.arg(format!("-Dlog4j2.configurationFile={}", logging.display()));
        java.arg("kafka.Kafka").arg(settings);

        let errors = File::create(self.folder.join("stderr.log")).map_err(at(&self.folder))?;
        let mut shell = Command::new("sh");
        shell.args(["-c", DIE_WITH_PARENT, "kafka"]).arg(java.get_program()).args(java.get_args());
        let child = shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(errors).spawn();
        child.map(|child| Process { child }).map_err(at("sh".as_ref()))
    }

    /// Whether its folder has been prepared.
    pub fn is_formatted(&self) -> bool {
        self.identity().exists()
    }

    /// The file that names the cluster, the node and the disk.
    fn identity(&self) -> PathBuf {
        self.data().join("meta.properties")
    }

    fn data(&self) -> PathBuf {
        self.folder.join("data")
    }

    fn properties(&self) -> String {
        let scheme = if self.role() == Role::Controller { "CONTROLLER" } else { "PLAINTEXT" };
        let controllers: Vec<&str> = self.controllers.iter().map(|voter| &*voter.address).collect();
        let own = [
            format!("\nnode.id={}", self.id),
            format!("process.roles={}", self.role().name()),
            format!("listeners={scheme}://{}", self.address()),
            format!("advertised.listeners={scheme}://{}", self.address()),
            format!("controller.quorum.bootstrap.servers={}", controllers.join(",")),
            format!("log.dirs={}", self.data().display()),
            quorum_limits(self.role()),
        ];
        include_str!("server.properties").to_owned() + &[&own, &self.settings[..]].concat().join("\n")
    }

    fn write_settings(&self) -> Result<PathBuf, Error> {
        let path = self.folder.join("server.properties");
        // `log.dirs` is a list on one line of text, and has no escape for a comma.
        if self.folder.to_str().is_none_or(|folder| folder.contains([',', '\n', '\r'])) {
            return Err(Error::Folder(format!(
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

/// A controller does nothing else while it syncs, and a vote takes six syncs in a row, so its limits allow for slow disks.
/// A broker's request must soon turn from a lost controller to the next.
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
}

impl Process {
    /// Asks it to hand over whatever it leads and then end, so that nobody has to wait until it is missed.
    pub fn ask_to_stop(&self) -> io::Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), Signal::TERM)?)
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
            assert!(matches!(node(name).write_settings(), Err(Error::Folder(_))), "{name}");
        }
        assert_eq!(top.path().read_dir().unwrap().count(), 0);
        node("jos\u{e9} a\\b").write_settings().unwrap();
    }

    /// The script as it is, but with a `kill` that only says that it was called.
    fn watched(command: &str) -> (Process, std::process::ChildStdout) {
        let mut shell = Command::new("sh");
        shell.args(["-c", &format!("kill() {{ echo killed; }}; {DIE_WITH_PARENT}"), "kafka", "sh", "-c", command]);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let said = child.stdout.take().unwrap();
        (Process { child }, said)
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
