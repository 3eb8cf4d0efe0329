//! The phases of one wave, in their order.

use std::ops::Range;

use itertools::izip;
use tidewater_exchange::sorting::{Sorter, recycle, runs_within};
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::{Lanes, Post};
use tidewater_lanes::Slot;
use tidewater_model::{Change, Inserts, Time};
use tidewater_protocol::error::EpochError;

use super::Shard;
use super::expiry::{self, Ending, Ticking};
use super::updates::{self, End, Wave};
use crate::directory::{Addressed, RoutedCall, RoutedUpdate, Unfinished, address, expiry_part_edges_max};
use crate::limits::shard::SLICE_UPDATES_PER_LANE;

/// The mail of a wave. It is kept from one to the next only for its memory.
pub(super) struct Mails {
    endings: Post<Ending>,
    ends: Post<End>,
    slots: Post<Slot>,
    calls: Sorter<RoutedCall>,
}

impl Mails {
    pub(super) fn new(lanes: &Lanes) -> Self {
        Self { endings: Post::new(lanes), ends: Post::new(lanes), slots: Post::new(lanes), calls: Sorter::new(lanes) }
    }
}

impl Shard {
    /// Applies every worker's `changes`, without a log or a leader, and at stream time zero.
    pub async fn apply_changes(
        &mut self,
        peers: &mut Peers,
        changes: impl IntoIterator<Item = Change>,
    ) -> Result<(), EpochError> {
        let (mut buffers, homes) = (SendBuffers::default(), peers.homes());
        changes.into_iter().for_each(|change| address(change, &mut buffers, &homes));
        let inbox = peers.exchange(Outbox::of(Channel::Updates, buffers)).await?;
        self.apply(peers, inbox, None, 0..0).await?;
        self.conclude();
        Ok(())
    }

    /// Applies one wave: the updates in `inbox`, which have reached their callees' homes, and then the imported `rows`
    /// that each worker has read. Either all workers have `None` for those, or none has.
    ///
    /// Whether a call counts after a wave depends only on the stream time that the wave ends with. So the window moves
    /// there first, and the wave's updates are applied afterwards. If that ends very many calls, every vertex is
    /// [regarded as created](Self::regard_all_as_created), and the superstep must go on as a full run.
    pub async fn apply(
        &mut self,
        peers: &mut Peers,
        inbox: Inbox,
        rows: Option<Inserts>,
        times: Range<Time>,
    ) -> Result<(), EpochError> {
        let mut mails = self.mails.take().unwrap_or_else(|| Mails::new(&self.lanes));
        let mut wave = self.directory.route(peers, inbox, rows, &mut self.met_conditions).await?;
        let inbox = self.advance(peers, &mut wave, times, &mut mails.endings).await?;
        self.apply_received(&inbox, &wave, &mut mails)?;
        if self.is_everything() {
            self.sweep();
            self.lanes.each(self.store.lanes_mut(), |_, lane| lane.tidy());
        }
        self.mails = Some(mails);
        Ok(())
    }

    /// Moves stream time and delivers the wave, with the first part of the calls that end. It leaves the last part in
    /// `endings`, to be applied in one phase with the wave's ends.
    async fn advance(
        &mut self,
        peers: &mut Peers,
        wave: &mut Addressed,
        times: Range<Time>,
        endings: &mut Post<Ending>,
    ) -> Result<Inbox, EpochError> {
        self.store.set_now(times.end);
        let edges_max = expiry_part_edges_max(peers, self.counts().edges_out);
        // The superstep's earlier waves have used some of the same memory, with a change at each end of an edge.
        let changed_edges = self.changes.iter().map(|changes| changes.ties.len()).sum::<usize>() / 2;
        let mut ticking = Vec::from_iter(self.ledgers.iter().map(|_| None));
        let first_max = edges_max.saturating_sub(changed_edges);
        self.post_part(&times, &mut ticking, first_max, endings, &mut wave.outbox);
        let inbox = wave.deliver(peers).await?;

        let mut is_finished = self.receive_part(&inbox, endings)?;
        if !is_finished {
            self.regard_all_as_created();
        }
        while !is_finished {
            self.edit(0..self.lanes.count(), |mut editor, _| editor.end_calls(endings))?;
            self.sweep();
            let mut outbox = Outbox::default();
            self.post_part(&times, &mut ticking, edges_max, endings, &mut outbox);
            let inbox = self.store.serving(peers.exchange(outbox)).await?;
            is_finished = self.receive_part(&inbox, endings)?;
        }
        Ok(inbox)
    }

