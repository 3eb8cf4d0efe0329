//! What the lanes of one program send to other workers.

use bytemuck::{Pod, Zeroable, bytes_of, pod_read_unaligned};
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Aggregate, Channel, Inbox, Outbox, SendBuffers};
use tidewater_host::{Lanes, Post};
use tidewater_lanes::{Lane, Layout, Slot};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{Program, Totals};
use tidewater_protocol::error::EpochError;

use super::values::{Row, Values};
use crate::rounds::handsets::{ReportedUses, Use};
use crate::rounds::phases::{deliver, known_slots, mail_of, runner};
use crate::rounds::wire::Keyed;

/// A vertex's new value in one round, for its mirror.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct NewValue<Value> {
    pub id: VertexId,
    pub value: Value,
    /// Whether the vertex had none, since this superstep has created it.
    pub is_first: u8,
}

/// How the votes for one key of a hub's tally have changed.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(super) struct NewVotes {
    pub hub: VertexId,
    pub key: u64,
    pub change: i64,
    pub round: u8,
}

/// What one lane adds to an exchange.
#[derive(Default)]
pub(super) struct Sent {
    pub values: SendBuffers,
    pub votes: SendBuffers,
    pub backfills: Backfills,
    pub uses: SendBuffers,
    /// How many of those may change what some vertex sees.
    pub use_count: u64,
    pub members: SendBuffers,
    pub leavers: SendBuffers,
    pub totals: Totals,
}

impl Sent {
    pub(super) fn add_use(&mut self, home: Rank, reported: Use) {
        self.uses.write_plain(home, &reported);
        self.use_count += 1;
    }

    pub(super) fn post(self, number: u8, outbox: &mut Outbox) {
        outbox.post(Channel::Values(number), self.values);
        outbox.post(Channel::Votes(number), self.votes);
        self.backfills.post(Channel::Backfill(number), number, outbox);
        outbox.post(Channel::HandsetUses(number), self.uses);
        outbox.add(ReportedUses(self.use_count));
        outbox.post(Channel::Members(number), self.members);
        outbox.post(Channel::Leavers(number), self.leavers);
        outbox.add_for(number, TotalsChange(self.totals));
    }
}

/// Vertices' values in all rounds, for the workers that start to read them. A row of zeros travels as its id alone.
#[derive(Default)]
pub(super) struct Backfills {
    rows: SendBuffers,
    row_bytes: usize,
    zeros: SendBuffers,
}

impl Backfills {
    #[inline]
    pub(super) fn add<Value: Pod>(&mut self, rank: Rank, id: VertexId, row: Row<Value>, rounds: usize) {
        if row.is_zero() {
            return self.zeros.write_plain(rank, &id);
        }
        let buffer = self.rows.to(rank);
        buffer.extend_from_slice(bytes_of(&id));
        (0..rounds).for_each(|round| buffer.extend_from_slice(bytes_of(&row.get(round))));
        self.row_bytes = row_bytes::<Value>(rounds);
    }

    pub(super) fn post(self, channel: Channel, number: u8, outbox: &mut Outbox) {
        outbox.post(channel, self.rows.with_item_bytes(self.row_bytes));
        outbox.post(Channel::Zeros(number), self.zeros);
    }
}

fn row_bytes<Value>(rounds: usize) -> usize {
    size_of::<VertexId>() + rounds * size_of::<Value>()
}

/// The [`Backfills`] of one exchange, handed to the lanes of their vertices.
pub(super) struct ReceivedBackfills<'a> {
    rows: Post<(VertexId, &'a [u8])>,
    zeros: Post<Keyed<()>>,
}

impl<'a> ReceivedBackfills<'a> {
    pub(super) fn of<Value>(
        inbox: &'a Inbox,
        (channel, number): (Channel, u8),
        rounds: usize,
        (lanes, layout): (&Lanes, Layout),
    ) -> Result<Self, EpochError> {
        let (mut rows, row_bytes) = (Post::new(lanes), row_bytes::<Value>(rounds));
        let count = inbox.bytes(channel) as usize / row_bytes;
        runner(lanes, count / 16).try_each(rows.senders(), |lane, mail| {
            for run in inbox.shared_runs(channel, row_bytes, lanes, lane) {
                for (id, values) in run?.1.chunks(row_bytes).map(|row| row.split_at(size_of::<VertexId>())) {
                    let id = pod_read_unaligned(id);
                    mail.send(layout.lane_of_id(id), (id, values));
                }
            }
            Ok::<_, EpochError>(())
        })?;
        let zeros = deliver(inbox, Channel::Zeros(number), lanes, |it: &Keyed<()>| layout.lane_of_id(it.id))?;
        Ok(Self { rows, zeros })
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len() + self.zeros.len()
    }

    /// Stores one lane's. Nobody is told, since those who read a mirror already have seen these values.
    pub(super) fn store<P: Program>(
        &self,
        number: usize,
        lane: &Lane,
        values: &mut Values<P>,
    ) -> Result<(), EpochError> {
        let mut rows = mail_of(&self.rows, number).into_owned();
        rows.extend(self.zeros.to(number).map(|zero| (zero.id, &[][..])));
        let slots = known_slots(lane, &rows, |row| row.0)?;
        let work: Vec<(Slot, &[u8])> = slots.into_iter().zip(rows.into_iter().map(|row| row.1)).collect();
        for [far, near, now] in staged(&work, 8) {
            far.into_iter().for_each(|it| values.fetch_summary(it.0));
            near.into_iter().for_each(|it| values.fetch_row(it.0));
            match now {
                Some(&(slot, [])) => values.clear(slot),
                Some(&(slot, bytes)) => {
                    values.set_row(slot, bytes.chunks(size_of::<P::Value>()).map(pod_read_unaligned))
                }
                None => {}
            }
        }
        Ok(())
    }
}

/// How one round has changed a program's totals.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct TotalsChange(pub tidewater_programs::Totals);

impl Aggregate for TotalsChange {
    const TAG: [u8; 4] = *b"totl";
}
