//! The one way that workers talk: all put in an [`Outbox`], and each gets out an [`Inbox`].
//!
//! Nobody's inbox is ready until everybody has put in their outbox, so an exchange is also a barrier, and between two
//! exchanges no message is in flight.
//! A frame that a broken connection loses is sent again; if that keeps happening, the epoch ends.

#![warn(clippy::disallowed_methods, clippy::disallowed_types)]

mod aggregate;
pub(crate) mod frame;
mod in_memory;
mod instalments;
mod lateness;
mod limits;
mod mailbox;
mod messages;
pub(crate) mod packing;
mod routes;
pub mod slices;
pub mod sorting;

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tidewater_host::{Host, Lanes, race};
use tidewater_model::Rank;
use tidewater_protocol::epoch::{Epoch, Homes};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::messages::{Hop, to_worker};
use tidewater_protocol::results::{Traffic, WorkerReport};
use tidewater_protocol::route::Leg;
use tidewater_protocol::rpc::ask;

pub use self::aggregate::Aggregate;
use self::aggregate::Aggregates;
use self::frame::{Frame, Timing};
pub use self::in_memory::in_memory;
use self::instalments::{Instalments, Pieces};
pub use self::lateness::Lateness;
pub use self::mailbox::Mailbox;
pub use self::messages::{Channel, Inbox, Outbox, SendBuffers};
use self::messages::{Message, edit_each};
use self::routes::{RelayChoice, Routes};
use crate::limits::exchange::{
    BULK_INSTALMENTS, EXCHANGES_WITHOUT_SHORTCUT, PROBE_LIMIT, PROBE_PAUSE, PROBES_IN_TRANSIT_MAX,
    RECOVERY_PATIENCE_MAX, RESENDS_MAX, SHORTCUT_BYTES_MAX, UNANSWERED_PROBES_MAX,
};

/// One worker's place among the workers of an epoch, and its end of their exchanges.
///
/// ```
/// use tidewater_protocol::settings::Settings;
/// use tidewater_exchange::{Aggregate, Channel, Outbox, SendBuffers};
/// use tidewater_exchange as peers;
///
/// #[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
/// #[repr(C)]
/// struct Census {
///     workers: u64,
/// }
///
/// impl Aggregate for Census {
///     const TAG: [u8; 4] = *b"cens";
/// }
///
/// // Each of three workers sends its rank to the next, and counts itself.
/// let heard = peers::in_memory(3, Settings::default(), async |mut peers| {
///     let mut buffers = SendBuffers::default();
///     buffers.write((peers.rank() + 1) % peers.size(), &peers.rank());
///     let mut outbox = Outbox::of(Channel::Updates, buffers);
///     outbox.add(Census { workers: 1 });
///
///     let inbox = peers.exchange(outbox).await?;
///     assert_eq!(inbox.sum::<Census>().workers, 3);
///     Ok(inbox.items::<usize>(Channel::Updates).next().unwrap()?.1)
/// })?;
/// assert_eq!(heard, [2, 0, 1]);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Peers {
    host: Host,
    epoch: Arc<Epoch>,
    rank: Rank,
    routes: Routes,
    relays: RelayChoice,
    mailbox: Arc<Mailbox>,
    hop: Hop,
    has_told_leader: bool,
    exchanges_without_shortcut: u32,
    lateness: Lateness,
    bytes_sent: [u64; Traffic::ALL.len()],
    waited: Duration,
    sending: Duration,
    /// Since when it has worked on a recovery, all of which would be lost with the epoch.
    recovering_since: Option<Duration>,
    memory: MemoryGuard,
    lanes: Lanes,
}

