//! What a session's tasks share: the cluster, the record of what it did, and the clock that the record is kept by.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tidewater_client::{Client, Stamped, Wanted};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout_at};

use crate::processes::Processes;
use crate::recorder::Recorder;
use crate::report::Reading;
use crate::{Error, Usage, joined};

pub(crate) const SECOND: Duration = Duration::from_secs(1);

pub(crate) struct SessionState {
    client: Client,
    recorder: Mutex<Recorder>,
    processes: Mutex<Processes>,
    began: Instant,
}

impl SessionState {
    pub fn new(client: Client, processes: Processes) -> Self {
        Self { client, recorder: Mutex::default(), processes: Mutex::new(processes), began: Instant::now() }
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn recorder(&self) -> MutexGuard<'_, Recorder> {
        self.recorder.lock()
    }

    pub fn processes(&self) -> MutexGuard<'_, Processes> {
        self.processes.lock()
    }

    /// The moment that is so long after the session began.
    pub fn instant(&self, at: Duration) -> Instant {
        self.began + at
    }

    /// The time since the session began.
    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    pub async fn sleep_until(&self, at: Duration) {
        tokio::time::sleep_until(self.instant(at)).await;
    }

    async fn usage(self: &Arc<Self>) -> BTreeMap<String, Usage> {
        let state = self.clone();
        joined(spawn_blocking(move || state.processes().usage())).await
    }

    pub async fn reading(self: &Arc<Self>) -> Result<Reading, Error> {
        Ok(Reading { status: self.client.status(Wanted::LATEST).await?, usage: self.usage().await })
    }

    pub async fn sample_every_second(self: Arc<Self>) {
        let client = self.client.with_patience(Duration::ZERO);
        for at in (0..).map(Duration::from_secs) {
            self.sleep_until(at).await;
            let (status, usage) =
                tokio::join!(timeout_at(self.instant(at + SECOND), client.status(Wanted::LATEST)), self.usage());
            let mut recorder = self.recorder.lock();
            let second = recorder.second(at);
            second.memory_bytes = usage.get("worker").map(|workers| workers.memory_bytes);
            if let Ok(Ok(Stamped { superstep, value, .. })) = status {
                (second.superstep, second.edges, second.moves) =
                    (Some(superstep), Some(value.edges), Some(value.moves));
                (second.cut, second.imbalance) = (Some(value.cut), Some(value.imbalance));
                second.memory_bytes.get_or_insert(value.resident_bytes);
            }
        }
    }
}
