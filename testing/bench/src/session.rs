//! A benchmark from start to end: load, settle, run.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, SystemTime};

use futures::future::{OptionFuture, try_join_all};
use tidewater_client::{Client, Status, Wanted};
use tidewater_workload::{Share, World};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use crate::disturb::Injected;
use crate::processes::Processes;
use crate::state::{SECOND, SessionState};
use crate::writers::Writer;
use crate::{Error, Periods, Plan, Progress, Recovery, Report, Second, Setup, disturb, load, readers};

/// How long after the end of a run the cluster may take to catch up. What it has not shown by then is missed.
const CATCH_UP_LIMIT: Duration = Duration::from_secs(120);
const QUIET_SPAN: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Placement has settled when it says so, and over this many seconds no more than this share of the vertices moved.
const SETTLED_SECONDS: usize = 2;
const SETTLED_SHARE: f64 = 0.001;

/// A cluster under observation.
pub struct Session {
    state: Arc<SessionState>,
    _sampler: JoinSet<()>,
}

impl Session {
    /// Starts the timeline. With the path of a `cluster.json`, it also sees that cluster's processes.
    pub fn new(client: Client, listing: Option<PathBuf>) -> Self {
        let state = Arc::new(SessionState::new(client, Processes::new(listing)));
        let mut sampler = JoinSet::new();
        sampler.spawn(state.clone().sample_every_second());
        Self { state, _sampler: sampler }
    }

    /// The last few seconds, the one under way included.
    pub fn latest(&self, seconds: usize) -> Vec<Second> {
        let timeline = &self.state.recorder().timeline;
        timeline[timeline.len().saturating_sub(seconds)..].to_vec()
    }

    /// What has happened since the last call.
    pub fn take_progress(&self) -> Progress {
        std::mem::take(&mut self.state.recorder().progress)
    }

    /// Sends a slice of the base graph, through the log or as bulk chunks, and waits until reads show it.
    pub async fn load(&self, world: &World, slice: Share, bulk: bool) -> Result<Status, Error> {
        let client = self.state.client().with_patience(load::PATIENCE);
        let position = load::load(&client, world, slice, bulk).await?;
        Ok(client.status(Wanted::including(position)).await?.value)
    }

    /// Waits until every replica is in step and its vertices have all but stopped moving. It says how long that took,
    /// unless it is over `limit`.
    pub async fn settle(&self, limit: Duration) -> Result<Option<Duration>, Error> {
        let (began, mut moves) = (Instant::now(), Vec::new());
        while began.elapsed() < limit {
            let status = self.state.client().status(Wanted::LATEST).await?.value;
            moves.push(status.replicas.iter().map(|replica| replica.moves).sum::<u64>());
            let moved = moves.iter().nth_back(SETTLED_SECONDS).map(|&earlier| moves[moves.len() - 1].abs_diff(earlier));
            let is_at_rest = status.replicas.iter().all(|replica| replica.in_step && !replica.placing);
            let moved_max = SETTLED_SHARE * status.vertices as f64 * status.replicas.len() as f64;
            if is_at_rest && moved.is_some_and(|moved| moved as f64 <= moved_max) {
                return Ok(Some(began.elapsed().saturating_sub(SECOND * SETTLED_SECONDS as u32)));
            }
            sleep(SECOND).await;
        }
        Ok(None)
    }

