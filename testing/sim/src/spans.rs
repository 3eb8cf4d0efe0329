//! Files that take spans among a stream's times, and holding what gateways say of each write against the reference.

use fastrand::Rng;
use tidewater_model::{FileIndex, Imported, KnownFile, Record, Source, SourceChange, Time};

use crate::checks::oracle::Oracle;
use crate::checks::{Verdict, require};
use crate::cluster::Cluster;
use crate::setup::pick;
use crate::stream::Write;

/// The same write with a rule for spans and perhaps a closing, or in its place a file whose span is near this time.
pub(crate) fn add_to(mut write: Write, now: Time, rng: &mut Rng) -> Write {
    let source = |name: String| Source::new(name).expect("it is a valid name");
    let file = source(format!("import:{}", rng.u8(..8)));
    match &mut write.record {
        Record::Batch(_) if rng.u8(..8) == 0 => {
            let first = now.saturating_sub(5).saturating_add(rng.u32(..30));
            let span = [first, first.saturating_add(rng.u32(..10))];
            let index = Some(FileIndex { earliest: span[0], latest: span[1], line: 0 });
            let (files, based_on) = (vec![(file.clone(), KnownFile { index, ..KnownFile::default() })], u64::MAX);
            write.record = Record::Source(match rng.u8(..8) {
                0 => SourceChange::Files { based_on, files },
                1 => SourceChange::FilesWithSpans { based_on: 0, files, spans: vec![(file, span)] },
                _ => SourceChange::FilesWithSpans { based_on, files, spans: vec![(file, span)] },
            });
        }
        Record::Batch(batch) => {
            batch.imported = Some(pick(rng, [Imported::Refuse, Imported::Refuse, Imported::Skip, Imported::Count]));
            match rng.u8(..8) {
                0 => batch.sources[0] = file,
                1 => {
                    batch.closings.push(SourceChange::Close { source: batch.sources[1].clone(), below: rng.u64(..200) })
                }
                _ => {}
            }
        }
        _ => {}
    }
    if let Some((chunk, _)) = &mut write.object {
        let rule = pick(rng, [Imported::Refuse, Imported::Count]);
        chunk.imported = chunk.latest.map(|latest| (rule, [latest.saturating_sub(3), latest]));
        write.record = Record::Bulk(chunk.clone());
    }
    write
}

/// A writer is told that its record is void, or how many of its ids are repeats, just if that is so.
pub(crate) fn judge_outcomes(cluster: &Cluster) -> Verdict {
    let (mut oracle, mut outcomes) = (Oracle::new(cluster), cluster.history.outcomes.lock().clone());
    outcomes.sort_by_key(|(position, _)| *position);
    for (position, outcome) in outcomes {
        let (told, truth) = (outcome.as_ref().ok().map(|tally| tally.repeats), oracle.repeats_at(position));
        require!("applied once", told == truth, "the writer of {position} was told {outcome:?}, and not {truth:?}");
        cluster.world.observer.count("void records told of", told.is_none());
        cluster.world.observer.count("repeats told of", told.unwrap_or(0));
        cluster.world.observer.count("calls within spans", outcome.map_or(0, |tally| tally.imported));
    }
    Ok(())
}
