//! Why a Kafka process ended, and whether starting it again could help.
//!
//! Kafka exits with 1 whether its controllers were slow or its settings are wrong, so only its log tells them apart.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

const EXIT: &str = "ERROR Exiting Kafka due to fatal exception";
/// What follows [`EXIT`] if the settings and the disk's identity had been accepted.
const WHILE_STARTING: &str = " during startup";
/// What Kafka throws, as it starts, at settings that it could not judge beforehand.
const BAD_SETTINGS: [&str; 6] = [
    "ConfigException",
    "InvalidConfigurationException",
    "ClassNotFoundException",
    "LoginException",
    "Failed to load SSL keystore",
    "JAAS config",
];
/// What a broker says when it gives up on its controllers.
pub(crate) const IMPATIENCE: &str = "unable to register with the controller quorum";
/// What Java says if the jars are not Kafka's.
const NO_KAFKA: &str = "Could not find or load main class";
/// A log begins with the date and the time to the millisecond, so this much tells it from one that follows it.
const HEAD_BYTES: u64 = 32;

/// The place in a node's log at which one process begins to write.
pub struct LogMark {
    pub folder: PathBuf,
    pub length: usize,
    /// The first bytes of the file that had that length.
    pub head: Vec<u8>,
}

/// What a process said as it ended.
#[derive(Debug, PartialEq, Eq)]
pub struct Ending {
    /// Its last error, if it had one. One that was killed has none.
    pub reason: Option<String>,
    /// Whether every start would end so, until a person mends something.
    pub is_final: bool,
    /// Whether it only tired of waiting for the controllers.
    pub is_impatience: bool,
}

impl LogMark {
    /// Marks the log in a node's `folder`, just before a process is started there.
    pub fn new(folder: &Path) -> Self {
        let measure = |log: File| Ok((log.metadata()?.len() as usize, head_of(&log)?));
        let (length, head) = File::open(folder.join("kafka.log")).and_then(measure).unwrap_or_default();
        Self { folder: folder.into(), length, head }
    }

    /// What that process has said so far.
    pub fn since(&self) -> String {
        let mut own = Vec::new();
        drop(File::open(self.folder.join("kafka.log")).and_then(|mut log| {
            // Its length cannot tell: nothing syncs this log, so a power cut shortens it too.
            let is_rolled_over = !head_of(&log)?.starts_with(&self.head);
            log.seek(SeekFrom::Start(if is_rolled_over { 0 } else { self.length as u64 }))?;
            log.read_to_end(&mut own)
        }));
        String::from_utf8_lossy(&own).into()
    }

    /// Reads what that process has said, once it has ended.
    pub fn ending(&self) -> Ending {
        let errors = fs::read(self.folder.join("stderr.log")).unwrap_or_default();
        Ending::of(&self.since(), &String::from_utf8_lossy(&errors))
    }
}

impl Ending {
    fn of(log: &str, errors: &str) -> Self {
        let is_impatience = log.contains(IMPATIENCE);
        if let Some(line) = errors.lines().find(|line| line.contains(NO_KAFKA)) {
            return Self { reason: Some(line.into()), is_final: true, is_impatience };
        }
        let Some((_, exit)) = log.rsplit_once(EXIT) else {
            let error = log.lines().rev().find_map(|line| Some(line.split_once(" ERROR ")?.1));
            return Self { reason: error.map(without_secrets), is_final: false, is_impatience };
        };
        let thrown = exit.lines().nth(1).into_iter();
        let mut chain = thrown.chain(exit.lines().filter_map(|line| line.strip_prefix("Caused by: ")));
        let bad_setting = chain.clone().find(|line| BAD_SETTINGS.iter().any(|sign| line.contains(sign)));
        Self {
            reason: bad_setting.or_else(|| chain.next()).map(without_secrets),
            is_final: bad_setting.is_some() || !exit.starts_with(WHILE_STARTING),
            is_impatience,
        }
    }
}

fn head_of(log: &File) -> io::Result<Vec<u8>> {
    let mut head = Vec::new();
    log.take(HEAD_BYTES).read_to_end(&mut head)?;
    Ok(head)
}

/// Kafka quotes the words of a login that it cannot parse, and those may be a password's.
fn without_secrets(line: &str) -> String {
    if line.contains("JAAS config") { "its JAAS configuration is missing or badly written".into() } else { line.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_startup(thrown: &str) -> Ending {
        Ending::of(&format!("12:00 INFO starting\n12:01 {EXIT}{WHILE_STARTING}.\n{thrown}\n12:02 INFO down\n"), "")
    }

    #[test]
    fn slow_controllers_and_a_kill_are_worth_another_start() {
        let gave_up = at_startup("RuntimeException: no answer\n\tat Broker\nCaused by: CancellationException");
        assert_eq!(
            gave_up,
            Ending { reason: Some("RuntimeException: no answer".into()), is_final: false, is_impatience: false }
        );
        assert_eq!(
            Ending::of("12:00 INFO started\n", ""),
            Ending { reason: None, is_final: false, is_impatience: false }
        );
    }

    #[test]
    fn a_bad_setting_a_foreign_disk_and_wrong_jars_are_not() {
        let wrapped = at_startup("KafkaException: no\nCaused by: ConfigException: bad cipher");
        assert_eq!(
            wrapped,
            Ending { reason: Some("ConfigException: bad cipher".into()), is_final: true, is_impatience: false }
        );
        assert!(Ending::of(&format!("12:00 {EXIT}\nRuntimeException: Stored node id 4 doesn't match\n"), "").is_final);
        assert!(Ending::of("", &format!("Error: {NO_KAFKA} kafka.Kafka")).is_final);
    }

    #[test]
    fn a_login_is_not_quoted() {
        let ending = at_startup("IllegalArgumentException: Value not specified for key 'sesame' in JAAS config");
        assert!(ending.is_final && !ending.reason.unwrap().contains("sesame"));
    }

    #[test]
    fn a_log_that_has_been_rolled_over_is_read_whole_however_long_it_is() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("kafka.log");
        fs::write(&path, "12:00 INFO earlier\n").unwrap();
        let mark = LogMark::new(folder.path());
        for said in ["12:01 up\n", "12:01 INFO later, and at greater length\n"] {
            fs::write(&path, said).unwrap();
            assert_eq!(mark.since(), said);
        }
    }

    #[test]
    fn an_earlier_process_s_error_is_not_this_one_s() {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("kafka.log"), format!("12:00 {EXIT}\nConfigException: since mended\n")).unwrap();
        assert_eq!(
            LogMark::new(folder.path()).ending(),
            Ending { reason: None, is_final: false, is_impatience: false }
        );
    }
}
