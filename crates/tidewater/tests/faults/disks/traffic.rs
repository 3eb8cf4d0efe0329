//! Writers that never stop, and a record of all that they were told is safe.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tidewater_harness::{PATIENCE, wait_for};
use tidewater_host::{Entry, Log, LogError};
use tidewater_storage::{KafkaSpec, LogSpec, open_log};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

pub struct Traffic {
    writers: JoinSet<()>,
    acknowledged: Arc<Mutex<Vec<Entry>>>,
    spec: LogSpec,
    started: Instant,
    runtime: Runtime,
}

impl Traffic {
    pub fn start(url: &str) -> Self {
        let spec: KafkaSpec = url.parse().unwrap();
        spec.prepare(PATIENCE).unwrap();
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (spec, started) = (LogSpec::Kafka(spec), Instant::now());
        let mut traffic = Self { writers: JoinSet::new(), acknowledged: Arc::default(), spec, started, runtime };
        for writer in 0..3 {
            let (log, acknowledged) = (traffic.log(), traffic.acknowledged.clone());
            let write = async move {
                for number in 0.. {
                    let payload = format!("{writer}/{number} ").repeat(50);
                    match log.append(payload.clone().into()).await {
                        Ok(position) => acknowledged.lock().unwrap().push(Entry { position, payload: payload.into() }),
                        Err(LogError::Unavailable(_)) => {}
                        Err(error) => panic!("{error}"),
                    }
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            };
            traffic.writers.spawn_on(write, traffic.runtime.handle());
        }
        traffic
    }

    /// Waits until more has been acknowledged.
    #[track_caller]
    pub fn flows(&mut self, when: &str) {
        let count = || self.acknowledged.lock().unwrap().len();
        let goal = count() + 50;
        wait_for(&format!("writes {when}"), || {
            assert!(self.writers.try_join_next().is_none(), "a writer gave up");
            (count() >= goal).then_some(())
        });
        eprintln!("{:>7} ms: writes go on {when}", self.started.elapsed().as_millis());
    }

    /// Ends the writers, once they have written something.
    pub fn end(mut self) -> Self {
        self.flows("before they end");
        self.runtime.block_on(self.writers.shutdown());
        self
    }

    /// Every record that has been acknowledged must be at its position.
    pub fn assert_nothing_lost(&self) {
        let mut acknowledged = self.acknowledged.lock().unwrap().clone();
        acknowledged.sort_by_key(|entry| entry.position);
        let log = self.log();
        let check = async {
            let (mut reader, mut last) = (log.read_after(0), None::<Entry>);
            for entry in acknowledged {
                while last.as_ref().is_none_or(|last| last.position < entry.position) {
                    match reader.next().await {
                        Ok(next) => last = Some(next),
                        Err(LogError::Unavailable(_)) => tokio::time::sleep(Duration::from_millis(50)).await,
                        Err(error) => panic!("record {} was lost: {error}", entry.position),
                    }
                }
                assert!(last.as_ref() == Some(&entry), "record {} was lost", entry.position);
            }
        };
        self.runtime.block_on(async { tokio::time::timeout(PATIENCE, check).await }).expect("the log cannot be read");
    }

    fn log(&self) -> Arc<dyn Log> {
        open_log(&self.spec, "updates", self.runtime.handle()).unwrap()
    }
}
