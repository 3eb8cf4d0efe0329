//! Getting each update to the owners of its two ends.
//!
//! An update travels from the leader to its callee's home, on to its caller's home, and from there to both owners,
//! picking up each end's place on the way. All updates of one edge take the same path, through the same lanes, so they
//! stay in the order of the log.

use tidewater_exchange::sorting::ahead;
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_graph::Place;
use tidewater_model::format::FormatError;
use tidewater_model::{Change, Inserts, MarkNote, VertexId};
use tidewater_placement::partitioner::share_of;
use tidewater_protocol::error::EpochError;

use super::part::Part;
use super::{Directory, RoutedUpdate, call_records, mark_notes};

/// A wave that has passed the homes.
pub(crate) struct Addressed {
    /// For the owners: [`Channel::Updates`], then [`Channel::Imported`], and [`Channel::CallRecords`].
    pub outbox: Outbox,
    /// The notes that its marks name.
    pub notes: Vec<MarkNote>,
    has_rows: bool,
}

impl Addressed {
    /// Sends the outbox.
    pub(crate) async fn deliver(&mut self, peers: &mut Peers) -> Result<Inbox, EpochError> {
        let outbox = std::mem::take(&mut self.outbox);
        if self.has_rows { peers.exchange_in_bulk(outbox).await } else { peers.exchange(outbox).await }
    }
}

impl Directory {
    /// Takes one wave through the homes: the updates in `inbox`, which have reached their callees' homes, and the imported
    /// `rows` that each worker has read. Either all workers have `None` for those, or none has.
    ///
    /// `met_conditions` gets the numbers of the conditional marks that hold for vertices which have no owner to say so.
    pub(crate) async fn route(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        rows: Option<Inserts>,
        met_conditions: &mut Vec<u32>,
    ) -> Result<Addressed, EpochError> {
        let notes = mark_notes::received(&inbox)?;
        let to_callers = self.place_callees(&inbox, met_conditions)?;
        let calls = inbox.into_channel(Channel::CallRecords);
        let inbox = peers.exchange(to_callers).await?;

        let mut outbox = Outbox::default();
        self.place_callers(&inbox, &calls, &mut outbox)?;
        drop((inbox, calls));
        let has_rows = rows.is_some();
        if let Some(rows) = rows {
            self.address_rows(peers, rows, &mut outbox).await?;
        }
        Ok(Addressed { outbox, notes, has_rows })
    }

    fn place_callees(&mut self, inbox: &Inbox, met_conditions: &mut Vec<u32>) -> Result<Outbox, FormatError> {
        let Self { members, lanes, parts, updates, .. } = self;
        let updates = updates.sort(inbox, Channel::Updates, |update| share_of(update.ends()[1], lanes.count()))?;
        let outputs = lanes.map(parts, |lane, part| {
            let (mut to_callers, mut met) = (SendBuffers::default(), Vec::new());
            for (update, next) in ahead(updates.to(lane)) {
                next.into_iter().for_each(|next| part.prefetch(next.ends()[1]));
                let Some(&update) = update else { continue };
                let [src, dst] = update.ends();
                if let Some(callee) = place(part, dst, update.change()?, None) {
                    to_callers.write_plain(members.homes.of(src), &update.with_callee(callee));
                } else if let Change::MarkIf { expected: None, .. } = update.change()? {
                    // A vertex that does not exist is unmarked.
                    met.extend(update.condition());
                }
            }
            Ok((to_callers, met))
        });
        let mut outbox = Outbox::default();
        for output in outputs {
            let (to_callers, met) = output?;
            outbox.post(Channel::Updates, to_callers);
            met_conditions.extend(met);
        }
        Ok(outbox)
    }

    fn place_callers(&mut self, inbox: &Inbox, records: &Inbox, outbox: &mut Outbox) -> Result<(), EpochError> {
        let Self { lanes, parts, updates, calls, .. } = self;
        let updates = updates.sort(inbox, Channel::Updates, |update| share_of(update.ends()[0], lanes.count()))?;
        let calls = calls.sort(records, Channel::CallRecords, |call| share_of(call.src(), lanes.count()))?;
        let outputs = lanes.map(parts, |lane, part| {
            let mut to_owners = SendBuffers::default();
            for (update, next) in ahead::<&RoutedUpdate>(updates.to(lane)) {
                next.into_iter().for_each(|next| part.prefetch(next.ends()[0]));
                let Some(&update) = update else { continue };
                let change = update.change()?;
                let Some(caller) = place(part, update.ends()[0], change, Some(update.callee())) else { continue };
                update.with_caller(caller).send_to_owners(&mut to_owners);
            }
            Ok::<_, EpochError>((to_owners, call_records::address_to_owners(part, calls.to(lane))?))
        });
        outputs.into_iter().try_for_each(|output| {
            let (updates, calls) = output?;
            outbox.post(Channel::Updates, updates);
            outbox.post(Channel::CallRecords, calls);
            Ok(())
        })
    }
}

/// Where one end of an update is. `None` if it does not exist and the update would not create it.
#[inline]
fn place(part: &mut Part, id: VertexId, change: Change, other_end: Option<Place>) -> Option<Place> {
    match change {
        Change::Insert(_)
        | Change::Flag(_)
        | Change::Clear(_)
        | Change::MarkIf { expected: None, mark: Some(_), .. } => Some(part.find_or_place(id, other_end)),
        Change::Expire { .. } | Change::Unflag(_) | Change::MarkIf { .. } | Change::Forget(_) => part.find(id),
    }
}