    /// Carries the plan out, and waits for the cluster to catch up.
    pub async fn run(&self, plan: &Plan) -> Result<Report, Error> {
        let state = &self.state;
        if let Some(fault) = plan.faults.iter().find(|fault| !disturb::has_target(state, &fault.target)) {
            return Err(Error::NoSuchNode(fault.target.clone()));
        }
        let writers = try_join_all(plan.own_substreams().map(|substream| Writer::prepare(plan, substream))).await?;
        let mut watchers = JoinSet::new();
        // One for each gateway, so that a frozen one hides nothing.
        for (gateway, reader) in state.client().for_each_gateway().enumerate().zip(1..) {
            watchers.spawn(readers::watch(state.clone(), gateway, plan.world.reads(reader)));
        }
        let before = state.reading().await?;
        let start = self.start(plan)?;
        state.recorder().periods = Periods::new(plan, start);

        let checked = AtomicU64::new(0);
        let measured = async {
            let reading = async {
                tokio::select! {
                    outcome = readers::read(state.clone(), plan, start) => outcome,
                    wrong = readers::check_screenings(state, plan, &checked), if plan.read_mix.screenings > 0.0 => Err(wrong),
                }
            };
            let (writers, reads) = tokio::join!(self.write(writers, start, plan.duration), reading);
            reads?;
            Ok::<_, Error>((writers?, state.now() - start, state.reading().await?))
        };
        let faults = disturb::inject(state, plan, start, &before.status.value);
        let export =
            async { Ok(OptionFuture::from(plan.export_at.map(|at| disturb::export(state, start + at))).await) };
        let ((writers, elapsed, after), faults, export) = tokio::try_join!(measured, faults, export)?;
        drop(watchers);

        let starved = writers.iter().map(|writer| writer.starved).max().unwrap_or_default();
        let planned = futures::future::join_all(writers.into_iter().map(Writer::planned)).await.into_iter().sum();
        let mut recorder = state.recorder();
        recorder.give_up(planned);
        let setup = Setup::new(plan, &before.status.value, state.client().for_each_gateway().count());
        let report = Report::new(plan, setup, &recorder, start, elapsed, &before, &after);
        if report.is_complete() && planned > 0 && before.status.value.checksum == after.status.value.checksum {
            return Err(Error::Replayed);
        }
        let recoveries = faults.iter().map(|Injected { what, at }| {
            let next = faults.iter().map(|other| other.at).filter(|other| other > at).min();
            let recovery = recorder.recovery(*at, next.unwrap_or(Duration::MAX));
            let fresh_again_s = (report.is_complete() || next.is_some()).then_some(recovery.as_secs_f64());
            Recovery { what: what.clone(), at_s: (*at - start).as_secs_f64(), fresh_again_s }
        });
        let began_s =
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(state.now() - start).as_secs_f64();
        Ok(Report {
            faults: recoveries.collect(),
            screenings_checked: checked.into_inner(),
            export,
            began_s,
            generator_late_s: starved.as_secs_f64(),
            ..report
        })
    }

    /// A run starts on a whole second of the session, so that the timeline's seconds are its own.
    fn start(&self, plan: &Plan) -> Result<Duration, Error> {
        let wait = match plan.sender.start {
            Some(start) => start.duration_since(SystemTime::now()).map_err(|_| Error::StartMissed)? + SECOND / 2,
            None => SECOND,
        };
        Ok(Duration::from_secs((self.state.now() + wait).as_secs()))
    }

    /// Runs the writers until reads show all that they sent, or time is up.
    async fn write(&self, writers: Vec<Writer>, start: Duration, duration: Duration) -> Result<Vec<Writer>, Error> {
        let deadline = self.state.instant(start + duration + CATCH_UP_LIMIT);
        let mut running = JoinSet::new();
        for mut writer in writers {
            let state = self.state.clone();
            running.spawn(async move {
                let outcome = timeout_at(deadline, writer.run(&state, start)).await;
                outcome.unwrap_or(Ok(())).map(|()| writer)
            });
        }
        let writers = running.join_all().await.into_iter().collect::<Result<_, _>>()?;
        while !self.state.recorder().has_seen_everything() && Instant::now() < deadline {
            sleep(POLL_INTERVAL).await;
        }
        Ok(writers)
    }
}

/// Waits until the graph has stopped changing, since other senders may still be catching up.
pub async fn await_quiet(client: &Client) -> Result<(), Error> {
    let deadline = Instant::now() + CATCH_UP_LIMIT;
    let mut earlier = None;
    while Instant::now() < deadline {
        let checksum = client.status(Wanted::LATEST).await?.value.checksum;
        if earlier.replace(checksum) == Some(checksum) {
            break;
        }
        sleep(QUIET_SPAN).await;
    }
    Ok(())
}
