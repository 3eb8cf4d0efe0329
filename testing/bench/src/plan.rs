//! What a run does, and when.

use std::num::NonZero;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use tidewater_workload::{Episode, InvalidWorkload, Sent, Share, Stream, Traffic, World};

use crate::ReadMix;

/// One run of the stream.
#[derive(Clone)]
pub struct Plan {
    /// The graph, which must have been loaded.
    pub world: World,
    /// Its episodes count from the start of this run.
    pub traffic: Traffic,
    /// How long updates and reads keep falling due.
    pub duration: Duration,
    /// The runs that the cluster has had already, so that a large graph need be loaded only once.
    pub earlier: Vec<EarlierRun>,
    /// How many substreams the stream has.
    pub writers: u32,
    /// How many batches each may have on their way.
    pub in_flight: NonZero<usize>,
    /// Reads a second.
    pub reads: f64,
    /// Which kinds they are of.
    pub read_mix: ReadMix,
    /// When to start downloading every edge.
    pub export_at: Option<Duration>,
    /// What to do to the cluster's processes.
    pub faults: Vec<Fault>,
    /// This machine's part in the run.
    pub sender: Sender,
}

/// One of the machines that send a run's load. By default it is the only one, and starts as soon as it can.
#[derive(Clone, Copy, Debug)]
pub struct Sender {
    /// Its share of the substreams. The plan's reads are all its own.
    pub share: Share,
    /// When all the senders start.
    pub start: Option<SystemTime>,
    /// What is due from this time of the run on is recorded apart.
    pub overtime_from: Option<Duration>,
}

impl Default for Sender {
    fn default() -> Self {
        Self { share: Share::WHOLE, start: None, overtime_from: None }
    }
}

impl Plan {
    /// When this run starts, on the stream's own clock.
    pub(crate) fn offset(&self) -> Duration {
        self.earlier.iter().map(|run| run.duration).sum()
    }

    /// The substreams that this machine sends.
    pub(crate) fn own_substreams(&self) -> impl Iterator<Item = Share> {
        let share = self.sender.share;
        Share::WHOLE.split(self.writers).skip(share.index() as usize).step_by(share.count() as usize)
    }

    /// Every substream's [history](Plan::history).
    pub(crate) fn substreams(&self) -> Result<Vec<History>, InvalidWorkload> {
        Share::WHOLE.split(self.writers).map(|substream| self.history(substream)).collect()
    }

    /// One substream, from the start of the first run to the end of this one.
    pub(crate) fn history(&self, substream: Share) -> Result<History, InvalidWorkload> {
        let offset_s = self.offset().as_secs_f64();
        let shift = |episode: Option<Episode>| episode.map(|it| Episode { start_s: it.start_s + offset_s, ..it });
        let Traffic { rate, surge, flash_crowd, relocation, .. } = self.traffic;
        let traffic = Traffic {
            surge: shift(surge),
            flash_crowd: shift(flash_crowd),
            relocation: shift(relocation),
            ..self.traffic
        };
        let runs = [&self.earlier[..], &[EarlierRun { rate, duration: self.duration }]].concat().into_iter();
        Ok(History { stream: self.world.stream(traffic, substream)?, runs, run_end: Duration::ZERO, next: None })
    }
}

/// One substream's updates, through all the runs.
pub(crate) struct History {
    pub stream: Stream,
    runs: std::vec::IntoIter<EarlierRun>,
    run_end: Duration,
    next: Option<Sent>,
}

impl Iterator for History {
    type Item = Sent;

    fn next(&mut self) -> Option<Sent> {
        while self.next.is_none_or(|sent| sent.at >= self.run_end) {
            let run = self.runs.next()?;
            self.stream.set_rate(run.rate);
            self.run_end += run.duration;
            self.next = self.next.or_else(|| self.stream.next());
        }
        std::mem::replace(&mut self.next, self.stream.next())
    }
}

/// A run with the same workload and writers, and no episodes.
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub struct EarlierRun {
    pub rate: f64,
    pub duration: Duration,
}

impl FromStr for EarlierRun {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (rate, duration) = text.split_once('x')?;
            Some(Self {
                rate: rate.parse().ok().filter(|rate| (0.01..=1e9).contains(rate))?,
                duration: seconds(duration)?,
            })
        };
        parse().ok_or("write an earlier run as RATExSECONDS, as in 200000x60")
    }
}

/// Something done to processes of a cluster on this machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fault {
    /// A node's name, or its start, such as `gateway`, for the last of that kind. `worker`, `leader` and `replica` mean
    /// one worker, the leader and all the workers of the replica that is answering at the time. `log-leader` is the
    /// coordinator that leads a replicated update log, and `log-follower` one that leads neither log.
    pub target: String,
    /// When.
    pub start: Start,
    /// What.
    pub harm: Harm,
}

/// When a fault begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// From the start of the run.
    At(Duration),
    /// Once the cluster has healed from the fault before it in the plan.
    Healed,
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// The process is killed.
    Kill,
    /// It is asked to end, as in a planned restart.
    Stop,
    /// It is killed, and its disk is emptied.
    Wipe,
    /// It is stopped for so long.
    Freeze(Duration),
    /// For so long, it is stopped for nine tenths of the time.
    Slow(Duration),
}

impl FromStr for Fault {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (action, rest) = text.split_once(':')?;
            let (target, times) = rest.split_once('@')?;
            let (start, harm) = match (action, times.split_once('+')) {
                ("kill", None) => (times, Harm::Kill),
                ("stop", None) => (times, Harm::Stop),
                ("wipe", None) => (times, Harm::Wipe),
                ("freeze", Some((start, length))) => (start, Harm::Freeze(seconds(length)?)),
                ("slow", Some((start, length))) => (start, Harm::Slow(seconds(length)?)),
                _ => return None,
            };
            let start = if start == "healed" { Start::Healed } else { Start::At(seconds(start)?) };
            Some(Self { target: target.into(), start, harm })
        };
        parse().ok_or(
            "write a fault as kill:NODE@START, stop:NODE@START, wipe:NODE@START, freeze:NODE@START+LENGTH or \
             slow:NODE@START+LENGTH, where START is a second or `healed`, as in freeze:worker@20+8",
        )
    }
}

fn seconds(text: &str) -> Option<Duration> {
    text.parse().ok().filter(|seconds| (0.0..1e9).contains(seconds)).map(Duration::from_secs_f64)
}

#[cfg(test)]
pub(crate) mod tests {
    use tidewater_workload::Model;

    use super::*;

    pub fn plan(model: Model, rate: f64, seconds: u64) -> Plan {
        Plan {
            world: World::new(model).unwrap(),
            traffic: Traffic::new(rate),
            duration: Duration::from_secs(seconds),
            earlier: Vec::new(),
            writers: 3,
            in_flight: NonZero::<usize>::MIN,
            reads: 0.0,
            read_mix: ReadMix::default(),
            export_at: None,
            faults: Vec::new(),
            sender: Sender::default(),
        }
    }

    #[test]
    fn a_later_run_carries_on_exactly_where_the_earlier_stopped() {
        let model = Model::new(5_000, 1);
        let first: Vec<_> = plan(model, 1_000.0, 5).history(Share::WHOLE).unwrap().collect();
        let later = Plan { earlier: vec!["1000x5".parse().unwrap()], ..plan(model, 10_000.0, 2) };
        let (past, rest): (Vec<_>, Vec<_>) =
            later.history(Share::WHOLE).unwrap().partition(|sent| sent.at < later.offset());
        assert!(past == first);
        assert!((15_000..30_000).contains(&rest.len()));
    }
}
