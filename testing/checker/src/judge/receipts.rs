//! Durability, checked on single reads: a batch's receipt shows exactly at the cutoffs that have the batch.
//!
//! It takes no recomputing, so it covers every superstep that a reader happened to see.

use super::ledger::{Ledger, Standing};
use crate::history::{BatchName, RECEIPT_BATCHES, Scores, Tag};

pub fn check(ledger: &mut Ledger, name: BatchName, id: u64, tag: Tag, seen: Option<Scores>) -> Result<(), String> {
    if let Some(scores) = seen.filter(|&scores| scores != Scores { id, community: id, risk: 1000, score: 1000 }) {
        return Err(format!("at {tag:?} the receipt of {name:?}, a lone flagged subscriber, has {scores:?}"));
    }
    let lapse = BatchName { index: name.index + RECEIPT_BATCHES, ..name };
    match (ledger.standing(name, tag.cutoff), ledger.standing(lapse, tag.cutoff), seen.is_some()) {
        (Standing::In, Standing::Out, false) => {
            return Err(format!("{tag:?} lacks {name:?}, which is in the log by {}", ledger.in_from(name)));
        }
        (_, Standing::In, true) => {
            return Err(format!("{tag:?} lacks {lapse:?}, which is in the log by {}", ledger.in_from(lapse)));
        }
        (Standing::Out, _, true) => return Err(format!("{tag:?} has {name:?}, which comes later in the log")),
        (Standing::Doubtful, _, is_there) => ledger.learn(name, tag.cutoff, is_there),
        (_, Standing::Doubtful, is_there) => ledger.learn(lapse, tag.cutoff, !is_there),
        _ => {}
    }
    Ok(())
}
