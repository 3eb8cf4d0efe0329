//! Durability, checked on single reads: a batch's receipt shows exactly at the cutoffs that have the batch.
//!
//! It takes no recomputing, so it covers every superstep that a reader happened to see.

use super::positions::{Inclusion, Positions};
use crate::history::{BatchName, RECEIPT_BATCHES, Scores, Tag};

pub fn check(
    positions: &mut Positions,
    name: BatchName,
    due: Scores,
    tag: Tag,
    seen: Option<Scores>,
) -> Result<(), String> {
    if let Some(scores) = seen.filter(|&scores| scores != due) {
        return Err(format!("at {tag:?} the receipt of {name:?}, a lone flagged subscriber, has {scores:?}"));
    }
    let lapse = BatchName { index: name.index + RECEIPT_BATCHES, ..name };
    match (positions.inclusion(name, tag.cutoff), positions.inclusion(lapse, tag.cutoff), seen.is_some()) {
        (Inclusion::In, Inclusion::Out, false) => {
            return Err(format!("{tag:?} lacks {name:?}, which is in the log by {}", positions.in_from(name)));
        }
        (_, Inclusion::In, true) => {
            return Err(format!("{tag:?} lacks {lapse:?}, which is in the log by {}", positions.in_from(lapse)));
        }
        (Inclusion::Out, _, true) => return Err(format!("{tag:?} has {name:?}, which comes later in the log")),
        (Inclusion::Doubtful, _, is_there) => positions.learn(name, tag.cutoff, is_there),
        (_, Inclusion::Doubtful, is_there) => positions.learn(lapse, tag.cutoff, !is_there),
        _ => {}
    }
    Ok(())
}
