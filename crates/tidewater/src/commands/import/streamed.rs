//! Finding the rows that a feed or another writer may have sent already.
//!
//! Such calls have no index. But the cluster knows at which times it has any, and the graph who has called whom. A row
//! that fails either test is surely new, and about any other only the user can say.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use tidewater_client::{Client, LOOKUP_IDS_MAX, NEIGHBOURS_MAX, Wanted};
use tidewater_model::{Edge, Position, Time, VertexId};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::compare::SharedRows;
use super::known::Target;
use super::row::GoodRow;
use super::stray_times::date;

/// Refuses the targets if a row that is to be sent may be a call that the log has from no file, as of this position.
pub async fn ensure_none(
    client: &Client,
    position: Position,
    targets: &[Target],
    shared: &[SharedRows],
    expired: Option<Time>,
) -> Result<()> {
    let overlap = client.import_overlap(position).await?;
    let span_within = |first: Time, last: Time| {
        let spans = &overlap.streamed;
        spans.get(spans.partition_point(|span| span[1] < first)).filter(|span| span[0] <= last && Some(last) > expired)
    };
    for (Target { file, entry, .. }, shared) in targets.iter().zip(shared) {
        if file.summary().times.and_then(|(earliest, latest)| span_within(earliest, latest)).is_none() {
            continue;
        }
        let is_in_doubt = |&&GoodRow { number, call, .. }: &&GoodRow| {
            number >= entry.claimed()
                && shared.omission(number).is_none()
                && span_within(call.time, call.time).is_some()
        };
        let judge = |batch: &[GoodRow]| {
            let rows = Vec::from_iter(batch.iter().filter(is_in_doubt));
            let calls = rows.iter().map(|row| row.call);
            let edges = Handle::current().block_on(edges_among(client, calls, overlap.position))?;
            let Some(row) = rows.iter().find(|row| edges.contains(&(row.call.src, row.call.dst))) else {
                return Ok(());
            };
            let &[first, last] = span_within(row.call.time, row.call.time).expect("the row is in doubt");
            bail!(
                "{}: a feed or another writer may have sent this call, which would then count twice. The graph has calls \
                 between its numbers, and others have sent calls dated from {} to {}. Import a file without the rows \
                 that they sent, or give --not-streamed if they sent none",
                row.place,
                date(first),
                date(last)
            )
        };
        block_in_place(|| file.read_batches(judge))?;
    }
    Ok(())
}

/// The ends of those calls whose edge the graph has, or may have among a hub's unlisted contacts.
async fn edges_among(
    client: &Client,
    calls: impl Iterator<Item = Edge>,
    position: Position,
) -> Result<BTreeSet<(VertexId, VertexId)>> {
    let mut unknown = BTreeMap::<_, Vec<_>>::new();
    calls.for_each(|call| unknown.entry(call.src).or_default().push(call.dst));
    let mut edges = BTreeSet::new();
    for limit in [NEIGHBOURS_MAX / LOOKUP_IDS_MAX, NEIGHBOURS_MAX / 256, NEIGHBOURS_MAX] {
        let asked = std::mem::take(&mut unknown);
        for callers in Vec::from_iter(asked.keys().copied()).chunks(LOOKUP_IDS_MAX.min(NEIGHBOURS_MAX / limit)) {
            for caller in client.neighbourhoods(callers, limit, Wanted::including(position)).await?.value.subscribers {
                for &callee in asked.get(&caller.id).into_iter().flatten() {
                    match caller.contacts.binary_search(&callee) {
                        Ok(index) if caller.calls_made[index] > 0 => _ = edges.insert((caller.id, callee)),
                        Err(index) if index == limit => unknown.entry(caller.id).or_default().push(callee),
                        _ => {}
                    }
                }
            }
        }
    }
    edges.extend(unknown.into_iter().flat_map(|(caller, callees)| callees.into_iter().map(move |it| (caller, it))));
    Ok(edges)
}
