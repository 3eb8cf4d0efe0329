//! `tidewater demo`: a cluster, a simulated stream of calls, and a live view of both.

mod screen;

use std::cell::Cell;
use std::io::{Write, stdout};
use std::num::NonZero;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanCount;
use tidewater_bench::{Plan, Second, Session};
use tidewater_client::{Client, Ring, Stamped, Status, Wanted};
use tidewater_workload::{Share, World};
use tokio::time::{MissedTickBehavior, interval, timeout};

use self::screen::Screen;
use super::up::scratch::{self, Scratch};
use crate::workload;
use tidewater_process::supervisor::stop_requested;

/// The cluster keeps its whole log, so a demo that was forgotten must not run for ever.
const LONGEST_RUN: Duration = Duration::from_secs(4 * 3_600);
const READS_PER_SECOND: f64 = 100.0;
const HISTORY_SECONDS: usize = 120;
const RINGS_SHOWN: usize = 10;

#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Arguments {
    #[command(flatten)]
    workload: workload::Options,
    #[command(flatten)]
    cluster: scratch::Options,
}

/// What there is to show at one moment.
struct Scene {
    is_loading: bool,
    status: Stamped<Status>,
    /// Each with whether its label is the number of a fraudster that the simulation planted.
    rings: Vec<(Ring, bool)>,
    /// Whole seconds only.
    history: Vec<Second>,
}

pub async fn run(Arguments { workload, cluster }: Arguments) -> Result<()> {
    let plan = Plan {
        world: workload.world(workload.assumed_window())?,
        traffic: workload.traffic()?,
        duration: LONGEST_RUN,
        earlier: Vec::new(),
        writers: 1,
        in_flight: NonZero::<usize>::MIN,
        reads: READS_PER_SECOND,
        read_mix: Default::default(),
        export_at: None,
        faults: Vec::new(),
        sender: tidewater_bench::Sender::default(),
    };
    let stop = stop_requested()?;
    eprintln!("Starting a cluster on this machine.");
    let mut scratch = Scratch::start(&cluster.replaying())?;
    let work = async {
        let ((gateways, client), listing) = (scratch.ready().await?, scratch.listing());
        let (session, is_loading) = (Session::new(client.clone(), Some(listing)), Cell::new(true));
        let simulate = async {
            session.load(&plan.world, Share::WHOLE, false).await?;
            is_loading.set(false);
            anyhow::Ok(session.run(&plan).await.map(drop)?)
        };
        let presenter = Presenter {
            client: client.with_patience(Duration::ZERO),
            session: &session,
            world: &plan.world,
            is_loading: &is_loading,
        };
        let play = async {
            tokio::select! {
                outcome = simulate => outcome,
                outcome = presenter.show(&gateways[0]) => outcome,
            }
        };
        scratch.during(play).await
    };
    let outcome = tokio::select! {
        biased;
        () = stop => Ok(()),
        outcome = work => outcome,
    };
    scratch.stop().await;
    eprintln!("The cluster has stopped.");
    outcome
}

/// Shows the viewer what the cluster is doing.
struct Presenter<'a> {
    client: Client,
    session: &'a Session,
    world: &'a World,
    is_loading: &'a Cell<bool>,
}

impl Presenter<'_> {
    /// Returns when the viewer has had enough.
    async fn show(&self, gateway: &str) -> Result<()> {
        let subscriber = self.world.flags(Share::WHOLE).first().copied().unwrap_or_default();
        let commands =
            [format!("curl {gateway}/v1/subscribers/{subscriber}"), format!("curl '{gateway}/v1/rings?limit=3'")];
        let mut screen = Screen::open()?;
        if screen.is_none() {
            writeln!(stdout(), "The console is at {gateway}/\nTry: {}\nTry: {}", commands[0], commands[1])?;
        }
        let mut ticks = interval(Duration::from_millis(if screen.is_some() { 200 } else { 1_000 }));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            ticks.tick().await;
            // While the cluster recovers from whatever the viewer did to it, the last picture stays.
            let scene = timeout(Duration::from_secs(1), self.look()).await.ok().flatten();
            match (&mut screen, scene) {
                (Some(screen), Some(scene)) => screen.draw(&scene, gateway, &commands)?,
                (None, Some(scene)) => writeln!(stdout(), "{}", scene.line())?,
                (_, None) => {}
            }
            if screen.is_some() && Screen::is_dismissed()? {
                return Ok(());
            }
        }
    }

    async fn look(&self) -> Option<Scene> {
        let (status, rings) =
            tokio::join!(self.client.status(Wanted::LATEST), self.client.rings(RINGS_SHOWN, Wanted::LATEST));
        let rings = rings
            .into_iter()
            .flat_map(|rings| rings.value)
            .map(|ring| (ring, self.world.ring_of(ring.label).is_some()));
        let mut history = self.session.latest(HISTORY_SECONDS + 1);
        history.pop();
        Some(Scene { is_loading: self.is_loading.get(), status: status.ok()?, rings: rings.collect(), history })
    }
}

impl Scene {
    /// The updates of the last whole second.
    fn rate(&self) -> HumanCount {
        HumanCount(self.history.last().map_or(0, |second| second.updates))
    }

    /// The worst of those.
    fn freshness(&self) -> String {
        self.history.last().and_then(|second| second.freshness_max_ms).map_or("-".into(), |ms| format!("{ms:.0} ms"))
    }

    fn line(&self) -> String {
        let Stamped { superstep, value: status, .. } = &self.status;
        let graph =
            format!("superstep {superstep}: {} edges, cut {:.1}%", HumanCount(status.edges), 100.0 * status.cut);
        if self.is_loading {
            return format!("{graph}, loading");
        }
        let ring = self.rings.first().map(|(ring, _)| format!(", top ring {} scores {}", ring.label, ring.score));
        format!("{graph}, {} updates/s, freshness {}{}", self.rate(), self.freshness(), ring.unwrap_or_default())
    }
}
