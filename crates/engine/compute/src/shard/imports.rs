//! Getting the rows of bulk chunks to the owners of their ends.
//!
//! Rows only add calls, so their order does not matter and they need not take an update's path through two homes. The
//! worker that has read them asks the homes where their ends are, and sends each row once. That is two more exchanges
//! for half of the bytes. A row whose end is that of the row before does not ask again.

use bytemuck::{Pod, Zeroable};
use tidewater_graph::{PREFETCH_BATCH, Place};
use tidewater_model::format::FormatError;
use tidewater_model::{CallRecord, Change, Inserts, VertexId};
use tidewater_protocol::error::EpochError;

use super::call_records::send_call_record;
use super::directory::Directory;
use super::routed::{PackedPlace, RoutedUpdate};
use crate::exchange::{Channel, Outbox, Peers, SendBuffers};

/// What a home is asked about one end of a row.
trait Question: Pod {
    fn id(self) -> VertexId;

    /// Where the other end is, which a new vertex may join.
    fn other_end(self) -> Option<Place>;
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Callee(VertexId);

impl Question for Callee {
    fn id(self) -> VertexId {
        self.0
    }

    fn other_end(self) -> Option<Place> {
        None
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Caller {
    id: VertexId,
    callee: PackedPlace,
}

impl Question for Caller {
    fn id(self) -> VertexId {
        self.id
    }

    fn other_end(self) -> Option<Place> {
        Some(self.callee.into())
    }
}

/// Addresses each of this worker's rows to the owners of its ends, and its fields to its caller's in `calls`. Every
/// worker calls this.
pub(super) async fn address_rows(
    peers: &mut Peers,
    directory: &mut Directory,
    Inserts { edges: rows, fields }: Inserts,
    calls: &mut SendBuffers,
) -> Result<SendBuffers, EpochError> {
    let callees = locate(peers, directory, rows.iter().map(|row| Callee(row.dst))).await?;
    let callers = rows.iter().zip(&callees).map(|(row, &callee)| Caller { id: row.src, callee });
    let callers = locate(peers, directory, callers).await?;

    let mut to_owners = SendBuffers::default();
    for (position, ((row, caller), callee)) in rows.into_iter().zip(callers).zip(callees).enumerate() {
        let (caller, callee) = (Place::from(caller), Place::from(callee));
        if caller.owner().max(callee.owner()) >= peers.size() {
            return Err(EpochError::Inconsistent("a vertex is placed on no worker"));
        }
        RoutedUpdate::new(Change::Insert(row)).with_callee(callee).with_caller(caller).send_to_owners(&mut to_owners);
        if let Some(fields) = fields.get(position) {
            send_call_record(CallRecord::new(row, fields), caller.owner(), calls);
        }
    }
    Ok(to_owners)
}

/// The place of each vertex that is asked about. Its home gives it one if it has none.
async fn locate<Q: Question>(
    peers: &mut Peers,
    directory: &mut Directory,
    questions: impl Iterator<Item = Q>,
) -> Result<Vec<PackedPlace>, EpochError> {
    let (homes, mut buffers) = (peers.homes(), SendBuffers::default());
    // For each question, the home that was asked, unless it was the same as the one before.
    let mut asked = Vec::<Option<u16>>::with_capacity(questions.size_hint().0);
    let mut last = None;
    for question in questions {
        let home = (last.replace(question.id()) != Some(question.id())).then(|| homes.of(question.id()));
        home.into_iter().for_each(|home| buffers.write_plain(home, &question));
        asked.push(home.map(|home| home as u16));
    }

    let inbox = peers.exchange_in_bulk(Outbox::of(Channel::Imported, buffers)).await?;
    let mut answers = SendBuffers::default();
    for (asker, body) in inbox.messages(Channel::Imported) {
        for batch in items::<Q>(body)?.chunks(PREFETCH_BATCH) {
            directory.prefetch(batch.iter().map(|question| question.id()));
            for question in batch {
                let place = directory.find_or_place(question.id(), question.other_end());
                answers.write_plain(asker, &PackedPlace::from(place));
            }
        }
    }
    drop(inbox);

    // Answers are in the order of the questions, so they need not say what they are about.
    let inbox = peers.exchange_in_bulk(Outbox::of(Channel::Imported, answers)).await?;
    let mut answers = vec![[].iter(); peers.size()];
    for (home, body) in inbox.messages(Channel::Imported) {
        answers[home] = items::<PackedPlace>(body)?.iter();
    }
    let mut place = PackedPlace::zeroed();
    let answer = |home: Option<u16>| {
        if let Some(home) = home {
            place = *answers[usize::from(home)].next().ok_or(EpochError::Inconsistent("a home left a row unplaced"))?;
        }
        Ok(place)
    };
    asked.into_iter().map(answer).collect()
}

fn items<T: Pod>(body: &[u8]) -> Result<&[T], FormatError> {
    bytemuck::try_cast_slice(body).map_err(|_| FormatError::Malformed("message"))
}
