//! Files that are imported, undone and imported again, whatever happens to the cluster meanwhile.

use std::time::Duration;

use fastrand::Rng;
use futures::future::join;
use tidewater_frontend::{ImportedFiles, UndoError};
use tidewater_model::{FileVersion, KnownFile, Position, Record, RowClaim, Source, SourceChange, Time};
use tidewater_protocol::control::{ControlRecord, ControlState};

use super::turns::until;
use super::{A_WHILE, warm_up};
use crate::checks::{PATIENCE, Verdict, progress, recovery, require};
use crate::cluster::GATEWAYS;
use crate::faults::{DAMAGED_CHECKPOINTS, Disk, Fault, any};
use crate::load::Load;
use crate::scenario::storm;
use crate::setup::{Setup, pick};
use crate::stream::Write;
use crate::{client, operator, spans};

const FILES: usize = 3;
/// A gateway may die while it is asked.
const ANSWER_LIMIT: Duration = Duration::from_secs(10);

/// One or two replicas, whose gateways know the sources.
pub(crate) fn setup(storm: Setup, rng: &mut Rng) -> Setup {
    let replicas = pick(rng, [1, 2]);
    let workers = if replicas > 1 { storm.workers.min(3) } else { storm.workers };
    let mut setup = Setup { replicas, workers, has_spans: true, ..storm };
    setup.settings.trim_after = pick(rng, [None, Some(Duration::ZERO), Some(Duration::ZERO)]);
    setup
}

/// An operator who imports and undoes during a storm. A point may have its time, or outgrow its size, at any moment.
pub(crate) async fn in_a_storm(load: &Load) -> Verdict {
    let (cluster, mut rng) = (&load.cluster, load.cluster.world.rng());
    let operating = async {
        for _ in 0..rng.usize(2..8) {
            cluster.world.sleep_between(Duration::from_millis(100), A_WHILE).await;
            let (number, seconds) = (rng.usize(..FILES), pick(&mut rng, [10, 40, 40]));
            import(load, number, seconds, pick(&mut rng, [1 << 12, u64::MAX, u64::MAX])).await;
            cluster.world.sleep_between(Duration::from_millis(10), 2 * A_WHILE).await;
            let files = Vec::from_iter([number, rng.usize(..FILES)].into_iter().take(rng.usize(1..=2)));
            drop(undo(load, &files).await);
        }
    };
    let giving_up = async {
        loop {
            give_up_impossible_undo(load).await;
        }
    };
    let storm = async {
        join(storm::harm(load), operating).await.0?;
        storm::recover(load).await
    };
    tidewater_host::race(storm, giving_up).await?;
    // Only an undo can need a checkpoint that the storm has damaged and that has no substitute.
    if cluster.world.observer.times(DAMAGED_CHECKPOINTS) > 0 && has_halted_on_an_undo(load) {
        cluster.world.observer.take_warnings("no checkpoint can be read");
    }
    spans::judge_outcomes(cluster)?;
    all_is_released(load).await
}

/// A file is undone after the log has been trimmed past it, and all workers lose their disks at any moment of the replay.
pub(crate) async fn after_a_trim(load: &Load) -> Verdict {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    warm_up(load).await?;
    let imported = import(load, 0, 900, u64::MAX).await;
    import(load, 1, 900, u64::MAX).await;
    let trimming = async {
        while world.updates.last_trim().0 <= imported {
            world.sleep(A_WHILE).await;
        }
        // By then its chunks have been collected too.
        world.sleep(8 * A_WHILE).await;
    };
    require!("trimmed", load.during(world.within(4 * PATIENCE, trimming)).await.is_some(), "the file holds the log");
    for number in [0, 1] {
        let outcome = undo_patiently(load, number).await;
        require!("undone", outcome.is_ok(), "file {number}: {outcome:?}");
        world.within(A_WHILE, world.activity(world.rng().usize(..300))).await;
        Fault::Crash(cluster.workers(), Disk::Lost).during(cluster, async {}).await;
        load.during(progress(load, GATEWAYS[0])).await?;
    }
    recovery(load).await?;
    world.sleep(Duration::from_secs(900)).await;
    all_is_released(load).await
}

