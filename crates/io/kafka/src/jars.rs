//! Kafka itself: a pinned set of jars, fetched once for each user, and the Java that runs them.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::{Error, at, run, sync_tree};

const KAFKA_VERSION: &str = "4.4.0";
const JAVA_VERSION_MIN: u32 = 17;
/// Left to itself, Java spends more CPU on a node's start than Kafka does, and Kafka's short time limits then keep a
/// crowded machine electing. So it uses only its quick compiler, sizes its pools of threads for a few cores, and does
/// not verify the classes of these jars. A later Java that lacks one of the options does without it.
const THRIFT: [&str; 5] = [
    "-XX:+IgnoreUnrecognizedVMOptions",
    "-XX:TieredStopAtLevel=1",
    "-XX:ActiveProcessorCount=4",
    "-XX:+UnlockDiagnosticVMOptions",
    "-XX:-BytecodeVerificationRemote",
];

/// Where Tidewater keeps what it has fetched or built: `tidewater` under `$XDG_CACHE_HOME`, or under `~/.cache`.
fn cache_folder() -> PathBuf {
    let chosen = std::env::var_os("XDG_CACHE_HOME").filter(|folder| !folder.is_empty()).map(PathBuf::from);
    chosen.unwrap_or_else(|| std::env::home_dir().unwrap_or_default().join(".cache")).join("tidewater")
}

/// A folder of Kafka's jars, on a machine that can run them.
#[derive(Clone, Debug)]
pub struct Jars(PathBuf);

impl Jars {
    /// The jars in the user's cache, fetched through Maven if this is the first time.
    pub fn fetch() -> Result<Self, Error> {
        check_java()?;
        let cache = cache_folder();
        let folder = cache.join(format!("kafka-{KAFKA_VERSION}"));
        if !folder.exists() {
            fs::create_dir_all(&cache).map_err(at(&cache))?;
            let lock = File::create(cache.join("kafka.lock")).map_err(at(&cache))?;
            lock.lock().map_err(at(&cache))?;
            if !folder.exists() {
                download(&cache, &folder)?;
            }
        }
        Ok(Self(folder))
    }

    /// The jars in `folder`, such as a copy of the cache or the `libs` of a Kafka release.
    pub fn in_folder(folder: &Path) -> Result<Self, Error> {
        check_java()?;
        fs::read_dir(folder).map_err(at(folder))?;
        Ok(Self(folder.into()))
    }

    /// Where they are.
    pub fn folder(&self) -> &Path {
        &self.0
    }

    /// Java with the jars on its class path. Options and a main class come next.
    pub fn java(&self) -> Command {
        let mut command = Command::new("java");
        command.args(THRIFT).args(["-XX:-UsePerfData", "-cp"]).arg(self.0.join("*"));
        command
    }
}

/// The folder appears whole or not at all.
fn download(cache: &Path, folder: &Path) -> Result<(), Error> {
    Command::new("mvn").arg("--version").output().map_err(Error::Maven)?;
    tracing::info!("fetching Kafka {KAFKA_VERSION} into {}; this happens once", folder.display());
    let draft = tempfile::tempdir_in(cache).map_err(at(cache))?;
    fs::write(draft.path().join("pom.xml"), include_str!("pom.xml")).map_err(at(cache))?;
    let mut maven = Command::new("mvn");
    maven.current_dir(draft.path()).args(["--batch-mode", "--quiet", "dependency:copy-dependencies"]);
    maven.args(["-DoutputDirectory=jars", "-DincludeScope=runtime", &format!("-Dkafka.version={KAFKA_VERSION}")]);
    run("fetching Kafka with Maven", &mut maven)?;
    sync_tree(draft.path()).and_then(|()| fs::rename(draft.path().join("jars"), folder)).map_err(at(folder))
}

fn check_java() -> Result<(), Error> {
    let output = Command::new("java").arg("-version").output();
    let output = output.map_err(|error| Error::Java(format!("java cannot be run ({error})")))?;
    match major_version(&String::from_utf8_lossy(&output.stderr)) {
        Some(JAVA_VERSION_MIN..) => Ok(()),
        Some(version) => Err(Error::Java(format!("this is Java {version}"))),
        None => Err(Error::Java("`java -version` names no version".into())),
    }
}

fn major_version(banner: &str) -> Option<u32> {
    let version = banner.split_once("version \"")?.1;
    version.strip_prefix("1.").unwrap_or(version).split(|c: char| !c.is_ascii_digit()).next()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::major_version;

    #[test]
    fn reads_old_and_new_version_numbers() {
        assert_eq!(major_version("openjdk version \"17.0.15\" 2025-04-15"), Some(17));
        assert_eq!(major_version("Picked up options\nopenjdk version \"25\""), Some(25));
        assert_eq!(major_version("java version \"1.8.0_392\""), Some(8));
        assert_eq!(major_version("Unable to locate a Java Runtime."), None);
    }
}
