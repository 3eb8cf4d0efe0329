//! The part of the worker that has read some rows: it asks their ends' homes for places, and sends them to the owners.

use tidewater_exchange::{Inbox, Outbox, SendBuffers};
use tidewater_host::Lanes;
use tidewater_lanes::{Clock, Place, VertexRef};
use tidewater_model::{Edge, FieldColumn, Inserts, VertexId};
use tidewater_protocol::epoch::Homes;
use tidewater_protocol::error::EpochError;

use super::wire::{Run, Writer};
use super::{Recent, TO_HOMES, TO_OWNERS, TO_READERS};
use crate::directory::{PackedPlace, answers_by_lane};

/// Rows whose places have been asked for.
pub(super) struct Asked {
    chunks: Vec<Inserts>,
    /// How many questions each lane has sent to each home.
    counts: Vec<Vec<usize>>,
}

/// Consecutive rows of one edge.
struct Rows<'a> {
    edges: &'a [Edge],
    fields: &'a FieldColumn,
    /// The position of the first in their chunk.
    first: usize,
}

impl Asked {
    pub(super) fn ask(chunks: Vec<Inserts>, lanes: &Lanes, homes: &Homes, clock: Clock, outbox: &mut Outbox) -> Self {
        let asking = lanes.map(0..lanes.count(), |lane, _| {
            let (mut questions, mut counts) = (SendBuffers::default(), vec![0; homes.count()]);
            let mut recent = Recent::default();
            for Rows { edges, .. } in share(&chunks, lanes, lane, clock) {
                for id in [edges[0].src, edges[0].dst] {
                    recent.get_or_insert_with(id, || {
                        let home = homes.of(id);
                        questions.write_plain(home, &id);
                        counts[home] += 1;
                    });
                }
            }
            (questions, counts)
        });
        let (questions, counts): (Vec<_>, Vec<_>) = asking.into_iter().unzip();
        outbox.post_all(TO_HOMES, questions);
        Self { chunks, counts }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    /// Goes through the rows just as [`Asked::ask`] did, so the answers in `inbox` come up in their order.
    pub(super) fn send(
        self,
        inbox: &Inbox,
        (lanes, homes, clock): (&Lanes, &Homes, Clock),
        outbox: &mut Outbox,
    ) -> Result<(), EpochError> {
        let answers = answers_by_lane(inbox, TO_READERS, &self.counts)?;
        let messages = lanes.map(answers, |lane, answers| {
            let mut answers = Vec::from_iter(answers.iter().map(|answers| answers.iter()));
            let mut writers = Vec::from_iter(answers.iter().map(|_| Writer::default()));
            let mut recent = Recent::default();
            for Rows { edges, fields, first } in share(&self.chunks, lanes, lane, clock) {
                let mut locate = |id: VertexId| {
                    let next = || answers[homes.of(id)].next().map(|&place: &PackedPlace| Place::from(place));
                    let place = recent.get_or_insert_with(id, next).filter(|place| place.owner() < writers.len());
                    Ok(VertexRef { id, place: place.ok_or(EpochError::Inconsistent("a home left a row unplaced"))? })
                };
                let ends: Result<_, EpochError> = locate(edges[0].src).and_then(|it| Ok([it, locate(edges[0].dst)?]));
                let ends = ends?;
                let [caller, callee] = ends.map(|end| end.place.owner());
                let counting = || edges.iter().zip(first..).filter(|(row, _)| clock.counts(**row));
                writers[caller].run(ends, Run::Rows(counting().count()));
                counting().for_each(|(&row, position)| writers[caller].row(row, fields.get(position)));
                if callee != caller {
                    let weight = counting().fold(0, |sum, (row, _)| row.weight.saturating_add(sum));
                    writers[callee].run(ends, Run::Received(weight));
                }
            }
            let mut buffers = SendBuffers::default();
            writers.into_iter().enumerate().for_each(|(rank, writer)| *buffers.to(rank) = writer.bytes);
            Ok(buffers)
        });
        outbox.post_all(TO_OWNERS, messages.into_iter().collect::<Result<Vec<_>, EpochError>>()?);
        Ok(())
    }
}

/// One lane's share of the rows, without the edges of which no call counts.
fn share<'a>(chunks: &'a [Inserts], lanes: &'a Lanes, lane: usize, clock: Clock) -> impl Iterator<Item = Rows<'a>> {
    let runs = chunks.iter().flat_map(move |Inserts { edges, fields }| {
        let share = lanes.share(lane, edges.len());
        let mut next = share.start;
        edges[share].chunk_by(|row, next| (row.src, row.dst) == (next.src, next.dst)).map(move |edges| {
            next += edges.len();
            Rows { edges, fields, first: next - edges.len() }
        })
    });
    runs.filter(move |rows| rows.edges.iter().any(|&row| clock.counts(row)))
}
