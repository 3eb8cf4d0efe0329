//! A client of the feed of alerts. It keeps its place across gateways and loads, and puts every run on record.

use std::convert::Infallible;
use std::time::Duration;

use tidewater_frontend::{ReadError, Subscription};
use tidewater_programs::Meaning;
use tidewater_protocol::results::{Layout, Threshold};

use crate::cluster::{Cluster, GATEWAYS};
use crate::history::{Followed, Seen};
use crate::setup::pick;

pub(crate) const GAPS: &str = "gaps in feeds";
const PAUSES: (Duration, Duration) = (Duration::from_millis(5), Duration::from_millis(200));
const WAIT: Duration = Duration::from_secs(2);
/// A feed that takes longer than this has lost its gateway.
const SILENCE_LIMIT: Duration = Duration::from_secs(15);

/// Follows for ever. Whenever `may_resume`, it sometimes hangs up and resumes on any gateway.
pub(crate) async fn keep_following(cluster: &Cluster, may_resume: impl Fn() -> bool) -> Infallible {
    let (world, mut rng) = (&cluster.world, cluster.world.rng());
    loop {
        let Some(mut feed) = open(cluster, pick(&mut rng, GATEWAYS)).await else {
            world.sleep(WAIT).await;
            continue;
        };
        while let Some(outcome) = world.within(SILENCE_LIMIT, advance(cluster, &mut feed)).await {
            world.sleep_between(PAUSES.0, PAUSES.1).await;
            if outcome.is_ok() && may_resume() && rng.u8(..10) == 0 {
                world.observer.count("feeds resumed", 1_u64);
                break;
            }
        }
    }
}

/// Resumes the client's feed. The first is of a value that some vertex had in the last export, so that it is crossed.
pub(crate) async fn open(cluster: &Cluster, gateway: usize) -> Option<Subscription> {
    let reader = cluster.reader(gateway).await;
    let mut followed = cluster.history.feed.lock();
    if followed.is_none() {
        *followed = choose(cluster);
    }
    let Followed { program, column, value, .. } = followed.clone()?;
    let threshold = move |layout: &Layout| {
        let program = layout.epoch.settings.programs.iter().position(|spec| spec.to_string() == program.to_string());
        Ok(Threshold { program: program.ok_or(ReadError::Unavailable)?, column, value })
    };
    Some(Subscription::new(&reader, followed.as_ref()?.told(), threshold))
}

fn choose(cluster: &Cluster) -> Option<Followed> {
    let (reads, mut rng) = (cluster.history.reads.lock(), cluster.world.rng());
    let (answer, export) = reads.iter().rev().find_map(|read| match &read.answer.value {
        Seen::Export(export) => Some((&read.answer, export)),
        _ => None,
    })?;
    let levels = answer.layout.schemas.iter().enumerate().flat_map(|(program, schema)| {
        let columns = schema.columns.iter().enumerate().filter(|(_, column)| column.meaning != Meaning::Id);
        columns.map(move |(column, _)| (program, column))
    });
    let (program, column) = rng.choice(Vec::from_iter(levels))?;
    let value = rng.choice(&export.results).map_or(0, |result| result.rows[program][column]).max(1);
    let vacant = answer.layout.schemas[program].vacant_row();
    let program = answer.layout.epoch.settings.programs[program].clone();
    Some(Followed { program, column, value, vacant, start: answer.stamp.superstep, runs: Vec::new() })
}

pub(crate) async fn advance(cluster: &Cluster, feed: &mut Subscription) -> Result<(), ReadError> {
    let (told, replica) = (feed.told(), feed.replica());
    let run = feed.next(WAIT).await?;
    let observer = &cluster.world.observer;
    observer.count("feeds that changed replica with no gap", run.after == told && feed.replica() != replica);
    observer.count(GAPS, run.after > told);
    observer.count("crossings told", run.crossings.len() as u64);
    cluster.history.feed.lock().as_mut().expect("the feed was opened").runs.push(run);
    Ok(())
}
