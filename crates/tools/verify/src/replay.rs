//! The graph as of a cutoff, built by the reference: from the whole log, or if that is trimmed, from a checkpoint on.

use std::collections::BTreeMap;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use tidewater_backup::hold::{Unusable, download};
use tidewater_client::{Client, Error, Log, Wanted};
use tidewater_model::export::LogEntry;
use tidewater_model::{Attributed, Inserts, Position, Record, Time};
use tidewater_protocol::control::{Checkpoint, Held};
use tidewater_reference::{Graph, Snapshot, Undone};
use tidewater_worker::checkpoint::portable::{self, Saved};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

const TRIMMED_STATUS: u16 = 410;
/// Waking the thread that replays the log costs more than replaying a small record, so it is given many at once.
const UPDATES_PER_HANDOVER: u64 = 1 << 15;

pub struct Replayed {
    pub graph: Snapshot,
    /// The cutoff of the checkpoint that was taken on trust, if one was.
    pub trusted: Option<Position>,
    /// The positions that operators have skipped.
    pub skipped: Vec<Position>,
}

/// What one reading of the log has come to.
enum Pass {
    /// The graph, and the positions that were skipped.
    Done(Box<Snapshot>, Vec<Position>),
    /// It has applied some of these rows.
    Outdated(Vec<Undone>),
}

pub async fn replay(client: &Client, held: &Held, cutoff: Position) -> Result<Replayed> {
    // Only the log is believed about what is undone, so one that has an undo is read twice.
    let mut undone = Vec::new();
    let (graph, later, trusted) = loop {
        let (pass, trusted) = match from_the_start(client, held, cutoff, &undone).await? {
            Some(pass) => (pass, None),
            None => {
                let (graph, saved, log) = load_oldest(client, held, cutoff).await?;
                let has_rows = undone.iter().any(|(_, positions, _)| positions.start <= saved && saved < positions.end);
                ensure!(!has_rows, "an import has been undone meanwhile; try again");
                undone.retain(|(_, positions, _)| positions.end > saved);
                (apply(graph.withholding(undone), log, saved).await?, Some(saved))
            }
        };
        match pass {
            Pass::Done(graph, later) => break (*graph, later, trusted),
            Pass::Outdated(found) => undone = found,
        }
    };
    let after = trusted.unwrap_or(0);
    // Only the status has the writes that the log lost, since later records have taken their positions.
    let status = client.status(Wanted::LATEST).await?.value;
    let lost = status.skipped.iter().map(|it| it.position).filter(|position| !held.skipped.contains_key(position));
    let skipped = held.skipped.range(..=after).map(|(position, _)| *position).chain(later).chain(lost);
    Ok(Replayed { graph, trusted, skipped: skipped.sorted().dedup().collect() })
}

/// Applies the whole log, unless it is trimmed. A hold keeps only what follows its checkpoints, so a trim may come at any time.
async fn from_the_start(client: &Client, held: &Held, cutoff: Position, undone: &[Undone]) -> Result<Option<Pass>> {
    let log = client.log(cutoff).await;
    if is_trimmed(&log) {
        return Ok(None);
    }
    let graph = Graph::new(held.settings.window).withholding(undone.into());
    match apply(graph, log.context("cannot read the log")?, 0).await {
        Err(_) if is_trimmed(&client.log(cutoff).await) => Ok(None),
        replayed => replayed.map(Some),
    }
}

fn is_trimmed(log: &Result<Log, Error>) -> bool {
    matches!(log, Err(Error::Refused(it)) if it.status == TRIMMED_STATUS)
}

