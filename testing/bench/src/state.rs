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
        let mut earlier_cutoff = 0;
        for at in (0..).map(Duration::from_secs) {
            self.sleep_until(at).await;
            let (status, usage) =
                tokio::join!(timeout_at(self.instant(at + SECOND), client.status(Wanted::LATEST)), self.usage());
            let mut recorder = self.recorder.lock();
            let second = recorder.second(at);
            second.memory_bytes = usage.get("worker").map(|workers| workers.memory_bytes);
            if let Ok(Ok(Stamped { superstep, cutoff, value })) = status {
                // Each replica counts its own moves, so a series must keep to one.
                let first = value.replicas.iter().find(|replica| replica.in_step && !replica.shadow);
                second.superstep = Some(superstep);
                second.edges = Some(value.edges);
                second.moves = Some(first.map_or(value.moves, |replica| replica.moves));
                second.cut = Some(first.map_or(value.cut, |replica| replica.cut));
                second.imbalance = Some(value.imbalance);
                // The cluster takes seconds to notice a frozen replica, which shows sooner in its cutoff.
                let behind = value.replicas.iter().filter(|it| !it.in_step || it.cutoff < earlier_cutoff);
                second.out_of_step = Some(behind.map(|it| it.replica).collect());
                earlier_cutoff = cutoff;
                second.supersteps = Some(value.replicas.iter().map(|replica| replica.supersteps).collect());
                second.placing = Some(value.replicas.iter().filter(|it| it.placing).map(|it| it.replica).collect());
                second.dispensable_zones = Some(value.zones.iter().filter(|zone| zone.harms.is_empty()).count());
                second.memory_bytes.get_or_insert(value.replicas.iter().map(|replica| replica.resident_bytes).sum());
            }
        }
    }
}