impl Peers {
    /// One worker's end of a term's exchanges.
    pub fn new(host: &Host, epoch: &Arc<Epoch>, rank: Rank, mailbox: &Arc<Mailbox>) -> Self {
        let relays = RelayChoice::new(epoch);
        Self {
            host: host.clone(),
            epoch: Arc::clone(epoch),
            rank,
            routes: Routes::new(epoch, rank, relays.groups()),
            relays,
            mailbox: Arc::clone(mailbox),
            hop: Hop { epoch: epoch.number, term: epoch.term.number, number: 0 },
            has_told_leader: false,
            exchanges_without_shortcut: 0,
            lateness: Lateness::default(),
            bytes_sent: Default::default(),
            waited: Duration::ZERO,
            sending: Duration::ZERO,
            recovering_since: None,
            memory: MemoryGuard::new(&host.runtime, None),
            lanes: host.runtime.lanes(),
        }
    }

    /// Goes on among the workers of the epoch's next term. Frames of earlier terms are dropped from then on.
    pub fn begin_term(&mut self, epoch: &Arc<Epoch>) {
        let next = Self { lanes: self.lanes.clone(), ..Self::new(&self.host, epoch, self.rank, &self.mailbox) };
        let Self { bytes_sent, waited, sending, .. } = *self;
        let mut lateness = std::mem::take(&mut self.lateness);
        lateness.begin_term();
        *self = Self { bytes_sent, waited, sending, lateness, memory: self.memory.clone(), ..next };
    }

    /// Has every exchange fail once this worker is too far beyond so many bytes.
    pub fn with_memory_limit(self, limit_bytes: Option<u64>) -> Self {
        Self { memory: MemoryGuard::new(&self.host.runtime, limit_bytes), ..self }
    }

    /// Has this worker use other lanes than its runtime's.
    pub fn with_lanes(self, lanes: Lanes) -> Self {
        Self { lanes, ..self }
    }

    /// This worker's lanes. Other workers may have more or fewer.
    pub fn lanes(&self) -> &Lanes {
        &self.lanes
    }

    /// For work that may take much memory between two exchanges.
    pub fn memory(&self) -> &MemoryGuard {
        &self.memory
    }

    /// This worker's rank.
    #[inline]
    pub fn rank(&self) -> Rank {
        self.rank
    }

    /// Every rank is below this, and some may be vacant. A message to one of those is dropped.
    #[inline]
    pub fn size(&self) -> usize {
        self.epoch.rank_count()
    }

    /// How many workers there are, this one included.
    pub fn worker_count(&self) -> usize {
        self.epoch.members.len()
    }

    /// Where this worker is in a list that has an item for each.
    pub fn position(&self) -> usize {
        self.epoch.position(self.rank)
    }

    /// Whether this worker reads the update log and declares supersteps.
    pub fn is_leader(&self) -> bool {
        self.rank == self.epoch.leader()
    }

    /// Which worker is the home of what.
    #[inline]
    pub fn homes(&self) -> Homes {
        self.epoch.homes()
    }