    fn post_part(
        &mut self,
        times: &Range<Time>,
        ticking: &mut [Option<Ticking>],
        edges_max: usize,
        endings: &mut Post<Ending>,
        outbox: &mut Outbox,
    ) {
        let (Self { lanes, store, ledgers, .. }, senders) = (self, endings.senders());
        if times.is_empty() || store.window().is_none() {
            return;
        }
        let to_callees = lanes.map(izip!(&mut *ticking, ledgers, senders), |lane, (ticking, ledger, mail)| {
            let ticking = ticking.get_or_insert_with(|| Ticking::new(ledger, times.clone()));
            ticking.take_part((store, &store.lanes()[lane]), edges_max.div_ceil(lanes.count()), ledger, mail)
        });
        outbox.post_all(Channel::Expiries, to_callees);
        outbox.add(Unfinished(ticking.iter().flatten().any(|ticking| !ticking.is_finished()).into()));
    }

    /// Returns whether every worker has sent its last part.
    pub(super) fn receive_part(&self, inbox: &Inbox, endings: &mut Post<Ending>) -> Result<bool, EpochError> {
        let Self { lanes, store, .. } = self;
        if inbox.bytes(Channel::Expiries) > 0 {
            lanes.try_each(endings.appenders(), |lane, mail| expiry::receive(inbox, (lanes, lane), store, mail))?;
        }
        Ok(inbox.sum::<Unfinished>().0 == 0)
    }

    /// Ends the last part's calls, and applies the updates. Imported rows come after those, as they did in the log.
    fn apply_received(&mut self, inbox: &Inbox, addressed: &Addressed, mails: &mut Mails) -> Result<(), EpochError> {
        let Mails { endings, ends, slots, calls } = mails;
        let (lanes, memory) = (&self.lanes.clone(), &self.memory.clone());
        let (layout, clock) = (self.store.layout(), self.store.clock());
        let calls = calls.sort(inbox, Channel::CallRecords, |call| layout.lane_of_id(call.src()))?;
        let messages = [Channel::Updates, Channel::Imported].into_iter().flat_map(|it| inbox.plain_items(it));
        let messages = messages.collect::<Result<Vec<&[RoutedUpdate]>, _>>()?;
        let count = messages.iter().map(|message| message.len()).sum::<usize>();
        let slices = count.div_ceil(SLICE_UPDATES_PER_LANE * lanes.count()).max(1);
        for number in 0..slices {
            let slice = count * number / slices..count * (number + 1) / slices;
            lanes.try_each(ends.senders(), |lane, mail| {
                let share = lanes.share(lane, slice.len());
                let mut own = runs_within(&messages, slice.start + share.start..slice.start + share.end);
                own.try_for_each(|run| updates::split(run, layout, mail))
            })?;
            let wave = Wave { ends, clock, notes: &addressed.notes, memory };
            self.edit(slots.senders(), |mut editor, slots| {
                editor.end_calls(endings)?;
                editor.admit_ends(wave, slots)
            })?;
            recycle(endings, lanes);
            endings.clear();
            let is_last = number + 1 == slices;
            let met = self.edit(0..lanes.count(), |mut editor, lane| {
                let met = editor.apply_ends(wave, slots)?;
                if is_last {
                    editor.edit_activities(calls.to(lane), clock.now, memory)?;
                }
                Ok::<_, EpochError>(met)
            })?;
            self.met_conditions.extend(met.into_iter().flatten());
        }
        recycle(ends, lanes);
        recycle(slots, lanes);
        self.is_concluded = false;
        Ok(())
    }
}
