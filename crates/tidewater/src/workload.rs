//! The options that describe a synthetic workload, for every command that makes one.

use anyhow::Result;
use tidewater_workload::{
    Background, CallFields, Camouflage, Drift, Episode, Model, Records, Society, Survey, Traffic, World,
};

const MODEL: Model = Model::new(100_000, 1);
const TRAFFIC: Traffic = Traffic::new(2_000.0);

#[derive(Debug, clap::Args)]
#[group(id = "workload")]
#[command(next_help_heading = "Workload")]
pub struct Options {
    /// How many people there are; each has about 7.5 edges
    #[arg(long, default_value_t = MODEL.subscribers)]
    subscribers: u32,
    /// The same seed always gives the same graph and stream
    #[arg(long, default_value_t = MODEL.seed)]
    seed: u64,
    /// Updates a second, on average
    #[arg(long, default_value_t = TRAFFIC.rate)]
    rate: f64,
    /// About 3 contacts a subscriber instead of 11
    #[arg(long)]
    sparse: bool,
    /// Let the seed draw people's habits, several styles of fraud, and honest groups that look like it
    #[arg(long)]
    varied: bool,
    /// Give calls a duration, a kind, an answer, a handset and a cell, and add Wangiri, SIM boxes, IRSF, subscription
    /// rings, scam centres and honest callers that resemble them. A cluster needs a window for this
    #[arg(long)]
    pub fields: bool,
    /// How well every fraud hides: none, some or careful [default: a mix]
    #[arg(long, value_name = "LEVEL", requires = "fields")]
    camouflage: Option<Camouflage>,
    /// The share of updates that are calls on live edges; 0.9 is the repeat-heavy mix
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.repeats)]
    repeats: f64,
    /// The share of people who move town while the graph is replaced once
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.movers)]
    movers: f64,
    /// The share of districts, of 400 people each, that move town while the graph is replaced once
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.drift.districts)]
    districts: f64,
    /// The share of towns that merge with a distant one, or split from it, while the graph is replaced once
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.drift.mergers)]
    mergers: f64,
    /// The share of people who are missing at first, and arrive in one region while the graph is replaced once
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.drift.growth)]
    growth: f64,
    /// The share of people who are replaced by newcomers while the graph is replaced once
    #[arg(long, value_name = "SHARE", default_value_t = MODEL.joiners)]
    joiners: f64,
    /// How many replacements of the graph a fraud ring lasts
    #[arg(long, value_name = "TIMES", default_value_t = MODEL.ring_weeks)]
    ring_life: f64,
    /// The share of the time spent in short bursts at twice the rate
    #[arg(long, value_name = "SHARE", default_value_t = TRAFFIC.bursts)]
    bursts: f64,
    /// The share of updates that are sent twice
    #[arg(long, value_name = "SHARE", default_value_t = TRAFFIC.retries)]
    retries: f64,
    /// The share of records that arrive late and out of order
    #[arg(long, value_name = "SHARE", default_value_t = TRAFFIC.late)]
    late: f64,
    /// Multiply the rate for a while: 5@20+10 is five-fold, from second 20, for 10 seconds
    #[arg(long, value_name = "FACTOR@START+LENGTH")]
    surge: Option<Episode>,
    /// A share of everyone calls one number, as in 0.05@20+10
    #[arg(long, value_name = "SHARE@START+LENGTH")]
    flash_crowd: Option<Episode>,
    /// A share of everyone relocates with all their contacts, as in 0.1@20+10
    #[arg(long, value_name = "SHARE@START+LENGTH")]
    relocation: Option<Episode>,
}

impl Options {
    /// With a window, edges leave by that and not by expiries. People live in every time zone, so the load is level.
    pub fn world(&self, window: Option<u32>) -> Result<World> {
        self.world_in_zones(window, 24)
    }

    /// The window to assume where no cluster has one: a week if calls have fields, which need one.
    pub fn assumed_window(&self) -> Option<u32> {
        self.fields.then_some(7 * 86_400)
    }

    pub fn world_in_zones(&self, window: Option<u32>, time_zones: u32) -> Result<World> {
        let Self { subscribers, seed, sparse, varied, repeats, movers, joiners, ring_life, .. } = *self;
        let drift = Drift { districts: self.districts, mergers: self.mergers, growth: self.growth };
        Ok(World::new(Model {
            subscribers,
            seed,
            sparse,
            varied,
            repeats,
            movers,
            drift,
            joiners,
            ring_weeks: ring_life,
            window,
            fields: self.fields.then_some(CallFields { camouflage: self.camouflage, time_zones }),
        })?)
    }

    pub fn society(&self, background: Option<Background>) -> Result<Society> {
        Ok(Society::new(self.subscribers, self.seed, background)?)
    }

    pub fn records(&self, background: Option<Background>, week: u32) -> Result<Records> {
        let survey = Survey::new(self.subscribers, self.seed);
        Ok(Records::new(Survey { background, camouflage: self.camouflage, period: week, ..survey })?)
    }

    pub fn traffic(&self) -> Result<Traffic> {
        let Self { rate, bursts, retries, late, surge, flash_crowd, relocation, .. } = *self;
        let traffic = Traffic { rate, bursts, retries, late, surge, flash_crowd, relocation };
        traffic.check()?;
        Ok(traffic)
    }
}
