//! Finding the rows that a feed or another writer may have sent already.
//!
//! Such calls have no index. But the cluster knows at which times it has any, and the graph who has called whom. A row
//! that fails either test is surely new, and about any other only the user can say.
//!
//! The look that counts comes between a row's claim and its sending, since from the claim on it is for feeds to find the
//! row. An earlier look at all rows lets most files be refused whole.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use tidewater_client::{Client, ImportOverlap, LOOKUP_IDS_MAX, NEIGHBOURS_MAX, Wanted};
use tidewater_model::{Edge, Position, Time, VertexId, date};
use tokio::runtime::Handle;
use tokio::task::block_in_place;

use super::compare::SharedRows;
use super::known::Target;
use super::row::GoodRow;
use super::send::Block;

/// The refusal of a row.
#[derive(Debug, thiserror::Error)]
#[error(
    "a feed or another writer may have sent this call, which would then count twice. Calls between its numbers are in \
     the graph or may be waiting, and others have sent calls dated from {} to {}. Import a file without the rows that they \
     sent, or give --not-streamed if they sent none",
    date(.0[0]),
    date(.0[1])
)]
pub struct MaybeStreamed([Time; 2]);

/// What others have sent, as of some position.
struct Look<'a> {
    client: &'a Client,
    overlap: ImportOverlap,
    expired: Option<Time>,
}

impl<'a> Look<'a> {
    async fn take(client: &'a Client, position: Position, expired: Option<Time>) -> Result<Self> {
        Ok(Self { client, overlap: client.import_overlap(position).await?, expired })
    }

    fn span_within(&self, first: Time, last: Time) -> Option<[Time; 2]> {
        let spans = &self.overlap.streamed;
        let span = spans.get(spans.partition_point(|span| span[1] < first));
        span.copied().filter(|span| span[0] <= last && Some(last) > self.expired)
    }

    /// Whether a call of this time may have been logged after this position.
    fn may_be_newer(&self, time: Time, position: Position) -> bool {
        let ImportOverlap { recent_after, recent, .. } = &self.overlap;
        let span = recent.get(recent.partition_point(|span| span.last < time));
        *recent_after > position || span.is_some_and(|span| span.first <= time && span.position > position)
    }

    /// The first of these calls that may have been sent, by whatever it comes with.
    async fn first_in_doubt<T>(&self, calls: impl Iterator<Item = (T, Edge)>) -> Result<Option<(T, MaybeStreamed)>> {
        let with_span = |(row, call): (T, Edge)| Some((row, call, self.span_within(call.time, call.time)?));
        let suspects = Vec::from_iter(calls.filter(|(_, call)| call.src != call.dst).filter_map(with_span));
        if suspects.is_empty() {
            return Ok(None);
        }
        // This comes first, since a call that stops waiting gains its edge.
        let status = self.client.status(Wanted::including(self.overlap.position)).await?;
        let may_wait =
            |time| status.value.waiting_calls.as_ref().is_some_and(|it| (it.earliest..=it.latest).contains(&time));
        let edges = edges_among(self.client, suspects.iter().map(|(_, call, _)| *call), status.cutoff).await?;
        let first =
            suspects.into_iter().find(|(_, call, _)| may_wait(call.time) || edges.contains(&(call.src, call.dst)));
        Ok(first.map(|(row, _, span)| (row, MaybeStreamed(span))))
    }
}

/// Holds rows that are claimed against what others have sent.
#[derive(Clone, Copy)]
pub struct Lookout {
    /// The position as of which all rows are known to be new, or 0.
    pub cleared_at: Position,
    pub expired: Option<Time>,
}

impl Lookout {
    /// Refuses the targets if a row that is to be claimed may be a call that the log has from no file, as of this position.
    pub async fn before_claims(
        client: &Client,
        position: Position,
        targets: &[Target],
        shared: &[SharedRows],
        expired: Option<Time>,
    ) -> Result<Self> {
        let look = Look::take(client, position, expired).await?;
        for (Target { file, source, entry }, shared) in targets.iter().zip(shared) {
            if file.summary().times.and_then(|(earliest, latest)| look.span_within(earliest, latest)).is_none() {
                continue;
            }
            // If the log has lost a file's claim and kept its rows, they pass for streamed. Their ids make them repeats.
            let own = client.sources(Some(source.clone()), position).await?.into_iter().find(|it| it.source == *source);
            let repeats = own.and_then(|it| it.lowest_open).unwrap_or(0).saturating_sub(entry.seq_offset());
            let first_new = entry.claimed().max(repeats);
            let judge = |batch: &[GoodRow]| {
                let new = batch.iter().filter(|row| row.number >= first_new && shared.omission(row.number).is_none());
                match Handle::current().block_on(look.first_in_doubt(new.map(|row| (row.place, row.call))))? {
                    Some((place, refusal)) => bail!("{place}: {refusal}"),
                    None => Ok(()),
                }
            };
            block_in_place(|| file.read_batches(judge))?;
        }
        Ok(Self { cleared_at: look.overlap.position, expired })
    }

    /// The same for some of the targets' rows, whose claims are logged by this position. It fails with [`MaybeStreamed`].
    pub async fn before_sending(
        self,
        client: &Client,
        position: Position,
        targets: &[Target],
        blocks: &[Block],
    ) -> Result<()> {
        let look = Look::take(client, position, self.expired).await?;
        for block in blocks {
            // Rows that were lost, or are an earlier release's, have no claim that could be given up.
            let is_its = |target: &&Target| target.source == block.source && target.entry.is_revocable();
            let Some(target) = targets.iter().find(is_its) else { continue };
            let rows = (block.first_seq - target.entry.seq_offset()..).zip(block.calls.edges.iter().copied());
            // By now the graph has the edges of the import's own rows, so those that were cleared are not judged again.
            let rows = rows.filter(|(_, call)| look.may_be_newer(call.time, self.cleared_at));
            if let Some((number, refusal)) = look.first_in_doubt(rows).await? {
                let place = block_in_place(|| target.file.place_of(number))?;
                return Err(anyhow::Error::new(refusal).context(format!("{}: {place}", target.file.path().display())));
            }
        }
        Ok(())
    }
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
