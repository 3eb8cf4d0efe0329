//! Switches that screen calls all through another scenario. Their answers are judged with all the other reads.

use std::convert::Infallible;
use std::time::Duration;

use fastrand::Rng;
use tidewater_frontend::{Answer, ReadError, Wanted};
use tidewater_model::VertexId;
use tidewater_protocol::results::ScoreColumn;

use crate::Scenario;
use crate::checks::{PATIENCE, Verdict, require};
use crate::cluster::{Cluster, GATEWAYS};
use crate::history::{Read, Seen};
use crate::setup::{Setup, pick};
use crate::stream::Stream;

const PAUSES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(400));
const LIMIT: Duration = Duration::from_secs(3);

/// Between them they have faults of every kind, repairs, resizes, and changes of replicas and of programs.
pub(crate) fn draw_scenario(rng: &mut Rng) -> Scenario {
    use Scenario::*;
    let storm = pick(rng, [Storm, StormSuspicion, StormRepairs, ImportStorm]);
    pick(rng, [storm, storm, ReplicatedStorm, RepairedLosses, UndoneResults, LiveResize, Promotion, DifferingReplica])
}

/// Gives a cluster a score, and its gateways memory for all of it or for very little.
pub(crate) fn setup(mut setup: Setup, rng: &mut Rng) -> Setup {
    let programs = &mut setup.settings.programs;
    if !programs.iter().any(|program| ["fraud", "suspicion"].contains(&&*program.name)) {
        programs.insert(rng.usize(..=programs.len()), "fraud".into());
    }
    Setup { screening_bytes: Some(pick(rng, [1 << 20, 1 << 20, 1 << 20, 100])), ..setup }
}

/// Goes from gateway to gateway, with no floor, with the last that anyone has seen, or with 0.
pub(crate) async fn keep_screening(cluster: &Cluster) -> Infallible {
    let mut rng = cluster.world.rng();
    loop {
        cluster.world.sleep_between(PAUSES.0, PAUSES.1).await;
        // Supersteps take a small share of the time, and the moments around them are those that matter.
        cluster.world.within(PAUSES.1, cluster.world.activity(rng.usize(..64))).await;
        for _ in 0..rng.usize(1..8) {
            let seen = cluster.history.reads.lock().last().map_or(0, |read| read.answer.stamp.superstep);
            let (gateway, floor) = (pick(&mut rng, GATEWAYS), pick(&mut rng, [None, Some(0), Some(0), Some(seen)]));
            let id = Stream::subscriber(cluster.setup.lock().shape, &mut rng);
            cluster.world.within(LIMIT, screen(cluster, gateway, id, floor)).await;
        }
    }
}

async fn screen(cluster: &Cluster, gateway: usize, id: VertexId, floor: Option<u64>) -> Result<(), ReadError> {
    let reader = cluster.reader(gateway).await;
    let screener = cluster.node(gateway).screener.expect("it starts with the reader");
    let (asked_after, wait) = (cluster.history.reads.lock().len(), Duration::from_millis(500));
    let min_superstep = match floor {
        Some(floor) => floor,
        None => reader.common_floor(wait).await?,
    };
    let wanted = Wanted { min_superstep, min_cutoff: 0, wait };
    let from_memory = screener.screen_from_memory(id, None, wanted).await;
    let (is_from_memory, observer) = (from_memory.is_some(), &cluster.world.observer);
    let Answer { stamp, layout, value: score } = match from_memory {
        Some(answer) => answer,
        None => screener.screen_at_home(id, None, wanted).await?,
    };
    observer.count("screenings at homes", !is_from_memory);
    for (what, is_so) in [
        ("screenings from memory", true),
        ("screenings from memory above 0", score.value > 0),
        ("screenings from memory in a later term", layout.epoch.term.number > 0),
        ("screenings from memory after a repair", layout.epoch.term.is_repair()),
        ("screenings from memory of a further replica", layout.epoch.replica > 0),
        ("screenings from memory of a promoted shadow", layout.epoch.is_shadow),
        ("screenings from memory that is too small", screener.figures().coverage < 1.0),
    ] {
        observer.count(what, is_from_memory && is_so);
    }
    let answer = Answer { stamp, layout, value: Seen::Screening(id, score) };
    let (has_floor, answered_at) = (floor.is_some(), cluster.world.now());
    cluster.history.reads.lock().push(Read { gateway, wanted, has_floor, asked_after, answered_at, answer });
    Ok(())
}

/// Once all is well again, every gateway has caught up, within its memory.
pub(crate) async fn caught_up(cluster: &Cluster) -> Verdict {
    let bytes_max = cluster.setup.lock().screening_bytes.unwrap_or_default();
    for gateway in GATEWAYS {
        let catching_up = async {
            loop {
                let has_score =
                    cluster.reader(gateway).await.latest().map(|it| ScoreColumn::kept(&it.layout).is_some());
                let figures = cluster.node(gateway).screener.map(|screener| screener.figures()).unwrap_or_default();
                if has_score == Some(false) || (figures.coverage > 0.0 && figures.bytes <= bytes_max) {
                    return;
                }
                cluster.world.sleep(Duration::from_millis(100)).await;
            }
        };
        require!(
            "progress",
            cluster.world.within(PATIENCE, catching_up).await.is_some(),
            "node {gateway} asks the homes"
        );
    }
    Ok(())
}