    /// The workers and their settings.
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.epoch
    }

    /// This worker's clock, store and logs.
    pub fn host(&self) -> &Host {
        &self.host
    }

    /// How much this worker has sent to others in this epoch.
    pub fn bytes_sent(&self, traffic: Traffic) -> u64 {
        self.bytes_sent[traffic as usize]
    }

    /// Counts what a worker that leaves has sent as this one's, so that the total does not fall.
    pub fn adopt_bytes_sent(&mut self, bytes: [u64; Traffic::ALL.len()]) {
        self.bytes_sent.iter_mut().zip(bytes).for_each(|(own, bytes)| *own += bytes);
    }

    /// Notes that a recovery begins, or has ended. During one, a silent peer is waited for half as long as that has taken.
    pub fn note_recovering(&mut self, is_recovering: bool) {
        self.recovering_since = is_recovering.then(|| self.host.runtime.now());
    }

    /// Counts from nothing, since another worker has adopted what this one has sent.
    pub fn forget_bytes_sent(&mut self) {
        self.bytes_sent = Default::default();
    }

    /// How long this worker has spent waiting for others.
    pub fn waited(&self) -> Duration {
        self.waited
    }

    /// How long it has spent on the rest of its exchanges: packing, writing and reading frames, and waking others.
    pub fn sending(&self) -> Duration {
        self.sending
    }

    /// Who has come last to its exchanges.
    pub fn lateness(&mut self) -> &mut Lateness {
        &mut self.lateness
    }

    /// Lets punctual workers take the places of late relays. All must call this after the same exchange, with the same reports.
    pub fn choose_relays(&mut self, reports: &[WorkerReport]) {
        if self.relays.note(reports.iter().map(|report| report.late_milliseconds)) {
            let relays = Vec::from_iter(self.relays.groups().all_relays());
            tracing::debug!(name: "relays replaced", ?relays, "a relay was late, and has been replaced");
            self.routes = Routes::new(&self.epoch, self.rank, self.relays.groups());
        }
    }

    /// Sends the outbox, and waits for what every worker has sent here.
    ///
    /// A large outbox goes in instalments, so that what is on its way at once stays small, in memory and on the links.
    pub async fn exchange(&mut self, outbox: Outbox) -> Result<Inbox, EpochError> {
        let shortcut = self.routes.shortcut.clone().filter(|_| self.exchanges_without_shortcut == 0);
        self.exchanges_without_shortcut = self.exchanges_without_shortcut.saturating_sub(1);
        let first = shortcut.map(|legs| (legs, First::Shortcut));
        self.exchange_over(Way { first, ..Way::over(&self.routes.ordinary) }, outbox).await
    }

    /// The same in far fewer frames, if workers other than the leader have only sums to give. All must choose alike.
    ///
    /// Straight after [`Peers::tell_leader`] it is only the other half of that exchange, and they must give nothing.
    pub async fn exchange_by_leader(&mut self, outbox: Outbox) -> Result<Inbox, EpochError> {
        let first = self.has_told_leader.then(|| (Arc::clone(&self.routes.from_leader), First::FromLeader));
        assert!(first.is_none() || self.is_leader() || outbox.is_empty(), "only the leader answers");
        self.exchange_over(Way { first, is_by_leader: true, ..Way::over(&self.routes.by_leader) }, outbox).await
    }

    /// Half an exchange, in which only the leader waits for everybody, and only it gets their sums. The others know that all
    /// have been here once they have passed the next exchange, of whatever kind.
    pub async fn tell_leader(&mut self, outbox: Outbox) -> Result<Option<Inbox>, EpochError> {
        assert!(!self.has_told_leader && outbox.messages.is_empty(), "only sums are told, and only once");
        let (began, waited_before) = (self.host.runtime.now(), self.waited);
        let frame = Frame { messages: Vec::new(), sums: outbox.sums };
        let Frame { messages, sums } = self.travel_all(&Arc::clone(&self.routes.to_leader), frame, true).await?;
        self.has_told_leader = true;
        self.note_sending(began, waited_before);
        Ok(self.is_leader().then(|| Inbox::new(messages, sums)))
    }

    /// Whether the last exchange was [`Peers::tell_leader`].
    pub fn has_told_leader(&self) -> bool {
        self.has_told_leader
    }

    /// The same for a run of exchanges in which bytes cost more than frames, so that passing them on would not pay.
    pub async fn exchange_in_bulk(&mut self, outbox: Outbox) -> Result<Inbox, EpochError> {
        self.exchange_over(Way { instalments_at_once: BULK_INSTALMENTS, ..Way::over(&self.routes.bulk) }, outbox).await
    }

    async fn exchange_over(&mut self, mut way: Way, outbox: Outbox) -> Result<Inbox, EpochError> {
        let (began, waited_before) = (self.host.runtime.now(), self.waited);
        let senders_per_frame = if way.legs.len() > 1 && !way.is_by_leader { self.size() } else { 1 };
        let mut unsent = Instalments::new(outbox, self.rank, senders_per_frame);
        let (mut received, mut pieces) = (Frame::default(), Pieces::default());
        let instalment_bytes_max =
            self.epoch.settings.limits.instalment_bytes_max.saturating_mul(way.instalments_at_once);
        let instalment_bytes_max = instalment_bytes_max.min(self.memory.buffer_bytes_max() as usize);
        self.has_told_leader = false;
        loop {
            self.memory.check()?;
            let is_shortcut = matches!(way.first, Some((_, First::Shortcut)));
            let (legs, mut frame) = match way.first.take() {
                Some((legs, First::Shortcut)) => {
                    (legs, unsent.take_if_all(SHORTCUT_BYTES_MAX.min(instalment_bytes_max)))
                }
                Some((legs, First::FromLeader)) => (legs, unsent.take(instalment_bytes_max)),
                None => (Arc::clone(&way.legs), unsent.take(instalment_bytes_max)),
            };
            let pack = |message: &mut Message| {
                message.pack();
                Ok(())
            };
            edit_each(&self.lanes, &mut frame.messages, Message::is_to_be_packed, pack)?;
            let first_hop = Hop { number: self.hop.number + 1, ..self.hop };
            // The leader comes to its own exchanges when it has work, which makes it no latecomer.
            frame = self.travel_all(&legs, frame, !way.is_by_leader).await?;
            self.mailbox.forget_before(first_hop);
            edit_each(&self.lanes, &mut frame.messages, |it| it.packed_item_bytes > 0, Message::unpack)?;
            pieces.join(&mut frame);
            let is_last = Instalments::is_last(&frame);
            received.merge(frame);
            if is_last {
                self.note_sending(began, waited_before);
                return Ok(Inbox::new(received.messages, received.sums));
            }
            if is_shortcut {
                self.exchanges_without_shortcut = EXCHANGES_WITHOUT_SHORTCUT;
            }
        }
    }

    fn note_sending(&mut self, began: Duration, waited_before: Duration) {
        self.sending += (self.host.runtime.now() - began).saturating_sub(self.waited - waited_before);
    }

    async fn travel_all(&mut self, legs: &[Leg], mut frame: Frame, is_timed: bool) -> Result<Frame, EpochError> {
        let mut waited = is_timed.then_some(Duration::ZERO);
        for leg in legs {
            frame = self.travel(leg, frame, &mut waited).await?;
        }
        Ok(frame)
    }

    /// Shares out `outgoing` among a leg's receivers, and merges what its senders send here. If the exchange is timed,
    /// `waited` is how long its legs have been held up by latecomers.
    async fn travel(&mut self, leg: &Leg, outgoing: Frame, waited: &mut Option<Duration>) -> Result<Frame, EpochError> {
        self.hop.number += 1;
        let is_sender = leg.receivers.binary_search(&self.rank).is_ok();
        let timing = Timing {
            waited_micros: waited.unwrap_or_default().as_micros() as u64,
            receivers: (leg.receivers.len() - usize::from(is_sender)) as u32,
        };
        let (mut shares, mut common) = (vec![Vec::new(); leg.receivers.len()], Vec::new());
        for message in outgoing.messages {
            match message.to {
                None => common.push(message),
                Some(to) if self.epoch.is_vacant(to) => {}
                Some(to) => {
                    shares[leg.choose(to).ok_or(EpochError::Inconsistent("a message to nobody"))?].push(message)
                }
            }
        }
        let (mut gathered, mut awaited) = (Frame::default(), leg.senders.len());
        // Starting after our own rank keeps everyone from sending to the same peer first.
        let first = leg.receivers.partition_point(|&receiver| receiver <= self.rank);
        for index in (first..shares.len()).chain(0..first) {
            let mut share = std::mem::take(&mut shares[index]);
            if leg.receivers[index] == self.rank {
                share.extend_from_slice(&common);
                (gathered, awaited) = (Frame { messages: share, sums: outgoing.sums.clone() }, awaited - 1);
            } else {
                self.send(leg.receivers[index], timing, &outgoing.sums, share.iter().chain(&common));
            }
        }
        self.wake(&leg.receivers);

        let began = self.host.runtime.now();
        let arrivals = async { Ok(self.mailbox.collect(self.hop, awaited).await) };
        let frames = race(arrivals, async { Err(self.find_fault(&leg.senders).await) }).await?;
        // The last worker to reach a barrier has all the others to wake, at a system call each. So those that are awake help.
        if let [direct] = &*self.routes.ordinary {
            self.wake(&direct.receivers);
        }
        self.waited += self.host.runtime.now() - began;
        if let Some(waited) = waited {
            *waited += self.lateness.note_leg(began, is_sender, &frames);
        }
        gathered.messages.reserve(frames.len());
        for (sender, frame) in frames {
            if leg.senders.binary_search(&sender).is_err() {
                return Err(EpochError::Inconsistent("a frame from a worker that should not have sent one"));
            }
            gathered.merge_encoded(&frame.contents)?;
        }
        if gathered.messages.iter().any(|message| !self.epoch.has_rank(message.from)) {
            return Err(EpochError::Inconsistent("a message from nobody"));
        }
        Ok(gathered)
    }

    fn send<'a>(
        &mut self,
        to: Rank,
        timing: Timing,
        sums: &Aggregates,
        messages: impl Iterator<Item = &'a Message> + Clone,
    ) {
        let frame = frame::encode_frame(self.hop, self.rank, timing, sums, messages.clone());
        let mut overhead = frame.len();
        for message in messages {
            self.bytes_sent[message.channel.traffic() as usize] += message.body.len() as u64;
            overhead -= message.body.len();
        }
        self.bytes_sent[Traffic::Control as usize] += overhead as u64;
        self.mailbox.keep(self.hop, to, frame.clone());
        self.host.network.send_without_waking(&self.epoch.member(to).address, frame);
    }

    /// Wakes those of these workers that have all their frames. Each worker begins at another place in the list.
    fn wake(&self, ranks: &[Rank]) {
        let (earlier, later) = ranks.split_at(ranks.partition_point(|&rank| rank <= self.rank));
        later.iter().chain(earlier).for_each(|&rank| self.host.network.wake(&self.epoch.member(rank).address));
    }

    /// Keeps asking whoever is late how far they are. A peer that is merely busy answers from its network thread, and
    /// is waited for however long it takes.
    async fn find_fault(&self, senders: &[Rank]) -> EpochError {
        let (mut unanswered, mut in_transit, mut losses) = (0, 0, Vec::new());
        let mut answered_at = self.host.runtime.now();
        let is_worth_waiting = |answered_at: Duration| {
            let patience = self.recovering_since.map_or(Duration::ZERO, |since| (answered_at - since) / 2);
            self.host.runtime.now() < answered_at + patience.min(RECOVERY_PATIENCE_MAX)
        };
        loop {
            self.host.runtime.sleep(PROBE_PAUSE).await;
            let others = senders.iter().copied().filter(|&sender| sender != self.rank);
            let Some((peer, is_lost)) = self.mailbox.first_missing(others) else { continue };
            losses.extend(is_lost.then_some(peer));
            if losses.iter().filter(|&&lost| lost == peer).count() > RESENDS_MAX || in_transit >= PROBES_IN_TRANSIT_MAX
            {
                return EpochError::Lost(peer);
            }
            if is_lost {
                self.ask_again(peer).await;
                continue;
            }
            match self.probe(peer).await {
                Some(sent) => {
                    answered_at = self.host.runtime.now();
                    (unanswered, in_transit) =
                        (0, in_transit + usize::from(sent.epoch == self.hop.epoch && sent >= self.hop))
                }
                None if unanswered < UNANSWERED_PROBES_MAX => unanswered += 1,
                None if is_worth_waiting(answered_at) => {}
                None if self.is_cut_off(peer).await => return EpochError::CutOff,
                None => return EpochError::Silent(peer),
            }
        }
    }

    /// Whether others are as silent as `peer`, so that the fault is more likely here than there.
    async fn is_cut_off(&self, peer: Rank) -> bool {
        let answers = join_all(self.epoch.sample(&[peer, self.rank]).map(|other| self.probe(other))).await;
        !answers.is_empty() && answers.iter().all(Option::is_none)
    }

    /// If this goes unheard, the next probe finds the frame lost once more.
    async fn ask_again(&self, peer: Rank) {
        self.mailbox.expect_again(peer);
        let asker = self.epoch.member(self.rank).address.clone();
        let request = to_worker::Resend { asker, asker_rank: self.rank, hop: self.hop };
        ask(&self.host, &self.epoch.member(peer).address, &request, PROBE_LIMIT).await;
    }

    async fn probe(&self, peer: Rank) -> Option<Hop> {
        let probe = to_worker::Progress { asker: self.epoch.member(self.rank).address.clone(), rank: peer };
        ask(&self.host, &self.epoch.member(peer).address, &probe, PROBE_LIMIT).await
    }
}

