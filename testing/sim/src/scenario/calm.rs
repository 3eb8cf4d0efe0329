//! A run without faults, in which every single superstep is exported and checked.
//!
//! A pin is asked for as soon as a superstep is declared. The request reaches the leader before that superstep can end,
//! so it pins the next, and none slips through. In the end the graph is emptied, to show that nothing stays behind.

use std::sync::Arc;
use std::time::Duration;

use tidewater_frontend::Wanted;
use tidewater_model::Position;
use tidewater_protocol::control::ControlRecord;

use crate::checks::{Oracle, Verdict, Violation, require};
use crate::client::{self, Question};
use crate::cluster::{Cluster, GATEWAYS};
use crate::history::Seen;
use crate::load::Load;
use crate::setup::pick;
use crate::stream::{Stream, Write};

const SUPERSTEPS: usize = 40;
const PATIENCE: Duration = Duration::from_secs(5);
const ANY: Wanted = Wanted { min_superstep: 0, min_cutoff: 0, wait: PATIENCE };

struct Progress {
    /// How far the control log has been read.
    position: Position,
    /// Each write holds a clone until it is answered.
    writers: Arc<()>,
}

/// Each write of the `opening` gets a superstep to itself, before the random ones begin.
pub(super) async fn run(load: &Load, opening: Vec<Write>) -> Verdict {
    let Load { cluster, stream, .. } = load;
    let (world, setup) = (&cluster.world, cluster.setup.lock().clone());
    let mut rng = world.rng();
    require!(
        "progress",
        client::read(cluster, GATEWAYS[0], Question::Summary, ANY).await.is_ok(),
        "no first superstep"
    );

    let mut progress = Progress { position: world.control.end(), writers: Arc::default() };
    for write in opening {
        step(cluster, &mut progress, vec![write], vec![Question::Export]).await?;
        drain(cluster, &mut progress).await?;
    }
    for _ in 0..SUPERSTEPS {
        let subscriber = Question::Vertex(Stream::subscriber(setup.shape, &mut rng));
        let export = if rng.u8(..40) == 0 { Question::ExportFullRun } else { Question::Export };
        let writes = (0..pick(&mut rng, [0, 1, 1, 2, 5])).map(|_| stream.lock().next()).collect();
        let questions = vec![export, subscriber, Question::Ranking(pick(&mut rng, [1, usize::MAX]))];
        step(cluster, &mut progress, writes, questions).await?;
    }
    drain(cluster, &mut progress).await?;
    let removal = Stream::removal_of(&Oracle::new(cluster).as_of(world.updates.end()).graph);
    step(cluster, &mut progress, vec![removal], vec![Question::Export]).await?;
    drain(cluster, &mut progress).await?;
    if let Some(advance) = Stream::end_of_forgotten_calls(&Oracle::new(cluster).as_of(world.updates.end()).graph) {
        world.observer.count("callers that outlasted their edges", 1_u64);
        step(cluster, &mut progress, vec![advance], vec![Question::Export]).await?;
        drain(cluster, &mut progress).await?;
    }
    world.sleep(Duration::from_secs(1)).await;
    covered(cluster)
}

/// Goes on until what was sent has arrived, and some supersteps have had all of it.
async fn drain(cluster: &Arc<Cluster>, progress: &mut Progress) -> Verdict {
    let mut settled_steps = 0;
    while settled_steps < 5 {
        let cutoff = step(cluster, progress, Vec::new(), vec![Question::Export, Question::Ranking(1)]).await?;
        settled_steps = if Arc::strong_count(&progress.writers) == 1 && cutoff == cluster.world.updates.end() {
            settled_steps + 1
        } else {
            0
        };
    }
    Ok(())
}

/// Sets off some writes and reads, and waits for the next superstep to be declared. Returns its cutoff.
async fn step(
    cluster: &Arc<Cluster>,
    progress: &mut Progress,
    writes: Vec<Write>,
    questions: Vec<Question>,
) -> Result<Position, Violation> {
    let world = &cluster.world;
    for write in writes {
        let cluster = Arc::clone(cluster);
        let writer = Arc::clone(&progress.writers);
        world.spawn(async move {
            _ = client::write(&cluster, &GATEWAYS, &write).await;
            drop(writer);
        });
    }
    for question in questions {
        let cluster = Arc::clone(cluster);
        world.spawn(async move { drop(client::read(&cluster, GATEWAYS[0], question, ANY).await) });
    }
    loop {
        progress.position += 1;
        let record = world.within(PATIENCE, world.control.record(progress.position)).await;
        require!("progress", record.is_some(), "the supersteps have stopped");
        match record.and_then(|record| ControlRecord::decode(&record).ok()) {
            Some(ControlRecord::Declare { declaration, .. }) => return Ok(declaration.cutoff),
            record => require!("one epoch", !matches!(record, Some(ControlRecord::Claim(_))), "nothing had failed"),
        }
    }
}

/// Checks the run itself: that it saw every superstep, and the empty graph at the end.
fn covered(cluster: &Cluster) -> Verdict {
    let reads = cluster.history.reads.lock();
    let exports = reads.iter().filter(|read| matches!(read.answer.value, Seen::Export(_)));
    let mut stamps: Vec<_> = exports.map(|read| read.answer.stamp).collect();
    stamps.sort_by_key(|stamp| stamp.superstep);
    let gap = stamps.windows(2).find(|pair| pair[1].superstep > pair[0].superstep + 1);
    require!("covered", stamps.len() > SUPERSTEPS && gap.is_none(), "{} exports, with a gap at {gap:?}", stamps.len());
    require!("covered", stamps[stamps.len() - 1].vertices == 0, "the graph was not emptied");
    Ok(())
}
