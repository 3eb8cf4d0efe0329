//! Aggregates by key. A group lives at the home of its key, which keeps every member's outcome.
//!
//! That home can therefore finish its members' rows by itself. Sending sums there and summaries back would take one
//! more exchange, and would make groups something that migration has to carry.

use serde::{Deserialize, Serialize};
use tidewater_graph::{PREFETCH_BATCH, prefetch_all};
use tidewater_model::VertexId;
use tidewater_model::hash::Map;
use tidewater_programs::{Misfit, Program, Row, Schema};

use super::Keyed;
use crate::epoch::Homes;
use crate::error::EpochError;
use crate::peers::{Channel, Inbox, SendBuffers};

/// The results that one program changed on one worker.
#[derive(Debug, Default)]
pub(crate) struct Publication {
    /// For each home: an id, then a packed row.
    pub rows: SendBuffers,
    pub ranks: Vec<RankChange>,
    /// If this is set, the rows are unfit to send.
    pub misfit: Option<Misfit>,
}

/// A group's move into, within or out of the ranking.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RankChange {
    pub key: u64,
    pub old_rank: u64,
    pub new_rank: u64,
    pub summary: Row,
}

pub(super) struct Writer<'a> {
    publication: &'a mut Publication,
    schema: &'a Schema,
    homes: Homes,
}

impl Publication {
    pub(super) fn writer<'a>(&'a mut self, schema: &'a Schema, homes: Homes) -> Writer<'a> {
        Writer { publication: self, schema, homes }
    }
}

impl Writer<'_> {
    pub(super) fn row(&mut self, id: VertexId, row: &Row) {
        let buffer = self.publication.rows.to(self.homes.of(id));
        buffer.extend_from_slice(&id.to_le_bytes());
        if let Err(misfit) = self.schema.pack(row, buffer) {
            self.publication.misfit = Some(misfit);
        }
    }
}

/// The groups whose home is this worker, each with its members in the order of their ids.
pub(super) struct Groups<P: Program>(Map<u64, Box<[Keyed<P::Outcome>]>>);

/// A member's new outcome, or its leaving.
struct News<Outcome> {
    key: u64,
    id: VertexId,
    outcome: Option<Outcome>,
}

impl<P: Program> Default for Groups<P> {
    fn default() -> Self {
        Self(Map::default())
    }
}

impl<P: Program> Groups<P> {
    pub(super) fn absorb(
        &mut self,
        program: &P,
        number: u8,
        inbox: &Inbox,
        writer: &mut Writer,
    ) -> Result<(), EpochError> {
        let mut news = Vec::new();
        for message in inbox.plain_items::<Keyed<u64>>(Channel::Leavers(number)) {
            news.extend(message?.iter().map(|&Keyed { id, data: key }| News { key, id, outcome: None }));
        }
        for message in inbox.plain_items::<Keyed<P::Outcome>>(Channel::Members(number)) {
            for &Keyed { id, data } in message? {
                let key = program.group(data).ok_or(EpochError::Inconsistent("a member of no group"))?;
                news.push(News { key, id, outcome: Some(data) });
            }
        }
        news.sort_unstable_by_key(|news| (news.key, news.id));

        let (groups, mut merged): (Vec<_>, _) =
            (news.chunk_by(|first, second| first.key == second.key).collect(), Vec::new());
        for (index, &news) in groups.iter().enumerate() {
            if index % PREFETCH_BATCH == 0 {
                let batch = groups[index..].iter().take(PREFETCH_BATCH);
                batch.filter_map(|news| self.0.get(&news[0].key)).for_each(|members| prefetch_all(members));
            }
            let key = news[0].key;
            let members = self.0.entry(key).or_default();
            merge(members, news, &mut merged);
            publish(program, key, members, &merged, writer);
            if merged.is_empty() {
                self.0.remove(&key);
            } else if merged.len() == members.len() {
                members.iter_mut().zip(&merged).for_each(|(member, (new, _))| *member = *new);
            } else {
                *members = merged.iter().map(|(member, _)| *member).collect();
            }
        }
        if self.0.len() < self.0.capacity() / 4 {
            self.0.shrink_to_fit();
        }
        Ok(())
    }
}

/// A member, and the outcome that it had if it was a member before.
type Merged<Outcome> = (Keyed<Outcome>, Option<Outcome>);

fn merge<Outcome: Copy>(members: &[Keyed<Outcome>], news: &[News<Outcome>], merged: &mut Vec<Merged<Outcome>>) {
    let mut members = members.iter().copied().peekable();
    let unchanged = |member: Keyed<Outcome>| (member, Some(member.data));
    merged.clear();
    for &News { id, outcome, .. } in news {
        merged.extend(std::iter::from_fn(|| members.next_if(|member| { member.id } < id)).map(unchanged));
        let old = members.next_if(|member| { member.id } == id).map(|member| member.data);
        merged.extend(outcome.map(|data| (Keyed { id, data }, old)));
    }
    merged.extend(members.map(unchanged));
}

fn publish<P: Program>(
    program: &P,
    key: u64,
    old: &[Keyed<P::Outcome>],
    new: &[Merged<P::Outcome>],
    writer: &mut Writer,
) {
    let before = (!old.is_empty()).then(|| program.summarise(key, old.iter().map(|member| member.data)));
    let after = (!new.is_empty()).then(|| program.summarise(key, new.iter().map(|(member, _)| member.data)));
    let [old_rank, new_rank] = [before, after].map(|summary| summary.map_or(0, |summary| program.rank(&summary)));
    let (before, summary) = (before.unwrap_or_default(), after.unwrap_or_default());
    if (old_rank > 0 || new_rank > 0) && (old_rank, before) != (new_rank, summary) {
        writer.publication.ranks.push(RankChange { key, old_rank, new_rank, summary });
    }
    for &(Keyed { id, data }, old) in new {
        let row = program.row(data, &summary);
        if old.is_none_or(|old| program.row(old, &before) != row) {
            writer.row(id, &row);
        }
    }
}