/// The legs of one exchange's instalments.
struct Way {
    legs: Arc<[Leg]>,
    /// Other legs for the first.
    first: Option<(Arc<[Leg]>, First)>,
    is_by_leader: bool,
    instalments_at_once: usize,
}

enum First {
    /// It has only the outboxes that are small.
    Shortcut,
    FromLeader,
}

impl Way {
    fn over(legs: &Arc<[Leg]>) -> Self {
        Self { legs: Arc::clone(legs), first: None, is_by_leader: false, instalments_at_once: 1 }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::route::Route;
    use tidewater_protocol::settings::{Limits, Settings};

    use super::messages::{Channel, SendBuffers};
    use super::*;

    #[test]
    fn every_route_delivers_each_message_once_and_sums_each_share_once() {
        for route in [Route::Direct, Route::Grid, Route::Relays] {
            let limits = Limits { instalment_bytes_max: 4, ..Limits::default() };
            let outcome = in_memory(11, Settings { route, limits, ..Settings::default() }, async |mut peers| {
                let mut buffers = SendBuffers::default();
                (0..11).for_each(|to| buffers.write(to, &to));
                let mut outbox = Outbox::of(Channel::Updates, buffers);
                outbox.add([1, peers.rank() as u64, 0]);
                let inbox = peers.exchange(outbox).await?;
                assert!(inbox.items(Channel::Updates).eq((0..11).map(|from| Ok((from, peers.rank())))));
                Ok(inbox.sum::<[u64; 3]>())
            });
            assert_eq!(outcome.unwrap(), [[11, 55, 0]; 11]);
        }
    }

    #[test]
    fn small_outboxes_pass_through_the_leader_and_a_large_one_does_not() {
        let outcome = in_memory(8, Settings::default(), async |mut peers| {
            let length = |rank| if rank == 2 { 2 * SHORTCUT_BYTES_MAX } else { 10 };
            let mut buffers = SendBuffers::default();
            buffers.to(1).resize(length(peers.rank()), 7);
            let mut outbox = Outbox::of(Channel::Updates, buffers);
            outbox.add([1_u64, 0, 0]);
            let inbox = peers.exchange(outbox).await?;
            assert_eq!(inbox.sum::<[u64; 3]>(), [8, 0, 0]);
            let lengths = inbox.messages(Channel::Updates).map(|(_, body)| body.len());
            assert!(peers.rank() != 1 || lengths.eq((0..8).map(length)));
            Ok(peers.bytes_sent(Traffic::Updates))
        });
        assert_eq!(outcome.unwrap()[..4], [70, 10, 2 * SHORTCUT_BYTES_MAX as u64, 10]);
    }

    #[test]
    fn after_a_large_outbox_the_leader_is_not_tried_for_a_while() {
        let legs = in_memory(8, Settings::default(), async |mut peers| {
            let mut legs = Vec::new();
            for number in 0..EXCHANGES_WITHOUT_SHORTCUT + 3 {
                let (mut buffers, before) = (SendBuffers::default(), peers.hop.number);
                buffers.to(1).resize(if (number, peers.rank()) == (1, 2) { 2 * SHORTCUT_BYTES_MAX } else { 1 }, 7);
                let inbox = peers.exchange(Outbox::of(Channel::Updates, buffers)).await?;
                assert_eq!(inbox.messages(Channel::Updates).count(), if peers.rank() == 1 { 8 } else { 0 });
                legs.push(peers.hop.number - before);
            }
            Ok(legs)
        });
        let expected = [&[2, 3][..], &[1; EXCHANGES_WITHOUT_SHORTCUT as usize], &[2]].concat();
        assert_eq!(legs.unwrap(), vec![expected; 8]);
    }

    #[test]
    fn long_buffers_arrive_whole_and_in_order_between_workers_with_any_numbers_of_lanes() {
        let items = |from: Rank| (0..50_000).map(move |index| (index * 7 + from as u64).to_le_bytes());
        let outcome = in_memory(3, Settings::default(), async |peers| {
            let (lanes, mut buffers) = (Lanes::shuffled([1, 3, 32][peers.rank()], 1), SendBuffers::default());
            let (mut peers, mut outbox) = (peers.with_lanes(lanes), Outbox::default());
            (0..3).for_each(|to| items(peers.rank()).for_each(|item| buffers.write_plain(to, &item)));
            outbox.post_in_parts(Channel::Updates, buffers);
            let inbox = peers.exchange(outbox).await?;
            assert!(inbox.plain_batches::<[u8; 8]>(Channel::Updates)?.flatten().eq((0..3).flat_map(items)));
            Ok(inbox.messages(Channel::Updates).count() > 30 && peers.bytes_sent(Traffic::Updates) < 200_000)
        });
        assert_eq!(outcome.unwrap(), [true; 3]);
    }

    #[test]
    fn only_the_leader_waits_for_what_it_is_told_and_its_answer_reaches_all_in_instalments() {
        for (route, workers) in itertools::iproduct!([Route::Auto, Route::Relays], [1, 3, 11, 70]) {
            let limits = Limits { instalment_bytes_max: 40, ..Limits::default() };
            let outcome = in_memory(workers, Settings { route, limits, ..Settings::default() }, async |mut peers| {
                let (mut outbox, runtime) = (Outbox::default(), Arc::clone(&peers.host().runtime));
                outbox.add([1_u64, 0, 0]);
                runtime.sleep(Duration::from_millis(if peers.rank() == 1 { 100 } else { 0 })).await;
                let told = peers.tell_leader(outbox).await?.map(|inbox| inbox.sum::<[u64; 3]>()[0]);
                assert_eq!(told, peers.is_leader().then_some(workers as u64));
                let (has_waited, mut buffers) = (!peers.waited().is_zero(), SendBuffers::default());
                (0..workers).filter(|_| peers.is_leader()).for_each(|to| buffers.write(to, &[to; 9]));
                let inbox = peers.exchange_by_leader(Outbox::of(Channel::Updates, buffers)).await?;
                assert!(inbox.items(Channel::Updates).eq([Ok((0, [peers.rank(); 9]))]));
                Ok(has_waited)
            });
            // Besides the leader, only the late worker's relay waits.
            assert!(outcome.unwrap().into_iter().filter(|&has_waited| has_waited).count() <= 2);
        }
    }

    #[test]
    fn a_worker_that_stops_ends_the_epoch() {
        let outcome = in_memory(2, Settings::default(), async |mut peers| match peers.rank() {
            0 => peers.exchange(Outbox::default()).await.map(drop),
            _ => Ok(()),
        });
        assert!(matches!(outcome, Err(EpochError::Silent(1))));
    }

    #[test]
    fn a_long_recovery_is_not_given_up_for_a_short_silence() {
        for (is_recovering, seconds) in [(true, 100..103), (false, 4..15)] {
            let outcome = in_memory(2, Settings::default(), async move |mut peers| {
                if peers.rank() > 0 {
                    return Ok(0);
                }
                let runtime = Arc::clone(&peers.host().runtime);
                peers.note_recovering(is_recovering);
                runtime.sleep(Duration::from_secs(200)).await;
                let began = runtime.now();
                assert!(matches!(peers.exchange(Outbox::default()).await, Err(EpochError::Silent(1))));
                Ok((runtime.now() - began).as_secs())
            });
            assert!(seconds.contains(&outcome.unwrap()[0]));
        }
    }
}
