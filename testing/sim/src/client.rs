//! What a client does through a gateway, and puts on record.

use std::sync::Arc;
use std::time::Duration;

use futures::{TryStreamExt, try_join};
use tidewater_cluster::control::Control;
use tidewater_frontend::{Answer, Frontend, ReadError, Reader, Wanted};
use tidewater_host::{Host, Store};
use tidewater_model::{BulkChunk, Dating, Position, Record, VertexId};
use tidewater_protocol::control::{Orders, SkipError};
use tidewater_protocol::record_id::RecordId;

use crate::cluster::Cluster;
use crate::history::{Acknowledgement, Export, Read, Seen};
use crate::stream::Write;
use crate::world::Process;

/// The number of the node from which an operator gives orders.
const OPERATOR: usize = 60;
const RETRY_PAUSE: Duration = Duration::from_millis(300);
const OUTCOME_LIMIT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Question {
    Summary,
    Vertex(VertexId),
    Ranking(usize),
    Export,
    /// An export of a superstep that is computed from scratch.
    ExportFullRun,
}

/// Sends a record, through one gateway after another, until one says that it is durable.
pub(crate) async fn write(cluster: &Cluster, gateways: &[usize], write: &Write) -> Position {
    write_dated(cluster, gateways, write, None).await
}

/// The same, with what a gateway would log of the time.
pub(crate) async fn write_dated(
    cluster: &Cluster,
    gateways: &[usize],
    write: &Write,
    dating: Option<Dating>,
) -> Position {
    cluster
        .history
        .objects
        .lock()
        .extend(write.object.clone().map(|(chunk, object)| (chunk.digest.to_string(), object)));
    loop {
        let gateway = cluster.node(gateways[cluster.world.rng().usize(..gateways.len())]);
        if let Some(process) = gateway.process
            && let Some(acknowledgement) = append(&process.host(&gateway.disk), gateway.frontend, write, dating).await
        {
            let position = acknowledgement.position;
            let record = RecordId::new(position, &acknowledgement.payload);
            cluster.history.acknowledgements.lock().push(acknowledgement);
            if let Some(outcomes) = gateway.outcomes {
                // Without an outcome, a gateway answers 503.
                let Some(Ok(outcome)) = cluster.world.within(OUTCOME_LIMIT, outcomes.of(record)).await else {
                    continue;
                };
                cluster.history.outcomes.lock().push((position, outcome));
            }
            return position;
        }
        cluster.world.sleep(RETRY_PAUSE).await;
    }
}

async fn append(
    host: &Host,
    frontend: Option<Frontend>,
    write: &Write,
    dating: Option<Dating>,
) -> Option<Acknowledgement> {
    let writer = &frontend?.writer;
    let log = async |record: &Record| {
        let payload = record.encode_dated(None, dating);
        Some(Acknowledgement { position: writer.append(payload.clone()).await.ok()?, payload })
    };
    let Some((chunk, object)) = &write.object else { return log(&write.record).await };
    let chunk = BulkChunk { generation: writer.chunk_generation(), ..chunk.clone() };
    writer.store().put(&chunk.key(writer.control().read(|state| state.cluster())?), object.clone()).await.ok()?;
    writer.keep_chunk(&chunk).await.ok()?;
    let acknowledgement = log(&Record::Bulk(chunk.clone())).await?;
    // The gateway may die meanwhile, and with it its view of the control log.
    host.runtime.within(Duration::from_secs(8), writer.is_chunk_kept(&chunk)).await?.ok()?.then_some(acknowledgement)
}

pub(crate) fn operator_host(cluster: &Cluster) -> Host {
    Process::new(&cluster.world, OPERATOR).host(&Arc::default())
}

/// Gives orders, as an operator does.
pub(crate) async fn change_orders(cluster: &Cluster, change: impl Fn(&mut Orders)) {
    let host = operator_host(cluster);
    let change = async { Control::connect(&host).await?.change_orders(change).await };
    change.await.expect("the control log is sound");
}

/// Asks for a position to be skipped, as an operator does.
pub(crate) async fn skip(cluster: &Cluster, position: Position, accepts_loss: bool) -> Result<(), SkipError> {
    let host = operator_host(cluster);
    let skipping = async { Control::connect(&host).await?.skip(position, accepts_loss).await };
    skipping.await.expect("the control log is sound")?;
    cluster.history.skips.lock().insert(position);
    Ok(())
}

/// Asks a gateway. The wait is endless if the gateway dies meanwhile.
pub(crate) async fn read(
    cluster: &Cluster,
    gateway: usize,
    question: Question,
    wanted: Wanted,
) -> Result<Answer<()>, ReadError> {
    read_with(cluster, gateway, question, wanted, true).await
}

/// The same for a client that keeps no floor, as `curl` behind a load balancer does.
pub(crate) async fn read_without_floor(
    cluster: &Cluster,
    gateway: usize,
    question: Question,
    wait: Duration,
) -> Result<Answer<()>, ReadError> {
    read_with(cluster, gateway, question, Wanted { wait, ..Wanted::default() }, false).await
}

async fn read_with(
    cluster: &Cluster,
    gateway: usize,
    question: Question,
    wanted: Wanted,
    has_floor: bool,
) -> Result<Answer<()>, ReadError> {
    let reader = cluster.reader(gateway).await;
    let asked_after = cluster.history.reads.lock().len();
    let wanted = if has_floor { wanted } else { reader.with_common_floor(wanted).await? };
    let answer = ask(&reader, question, wanted).await?;
    let receipt = Answer { stamp: answer.stamp, layout: Arc::clone(&answer.layout), value: () };
    cluster.history.reads.lock().push(Read {
        gateway,
        wanted,
        has_floor,
        asked_after,
        answered_at: cluster.world.now(),
        answer,
    });
    Ok(receipt)
}

async fn ask(reader: &Reader, question: Question, wanted: Wanted) -> Result<Answer<Seen>, ReadError> {
    fn seen<T>(answer: Answer<T>, wrap: impl FnOnce(T) -> Seen) -> Result<Answer<Seen>, ReadError> {
        Ok(Answer { stamp: answer.stamp, layout: answer.layout, value: wrap(answer.value) })
    }
    let pin = match question {
        Question::Summary => return seen(reader.summary(wanted).await?, Seen::Summary),
        Question::Vertex(id) => return seen(reader.vertex(id, wanted).await?, |result| Seen::Vertex(id, result)),
        Question::Ranking(limit) => {
            return seen(reader.ranking("fraud", limit, wanted).await?, |rows| Seen::Ranking(limit, rows));
        }
        Question::Export => reader.pin(wanted).await?,
        Question::ExportFullRun => reader.pin_full_run(wanted).await?,
    };
    let (mut results, mut edges, mut owners) =
        try_join!(pin.results().try_concat(), pin.edges().try_concat(), pin.owners().try_concat())?;
    results.sort_by_key(|result| result.id);
    edges.sort_unstable();
    owners.sort_unstable();
    // The checksum is judged too, so no activity can hide behind one that is 0.
    let totals = if pin.summary().activity_checksum == 0 { Vec::new() } else { pin.activities().try_concat().await? };
    let mut activities = Vec::from_iter(totals.into_iter().map(|(id, totals)| (id, totals.values())));
    activities.sort_unstable();
    let export = Export { summary: Arc::clone(pin.summary()), results, edges, owners, activities };
    Ok(Answer { stamp: pin.stamp(), layout: Arc::clone(pin.layout()), value: Seen::Export(export) })
}
