//! Keeping out a row that an earlier release may have had from a stream, at a time that a file holds.
//!
//! Those releases let files and streams share a second, and kept no streamed call by itself. But each has left its edge.

use anyhow::{Result, bail};
use itertools::Itertools;
use tidewater_client::{Client, Wanted};
use tidewater_model::{Time, VertexId, date};
use tokio::task::block_in_place;

use super::compare::SharedRows;
use super::known::Target;
use super::row::GoodRow;

/// A file with more new rows at such times is refused without a look at the graph.
const ROWS_MAX: usize = 65_536;
/// So many fit one query.
const ROWS_AT_ONCE: usize = 256;

/// Refuses a target that brings a row within one of the `spans`, if the graph has that row's edge.
pub async fn ensure_none(
    client: &Client,
    targets: &[Target],
    shared: &[SharedRows],
    spans: &[[Time; 2]],
) -> Result<()> {
    let meets = |first: Time, last: Time| {
        spans.get(spans.partition_point(|span| span[1] < first)).is_some_and(|span| span[0] <= last)
    };
    let may_meet = |target: &Target| target.file.index().is_some_and(|own| meets(own.earliest, own.latest));
    for (target, shared) in targets.iter().zip(shared).filter(|(target, _)| may_meet(target)) {
        let is_doubtful = |row: &&GoodRow| target.brings(row, shared) && meets(row.call.time, row.call.time);
        let mut rows = Vec::<GoodRow>::new();
        block_in_place(|| {
            target.file.read_batches(|batch| {
                rows.extend(batch.iter().filter(is_doubtful).take(ROWS_MAX + 1 - rows.len()));
                Ok(())
            })
        })?;
        for some in rows.chunks(ROWS_AT_ONCE) {
            let row = if rows.len() > ROWS_MAX { some.first() } else { first_in_graph(client, some).await? };
            let Some(row) = row else { continue };
            bail!(
                "{}: {}: before the upgrade, a feed or another writer may have sent this call of {}, which would then \
                 count twice. Give --not-streamed if no stream has any of the file's calls",
                target.file.path().display(),
                row.place,
                date(row.call.time),
            );
        }
    }
    Ok(())
}

async fn first_in_graph<'a>(client: &Client, rows: &'a [GoodRow]) -> Result<Option<&'a GoodRow>> {
    let list = |end: fn(&GoodRow) -> VertexId| rows.iter().map(|row| format!("'id:{}'", end(row))).join(",");
    let (callers, callees) = (list(|row| row.call.src), list(|row| row.call.dst));
    let sql = format!("SELECT src, dst FROM edges WHERE src IN ({callers}) AND dst IN ({callees})");
    let edges = client.query::<(VertexId, VertexId)>(&sql, Wanted::LATEST).await?.value.rows;
    Ok(rows.iter().find(|row| edges.contains(&(row.call.src, row.call.dst))))
}
