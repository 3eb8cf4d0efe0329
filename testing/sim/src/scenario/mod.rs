//! What can happen to a cluster, from nothing to everything at once.

pub(crate) mod ageing;
mod calm;
pub(crate) mod fuzz;
mod list;
mod scripted;
mod scripts;
mod setups;
mod storm;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tidewater_host::race;
use tidewater_model::hash::mix_all;

pub use self::list::Scenario;
use crate::checks::{Verdict, consistent, judge};
use crate::cluster::Cluster;
use crate::history::Seen;
use crate::load::Load;
use crate::world::{Seats, World};
use crate::{Campaign, Report, screenings};

/// No script takes this long unless what it waits for never comes.
const DEADLINE: Duration = Duration::from_secs(3600);

/// What the nodes of a run have for their logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LogKind {
    /// Lists in memory, which misbehave in every way that a log may
    Model,
    /// Five real voters, whose processes and disks storms harm too. A run takes several times as long
    Replicated,
}

impl Scenario {
    /// Runs one seed. If `is_traced`, it prints every fault and every line that a node logs.
    pub fn run(self, seed: u64, is_traced: bool) -> Report {
        self.run_with(LogKind::Model, seed, is_traced)
    }

    /// The same on either kind of log.
    pub fn run_with(self, log: LogKind, seed: u64, is_traced: bool) -> Report {
        let world = World::new(mix_all([seed, self as u64]), is_traced);
        world.run_number.store(seed, std::sync::atomic::Ordering::Relaxed);
        world.set_deadline(DEADLINE);
        if log == LogKind::Replicated || self.needs_seats() {
            Seats::start(&world);
        }
        Report::of(&world, self.play(&world))
    }

    /// Runs many seeds, on so many threads.
    pub fn campaign(self, seeds: Range<u64>, threads: usize) -> Campaign {
        self.campaign_with(LogKind::Model, seeds, threads)
    }

    /// The same on either kind of log.
    pub fn campaign_with(self, log: LogKind, seeds: Range<u64>, threads: usize) -> Campaign {
        Campaign::run(|seed| self.run_with(log, seed, false), seeds, threads)
    }

    async fn play(self, world: &Arc<World>) -> Verdict {
        let (mut rng, is_screened) = (world.rng(), self == Self::Screenings);
        let scenario = if is_screened { screenings::draw_scenario(&mut rng) } else { self };
        let setup = scenario.draw_setup(&mut rng);
        let cluster = Cluster::start(world, if is_screened { screenings::setup(setup, &mut rng) } else { setup });
        let load = &Load::new(&cluster);
        let outcome = if is_screened {
            let switches = screenings::keep_screening(&cluster).map(|never| match never {});
            race(scenario.script(load), switches).await.and(screenings::caught_up(&cluster).await)
        } else {
            scenario.script(load).await
        };
        count_work(&cluster);
        // A broken promise says more than the complaint or the stall that came with it.
        judge(&cluster).and(consistent(&cluster)).and(outcome)
    }
}

fn count_work(cluster: &Cluster) {
    let (observer, control, mut moves) = (&cluster.world.observer, cluster.control(), BTreeMap::new());
    observer.count("epochs", control.epoch_number());
    observer.count("repairs", control.repairs().completed);
    observer.count("repairs that fell back", control.repairs().fallbacks);
    observer.count("supersteps", control.replicas().iter().map(|replica| replica.declarations).sum::<u64>());
    observer.count("records acknowledged", cluster.history.acknowledgements.lock().len() as u64);
    for read in cluster.history.reads.lock().iter() {
        observer.count("reads checked", 1_u64);
        observer.count("reads from a later term", read.answer.layout.epoch.term.number > 0);
        if read.answer.layout.epoch.replica > 0 {
            observer.count("reads from a further replica", 1_u64);
        }
        if read.answer.stamp.unconverged != Default::default() {
            observer.count("reads that had not converged", 1_u64);
        }
        if let Seen::Export(export) = &read.answer.value {
            observer.count("exports checked", 1_u64);
            observer.count("activities checked", export.activities.len() as u64);
            let most = moves.entry(read.answer.layout.epoch.number).or_default();
            *most = export.summary.moves.max(*most);
        }
    }
    observer.count("moves", moves.values().sum::<u64>());
}