/// The oldest checkpoint from which the log leads to the cutoff, since that leaves the least to be taken on trust.
async fn load_oldest(client: &Client, held: &Held, cutoff: Position) -> Result<(Graph, Position, Log)> {
    for checkpoint in held.checkpoints.iter().rev().filter(|checkpoint| checkpoint.cutoff <= cutoff) {
        match load(client, checkpoint.clone(), held.settings.window).await {
            Err(error) if error.is::<Unusable>() => eprintln!("Going on to a newer checkpoint: {error}"),
            graph => {
                let (graph, log) = (graph?, client.log_after(checkpoint.cutoff, cutoff).await);
                // The records after a checkpoint from before a time jump are kept only as far as that jump.
                if !is_trimmed(&log) {
                    return Ok((graph, checkpoint.cutoff, log.context("cannot read the log")?));
                }
            }
        }
    }
    anyhow::bail!("the log has been trimmed, and no checkpoint from position {cutoff} or before can be read")
}

async fn load(client: &Client, checkpoint: Checkpoint, window: Option<Time>) -> Result<Graph> {
    let objects = Mutex::new(BTreeMap::new());
    let keep = async |name: &str, object| {
        objects.lock().expect("nothing panics with the lock").insert(name.to_owned(), object);
        Ok(())
    };
    download(client, &checkpoint, keep).await?;
    let objects = objects.into_inner()?;
    spawn_blocking(move || {
        let sequencer = portable::read_sequencer(&checkpoint, &objects[&checkpoint.sequencer_name()])?;
        let mut graph = Graph::new(window);
        let seen = Vec::from_iter(sequencer.seen());
        graph.skip_to(
            checkpoint.cutoff,
            sequencer.stream_time(),
            seen.iter().map(|(source, run)| (source, run.clone())),
        );
        graph.note_time_jump_state(sequencer.time_jump_state());
        for (source, position, token, is_completed) in sequencer.handovers() {
            graph.note_handover(source, position, token, is_completed);
        }
        sequencer.announced_feeds().for_each(|mark| graph.note_feed(mark));
        graph.note_claims(sequencer.claims());
        sequencer.indexed_files().for_each(|(source, index)| graph.note_index(source, index));
        graph.note_spans(sequencer.known_files(), sequencer.supply().files(), sequencer.supply().streamed());
        graph.note_relied_on(sequencer.files_relied_on());
        portable::contents(&checkpoint, &objects, window, |saved| match saved {
            Saved::Change(change) => graph.change(change),
            Saved::Activity(caller, activity) => graph.note_activity(caller, activity.into()),
            Saved::Note(id, note) => graph.resume_note(id, note),
        })?;
        sequencer.forgotten().inspect(|forgotten| graph.note_forgotten(forgotten.iter()));
        Ok(graph)
    })
    .await?
}

/// Applies the records after `position`.
async fn apply(mut graph: Graph, mut log: Log, mut position: Position) -> Result<Pass> {
    let (sender, mut receiver) = mpsc::channel::<Vec<(Attributed, Inserts)>>(2);
    let snapshot = spawn_blocking(move || {
        let records = std::iter::from_fn(|| receiver.blocking_recv()).flatten();
        graph.on_all_cores(|graph| records.for_each(|(record, edges)| graph.apply_attributed(&record, &edges)));
        graph.outdated_by().map_or_else(|| Ok(graph.snapshot()), Err)
    });
    let (mut records, mut skipped) = (Vec::new(), Vec::new());
    let mut updates = 0;
    while let Some(entry) = log.next_entry().await.context("cannot read the log")? {
        let chunk_edges = entry.inserts().context("cannot read the log")?;
        let LogEntry { record, token, yields_to_feeds, dating, .. } = entry;
        position += 1;
        if let Record::Omitted(omission) = &record {
            ensure!(omission.is_accepted, "cannot read position {position} of the log: {}", omission.reason);
            skipped.push(position);
        }
        updates += record.updates().max(1);
        records.push((Attributed { record, token, yields_to_feeds, dating }, chunk_edges));
        if updates >= UPDATES_PER_HANDOVER {
            sender.send(std::mem::take(&mut records)).await?;
            updates = 0;
        }
    }
    sender.send(records).await?;
    drop(sender);
    Ok(snapshot.await?.map_or_else(Pass::Outdated, |graph| Pass::Done(Box::new(graph), skipped)))
}
