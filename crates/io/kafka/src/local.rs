//! Three controllers and five brokers on one machine, kept running by a thread of their own.

use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use parking_lot::Mutex;

use crate::status::{Member, Status};
use crate::supervisor::Supervisor;
use crate::{Error, Jars, Keys};

/// A Kafka cluster on loopback. It restarts members that die and replaces those that lose their disks, until dropped.
///
/// ```no_run
/// use tidewater_kafka::{Jars, LocalKafka};
///
/// let kafka = LocalKafka::start("kafka".as_ref(), 9090, Jars::fetch()?)?;
/// while !kafka.is_writable() {
///     kafka.check()?;
///     std::thread::sleep(std::time::Duration::from_millis(100));
/// }
/// println!("kafka://{}", kafka.brokers());
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct LocalKafka {
    brokers: String,
    status: Arc<Mutex<Status>>,
    supervisor: Option<JoinHandle<()>>,
}

/// How a [`LocalKafka`] is set up. Any of it may change from one start to the next.
#[derive(Clone, Default)]
pub struct LocalOptions {
    /// What every port demands.
    pub keys: Option<Keys>,
    /// Whether the nodes pose as being in three zones, so that each log has five copies.
    pub has_zones: bool,
}

impl LocalKafka {
    /// Begins to found or resume the cluster in `folder`, which nobody else may be using. It takes eight ports.
    pub fn start(folder: &Path, first_port: u16, jars: Jars) -> Result<Self, Error> {
        Self::start_with(folder, first_port, jars, LocalOptions::default())
    }

    /// Like [`LocalKafka::start`], with options.
    pub fn start_with(folder: &Path, first_port: u16, jars: Jars, options: LocalOptions) -> Result<Self, Error> {
        let status = Arc::new(Mutex::new(Status::default()));
        let supervisor = Supervisor::new(folder, first_port, jars, options, status.clone())?;
        Ok(Self {
            brokers: supervisor.brokers().join(","),
            status,
            supervisor: Some(std::thread::spawn(|| supervisor.run())),
        })
    }

    /// The brokers' addresses, separated by commas. They never change.
    pub fn brokers(&self) -> &str {
        &self.brokers
    }

    /// Every node's latest process.
    pub fn members(&self) -> Vec<Member> {
        self.status.lock().members.clone()
    }

    /// Whether, a moment ago, there were brokers enough for a new topic and every partition took writes.
    pub fn is_writable(&self) -> bool {
        self.status.lock().health.is_writable
    }

    /// Whether, a moment ago, every member was up, every controller had its vote and every replica was in sync.
    pub fn is_whole(&self) -> bool {
        self.status.lock().health.is_whole
    }

    /// Reports, once, that the cluster has stopped because it cannot go on safely.
    pub fn check(&self) -> Result<(), Error> {
        self.status.lock().failure.take().map_or(Ok(()), Err)
    }
}

impl Drop for LocalKafka {
    fn drop(&mut self) {
        self.status.lock().stopping = true;
        drop(self.supervisor.take().map(JoinHandle::join));
    }
}
