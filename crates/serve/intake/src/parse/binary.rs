//! Updates as the log holds them, which is how Tidewater's own tools send them. They are trusted no more for that.

use tidewater_model::{BATCH_UPDATES_MAX, Batch, Record};

use super::{Clock, Subscribers, too_many_updates};
use crate::refusal::Refusal;

/// The sender has read the subscribers' numbers already, so these are ids.
pub fn parse(body: &[u8], _: Clock, _: &mut Subscribers) -> Result<Batch, Refusal> {
    let rules = "it must be a batch whose sources are valid and whose weights are at least 1, and just 1 with fields";
    let mut batch = match Record::decode(body) {
        Ok(Record::Batch(Batch { based_on: Some(_), .. })) => {
            return Err(Refusal::malformed("this batch is from an earlier release's feed; run this release's"));
        }
        Ok(Record::Batch(batch)) => batch,
        Ok(_) => return Err(Refusal::malformed(format!("not a batch; {rules}"))),
        Err(why) => return Err(Refusal::malformed(format!("{why}; {rules}"))),
    };
    if batch.updates.len().max(batch.sources.len()) > BATCH_UPDATES_MAX {
        return Err(too_many_updates());
    }
    if batch.sources.len() > 1 {
        drop_unused_sources(&mut batch);
    }
    Ok(batch)
}

/// A name that no update uses is judged by no budget, so it must not reach the log.
fn drop_unused_sources(batch: &mut Batch) {
    let listed = std::mem::take(&mut batch.sources);
    let mut new_indexes = vec![None; listed.len()];
    for update in &mut batch.updates {
        let old = usize::from(update.source);
        update.source = *new_indexes[old].get_or_insert_with(|| {
            batch.sources.push(listed[old].clone());
            batch.sources.len() as u16 - 1
        });
    }
}
