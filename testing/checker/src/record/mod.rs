//! Puts a cluster under load, with one thread a client, and feeds the history to a judge as it happens.

mod clock;
mod http;
mod load;
mod readers;
mod reply;
mod state;
mod writer;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

use fastrand::Rng;
use tidewater_model::Time;

use self::http::Gateway;
pub use self::state::Progress;
use self::state::RecorderState;
use crate::history::{Event, Failure, Tag, Transcript};
use crate::{Error, Judge, Verdict};

const POLL: Duration = Duration::from_millis(20);

/// What load to put on which cluster.
#[derive(Clone, Debug, clap::Args)]
pub struct Plan {
    /// The gateways, separated by commas. Each URL must lead to one gateway, and nobody else may write
    #[arg(long = "url", value_name = "URL", value_delimiter = ',', required = true)]
    pub gateways: Vec<String>,
    /// A bearer token with the role of a writer
    #[arg(long, env = "TIDEWATER_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// How many subscribers call each other
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u64).range(100..1 << 40))]
    pub subscribers: u64,
    /// Updates a second, from all writers together
    #[arg(long, default_value_t = 5000)]
    pub rate: u64,
    /// How many writers. Each doubles the work of judging a cutoff at which all were waiting for answers
    #[arg(long, default_value_t = 4, value_parser = clap::builder::RangedU64ValueParser::<usize>::new().range(1..=8))]
    pub writers: usize,
    /// The pause between exports
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub export_every: Duration,
    /// How long the cluster may take to answer at the start, and to catch up at the end
    #[arg(long, default_value = "180s", value_parser = humantime::parse_duration)]
    pub patience: Duration,
    /// Keep the whole history in this file, as gzipped lines of JSON. Exports make it large
    #[arg(long, value_name = "FILE")]
    pub history: Option<PathBuf>,
}

impl Plan {
    /// A light load with frequent exports, as suits a test.
    pub fn new(gateways: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            gateways: gateways.into_iter().map(Into::into).collect(),
            token: None,
            subscribers: 3000,
            rate: 2000,
            writers: 4,
            export_every: Duration::from_millis(300),
            patience: Duration::from_secs(180),
            history: None,
        }
    }
}

/// The clients at work. Dropping it stops them.
pub struct Recorder {
    state: Arc<RecorderState>,
    writers: Vec<JoinHandle<()>>,
    readers: Vec<JoinHandle<()>>,
    judge: Option<JoinHandle<Result<Verdict, Error>>>,
}

impl Recorder {
    /// Learns the cluster's window and whatever graph it already has, and starts the clients.
    pub fn start(plan: Plan) -> Result<Self, Error> {
        let gateways: Vec<_> = plan.gateways.iter().map(|url| Gateway::new(url, plan.token.clone())).collect();
        let transcript = plan.history.as_deref().map(Transcript::create).transpose()?;
        let start = await_start(&plan, &gateways)?;
        let Event::Start { scoring, window, unix_time, edges, .. } = &start else {
            unreachable!("a history begins with its start")
        };
        if let Some(short) = window.filter(|&window| window < load::WINDOW_MIN) {
            return Err(Error::ShortWindow(short));
        }
        if window.is_some() && edges.iter().any(|edge| edge.weight > 1) {
            return Err(Error::Occupied);
        }
        let now = edges.iter().map(|edge| edge.time).fold(*unix_time, Time::max);

        let (events, history) = mpsc::channel();
        let state = Arc::new(RecorderState::new(plan, gateways, *scoring, *window, now, events));
        state.record(start);
        let writers = (0..state.plan().writers)
            .map(|number| spawn(&state, move |state, rng| writer::write(state, number, rng)))
            .collect();
        let hopping = [
            readers::wander,
            readers::hop,
            readers::read_own_writes,
            readers::investigate,
            readers::follow,
            readers::export,
            readers::screen,
        ];
        let readers = (0..state.gateways().len())
            .map(|gateway| spawn(&state, move |state, rng| readers::stay(state, gateway, rng)))
            .chain(hopping.map(|reader| spawn(&state, reader)))
            .collect();
        let judging = state.clone();
        let judge = thread::spawn(move || judge(&judging, &history, transcript));
        Ok(Self { state, writers, readers, judge: Some(judge) })
    }

