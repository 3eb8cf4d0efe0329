//! Writing calls, each under the id of its record, whether that was read from its topic or from a dead letter.

use std::collections::BTreeMap;

use tidewater_client::Client;
use tidewater_model::{Batch, Change, Edge, Fields, Source, Update};

use crate::imported::ImportedCalls;
use crate::{Error, persist};

/// A call, its id, and whatever the caller knows it by.
pub(crate) struct Insert<T> {
    pub source: Source,
    pub offset: u64,
    pub call: Edge,
    pub fields: Option<Fields>,
    pub origin: T,
}

/// Returns the origins of those that the cluster will not take. All that it can object to in one call is a time too
/// far ahead, and then it would object to every later time too.
pub(crate) async fn write<T>(
    client: &Client,
    imported: &ImportedCalls<'_>,
    mut inserts: Vec<Insert<T>>,
) -> Result<Vec<T>, Error> {
    imported.screen(&mut inserts).await?;
    let mut refused = Vec::new();
    while !inserts.is_empty() {
        let batch = batch(&inserts);
        let Err(error) = persist(|| client.write(&batch)).await else { break };
        let row = if let tidewater_client::Error::Refused(problem) = &error { problem.row } else { None };
        let early = row.and_then(|row| inserts.get(row.checked_sub(1)?)).ok_or(error)?.call.time;
        refused.extend(inserts.extract_if(.., |insert| insert.call.time >= early).map(|insert| insert.origin));
    }
    Ok(refused)
}

fn batch<T>(inserts: &[Insert<T>]) -> Batch {
    let mut batch = Batch::default();
    let mut numbers = BTreeMap::new();
    for insert in inserts {
        let next = batch.sources.len() as u16;
        let source = *numbers.entry(&insert.source).or_insert(next);
        if source == next {
            batch.sources.push(insert.source.clone());
        }
        batch.fields.add(batch.updates.len(), insert.fields);
        batch.updates.push(Update { source, seq: insert.offset, change: Change::Insert(insert.call) });
    }
    batch
}