/// Gives a file some rows, as a new one if it is unknown or has been undone. Returns the position of the last.
async fn import(load: &Load, number: usize, seconds: Time, bytes_max: u64) -> Position {
    let (cluster, source) = (&load.cluster, source_of(number));
    let seq_offset = loop {
        let gateway = cluster.node(any(&GATEWAYS, &mut cluster.world.rng()));
        let preparing = async {
            let (writer, outcomes) = (gateway.frontend?.writer, gateway.outcomes?);
            let known = ImportedFiles::read(&writer, &outcomes).await.ok()?;
            writer.keep_undo_point(seconds, bytes_max).await.ok()?;
            let claim = known.files.iter().find(|it| it.source == source).and_then(|it| it.file.claim.as_ref());
            Some(claim.map_or(0, |claim| claim.seq_offset))
        };
        match cluster.world.within(ANSWER_LIMIT, preparing).await.flatten() {
            Some(seq_offset) => break seq_offset,
            None => cluster.world.sleep(Duration::from_millis(300)).await,
        }
    };
    let (versions, claim) =
        (vec![FileVersion { rows: 1, hash: [0; 2] }], RowClaim { seq_offset, ..RowClaim::default() });
    let file = KnownFile { name: source.to_string(), versions, claim: Some(claim), ..KnownFile::default() };
    let record = Record::Source(SourceChange::Files { based_on: Position::MAX, files: vec![(source.clone(), file)] });
    let mut position = client::write(cluster, &GATEWAYS, &Write { record, object: None }).await;
    for _ in 0..6 {
        // Some of the ids are repeats, since two rounds may get the same ones.
        let (mut write, first) = (load.stream.lock().next(), seq_offset + position * 20);
        match &mut write.record {
            Record::Batch(batch) => {
                (batch.sources, batch.closings) = (vec![source.clone()], Vec::new());
                batch.updates.iter_mut().zip(first..).for_each(|(update, seq)| (update.source, update.seq) = (0, seq));
            }
            Record::Bulk(chunk) => {
                (chunk.source, chunk.seq) = (source.clone(), first);
                write.object.iter_mut().for_each(|(stored, _)| stored.clone_from(chunk));
            }
            _ => {}
        }
        position = client::write(cluster, &GATEWAYS, &write).await;
    }
    position
}

/// `None` if the gateway does not answer.
async fn undo(load: &Load, numbers: &[usize]) -> Option<Result<Position, UndoError>> {
    let (cluster, world) = (&load.cluster, &load.cluster.world);
    let gateway = cluster.node(any(&GATEWAYS, &mut world.rng()));
    let (writer, outcomes) = (gateway.frontend?.writer, gateway.outcomes?);
    let names = Vec::from_iter(numbers.iter().map(|&number| source_of(number).to_string()));
    let undoing = async {
        let known = ImportedFiles::read(&writer, &outcomes).await?;
        let planned = known.plan(writer.control(), &names, None, true).await?;
        // A gateway may be held up for long enough that the point is given up meanwhile.
        world.sleep(pick(&mut world.rng(), [Duration::ZERO, Duration::ZERO, Duration::ZERO, A_WHILE])).await;
        planned.carry_out(&writer, &outcomes).await
    };
    let outcome = world.within(ANSWER_LIMIT + A_WHILE, undoing).await?;
    world.observer.count("undos acknowledged", outcome.is_ok());
    world.observer.count("undos that came too late", matches!(outcome, Err(UndoError::Refused(..))));
    world.observer.count("undos that were overtaken", matches!(outcome, Err(UndoError::Contested)));
    Some(outcome)
}

/// With no fault in force, only other files can get in the way.
async fn undo_patiently(load: &Load, number: usize) -> Result<Position, UndoError> {
    loop {
        match undo(load, &[number]).await {
            None | Some(Err(UndoError::Contested)) => {}
            Some(outcome) => return outcome,
        }
    }
}

/// Does as a halt advises, if the storm has damaged the checkpoint that an undo needs.
async fn give_up_impossible_undo(load: &Load) {
    let cluster = &load.cluster;
    cluster.world.sleep(A_WHILE).await;
    let control = operator::connect(cluster).await.read(|state| state.halt_in_force().cloned());
    if let Some((position, _)) =
        control.filter(|halt| halt.reason.contains("cannot be carried out")).and_then(|it| it.unreadable)
        && cluster.world.observer.times(DAMAGED_CHECKPOINTS) > 0
    {
        cluster.world.observer.count("undos given up", client::skip(cluster, position, true).await.is_ok());
    }
}

/// Whether there have been halts, each of which was blamed on an undo.
fn has_halted_on_an_undo(load: &Load) -> bool {
    let (mut state, mut reasons) = (ControlState::default(), Vec::new());
    for (record, position) in load.cluster.world.control.records().into_iter().zip(1..) {
        state.apply(position, ControlRecord::decode(&record.payload).expect("only the engine writes there"));
        reasons.extend(state.halt_in_force().map(|halt| halt.reason.clone()));
    }
    !reasons.is_empty() && reasons.iter().all(|reason| reason.contains("cannot be carried out"))
}

/// In the end the store keeps nothing for undos.
async fn all_is_released(load: &Load) -> Verdict {
    let cluster = &load.cluster;
    until(cluster, "collected", "the points were released", |state| state.undo_points().is_empty()).await?;
    cluster.world.sleep(8 * A_WHILE).await;
    let left = cluster.world.store.objects.lock().keys().find(|key| key.contains("before-leaps")).cloned();
    require!("collected", left.is_none() || cluster.setup.lock().settings.trim_after.is_none(), "{left:?} is left");
    let is_undo = |payload: &[u8]| matches!(ControlRecord::decode(payload), Ok(ControlRecord::Undo(_)));
    let records = cluster.world.control.records();
    cluster
        .world
        .observer
        .count("undos in the control log", records.iter().filter(|it| is_undo(&it.payload)).count() as u64);
    Ok(())
}

fn source_of(number: usize) -> Source {
    Source::new(format!("import:undone-{number}")).expect("it is a valid name")
}