    /// How far things have come.
    pub fn progress(&self) -> Progress {
        self.state.progress()
    }

    /// Stops writing, waits until every batch is acknowledged, exported and seen on every gateway, and gives the
    /// verdict. A cluster that does not get there within the plan's patience fails the check of progress.
    pub fn finish(self) -> Result<Verdict, Error> {
        let deadline = Instant::now() + self.state.plan().patience;
        let wait_until = |condition: &dyn Fn() -> bool| {
            while !condition() && Instant::now() < deadline {
                thread::sleep(POLL);
            }
        };
        self.state.stop_writing();
        wait_until(&|| self.writers.iter().all(JoinHandle::is_finished));
        let last = self.state.close();
        wait_until(&|| self.progress().has_shown(last));
        self.abandon()
    }

    /// Gives the verdict at once, for a cluster that is not expected to catch up.
    pub fn abandon(mut self) -> Result<Verdict, Error> {
        self.stop();
        self.judge.take().expect("only this takes the judge").join().expect("the judge does not panic")
    }

    fn stop(&mut self) {
        self.state.stop();
        for client in self.writers.drain(..).chain(self.readers.drain(..)) {
            client.join().expect("a client does not panic");
        }
        self.state.record(Event::End { at: self.state.now() });
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.stop();
        // Whoever gives up half way still wants to know what had gone wrong by then.
        if let Some(Ok(Ok(verdict))) = self.judge.take().map(JoinHandle::join) {
            eprintln!("{verdict}");
        }
    }
}

fn spawn(state: &Arc<RecorderState>, client: impl FnOnce(&RecorderState, Rng) + Send + 'static) -> JoinHandle<()> {
    let state = state.clone();
    thread::spawn(move || client(&state, Rng::new()))
}

fn await_start(plan: &Plan, gateways: &[Gateway]) -> Result<Event, Error> {
    let ask = |gateway: &Gateway| -> Result<Event, Failure> {
        // A call to oneself changes nothing, but its position comes after all that was acknowledged before.
        let cutoff = gateway.write("source,seq,op,src,dst,weight,time\nchecker,0,insert,0,0,1,1\n")?;
        let (Tag { cutoff, .. }, (edges, flagged, cleared)) = gateway.graph(Tag { superstep: 0, cutoff })?;
        let (scoring, window, replicas) = gateway.settings()?;
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as Time;
        Ok(Event::Start {
            gateways: plan.gateways.clone(),
            scoring,
            window,
            replicas,
            unix_time,
            cutoff,
            edges,
            flagged,
            cleared,
        })
    };
    let deadline = Instant::now() + plan.patience;
    for gateway in gateways.iter().cycle() {
        match ask(gateway) {
            Ok(start) => return Ok(start),
            Err(failure) if Instant::now() > deadline => return Err(Error::NoStart(format!("{failure:?}"))),
            Err(_) => thread::sleep(10 * POLL),
        }
    }
    Err(Error::NoStart("none was named".into()))
}

fn judge(
    state: &RecorderState,
    history: &Receiver<Event>,
    mut transcript: Option<Transcript>,
) -> Result<Verdict, Error> {
    let (mut judge, mut written) = (Judge::default(), Ok(()));
    for event in history {
        if let (Some(transcript), Ok(())) = (&mut transcript, &written) {
            written = transcript.add(&event);
        }
        let is_end = matches!(event, Event::End { .. });
        judge.observe(event);
        state.judged(&judge);
        if is_end {
            break;
        }
    }
    written?;
    transcript.map(Transcript::close).transpose()?;
    Ok(judge.verdict())
}
