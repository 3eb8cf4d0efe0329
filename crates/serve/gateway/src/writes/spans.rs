//! Holding a batch of calls against the spans of imported files, before it is logged.

use bytes::Bytes;
use tidewater_model::{Attributed, Imported, KnownFile, Record, Screening, Source, Time};
use tidewater_protocol::sources::Sources;

use crate::cluster::Cluster;
use crate::refusal::Refusal;

/// Keeps a write that a file's span makes void out of the log, unless the file takes that span meanwhile.
pub async fn ensure_outside(cluster: &Cluster, record: &[u8], times: [Time; 2]) -> Result<(), Refusal> {
    let outcomes = cluster.outcomes().await?;
    if !outcomes.look(0, |sources| sources.supply().is_held(times)).await?.1 {
        return Ok(());
    }
    let record = Record::decode(record).expect("this gateway has encoded it");
    let judge = |sources: &Sources| sources.ensure_effect(&record, None, false);
    if outcomes.look(0, judge).await?.1.is_ok() {
        return Ok(());
    }
    // Its calls may be repeats of some that another gateway has just taken.
    Ok(outcomes.look(cluster.confirmed_end().await?, judge).await?.1?)
}

/// No call is left out for a file until the cluster has that file's rows, since its import may never be finished.
pub async fn ensure_files_finished(cluster: &Cluster, record: &[u8]) -> Result<(), Refusal> {
    let Ok(Record::Batch(batch)) = Record::decode(record) else { return Ok(()) };
    let judge = |sources: &Sources| {
        let source = sources.unfinished_met_by(&batch)?;
        let (name, below) = (sources.imports().name_of(source), sources.unfinished_below(source)?);
        Some(Refusal::unavailable(format!(
            "the import of {name:?} holds the times of some of these calls, and has not finished. If it has stopped, run \
                 it again or undo it. `tidewater sources close {source} --below {below}` goes on WITHOUT the calls that it \
                 has not sent"
        )))
    };
    let (end, outcomes) = (cluster.confirmed_end().await?, cluster.outcomes().await?);
    outcomes.look(end, judge).await?.1.map_or(Ok(()), Err)
}

/// The batch as it is to be logged, if its calls are outside all spans.
///
/// Until results show an undo, an operator may give it up, and its files then have their spans back. That must not make an
/// acknowledged batch void. So one that comes meanwhile counts whatever the spans are, unless the files change before it.
pub async fn outlasting_undos(
    cluster: &Cluster,
    record: Bytes,
    [earliest, latest]: [Time; 2],
) -> Result<Bytes, Refusal> {
    let (outcomes, shown) = (cluster.outcomes().await?, cluster.latest().map_or(0, |latest| latest.stamp.cutoff));
    if !outcomes.look(0, |sources| sources.has_undo_after(shown)).await?.1 {
        return Ok(record);
    }
    let mut logged = Attributed::decode(&record).expect("this gateway has encoded it");
    let (position, effect) = outcomes.look(0, |sources| sources.ensure_effect(&logged.record, None, false)).await?;
    effect?;
    let is_streamed =
        |source: &Source| KnownFile::source_of_file(source).is_none() && KnownFile::staged_under(source).is_none();
    match &mut logged.record {
        Record::Batch(batch) if batch.forgetting.is_none() && batch.sources.iter().any(is_streamed) => {
            (batch.imported, batch.based_on) = (Some(Imported::Count), Some(Screening { position, earliest, latest }));
            Ok(logged.encode())
        }
        _ => Ok(record),
    }
}
