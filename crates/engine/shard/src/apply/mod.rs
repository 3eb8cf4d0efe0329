//! One worker's share of the graph in lanes, and how updates and the passing of time change it.
//!
//! It knows no program. What it leaves for those is each lane's [`Changes`].

mod activities;
mod bulk;
mod changes;
mod commit;
mod editor;
mod expiry;
pub mod fixtures;
mod forget;
mod ledger;
#[cfg(test)]
mod tests;
mod undo;
mod updates;
mod waves;
mod wheel;

use std::collections::BTreeMap;
use std::convert::Infallible;

use itertools::izip;
use tidewater_exchange::sorting::{in_stages, recycle};
use tidewater_exchange::{Channel, Inbox, Outbox, Peers, SendBuffers};
use tidewater_host::{Lanes, Post};
use tidewater_lanes::{Counts, Journal, Sign, Slot, Store, ensure_parity, flag};
use tidewater_model::{Rank, Time, VertexId, Window};
use tidewater_placement::partitioner::Hints;
use tidewater_placement::{LoadReport, Signal};
use tidewater_protocol::error::EpochError;
use tidewater_protocol::memory::MemoryGuard;
use tidewater_protocol::results::WorkerReport;

pub use self::bulk::RowSource;
pub use self::changes::{Changes, TieEdit};
pub(super) use self::editor::Editor;
pub(super) use self::ledger::Ledger;
use self::undo::Settled;
use self::waves::Mails;
use crate::directory::{Checksums, Directory, Now, post_conditions};

/// The flag of an owned slot that was a vertex at the last commit.
pub(super) const EXISTED: u16 = flag::APPLY[0];
/// That of one which is leaving or arriving in this very call.
pub(super) const MOVING: u16 = flag::APPLY[1];
/// That of a vertex, owned or mirrored, that is being refilled.
pub const REFILLED: u16 = flag::APPLY[2];

/// An owned vertex has gained or lost its tie with a mirror.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub mirror: Slot,
    pub owned: Slot,
    pub is_tied: bool,
}

/// The vertices that a worker owns, and the directory of those whose home it is.
///
/// ```
/// use tidewater_shard::directory::Checksums;
/// use tidewater_exchange::{Outbox, in_memory};
/// use tidewater_shard::Shard;
/// use tidewater_host::Lanes;
/// use tidewater_model::{Change, Edge};
///
/// // Each of three workers has two lanes, and submits one edge of a triangle.
/// let created = in_memory(3, Default::default(), async |peers| {
///     let mut peers = peers.with_lanes(Lanes::in_turn(2));
///     let (mut shard, src) = (Shard::empty(&peers), peers.rank() as u64);
///     let edge = Edge { src, dst: (src + 1) % 3, weight: 1, time: 0 };
///     shard.apply_changes(&mut peers, [Change::Insert(edge)]).await?;
///     let created = shard.created_count();
///     shard.commit();
///
///     let mut outbox = Outbox::default();
///     shard.report(&mut outbox);
///     peers.exchange(outbox).await?.sum::<Checksums>().verify()?;
///     Ok(created)
/// })?;
/// assert_eq!(created.iter().sum::<usize>(), 3);
/// # Ok::<(), tidewater_protocol::error::EpochError>(())
/// ```
pub struct Shard {
    pub(super) lanes: Lanes,
    pub(super) store: Store,
    pub(super) ledgers: Vec<Ledger>,
    pub(super) directory: Directory,
    pub(super) memory: MemoryGuard,
    changes: Vec<Changes>,
    /// Whether those have been worked out since the last wave.
    is_concluded: bool,
    journal: Journal,
    links: Post<Link>,
    mails: Option<Mails>,
    /// The numbers of this superstep's conditional marks that have taken effect here.
    met_conditions: Vec<u32>,
    settled: Option<Settled>,
}

impl Shard {
    /// A share of the empty graph.
    pub fn empty(peers: &Peers) -> Self {
        let window = peers.epoch().settings.window.map(Window::new);
        Self::new(peers, Store::new(peers.rank(), peers.lanes().count(), window))
    }

    /// Counts a store that has been loaded or kept, with its mirrors' lists. No home knows of its vertices until
    /// [`Shard::build_directory`].
    pub fn new(peers: &Peers, mut store: Store) -> Self {
        let lanes = peers.lanes().clone();
        assert_eq!(store.rank(), peers.rank(), "a worker has a store of its own");
        store.lanes_mut().iter_mut().for_each(|lane| lane.settle(0));
        let mut shard = Self {
            ledgers: Vec::new(),
            directory: Directory::new(peers.epoch(), peers.rank(), &lanes),
            memory: peers.memory().clone(),
            changes: (0..lanes.count()).map(|_| Changes::default()).collect(),
            is_concluded: true,
            journal: Journal::default(),
            links: Post::new(&lanes),
            mails: None,
            met_conditions: Vec::new(),
            settled: None,
            store,
            lanes,
        };
        shard.recount();
        shard
    }

    /// Makes the ledgers and the flags anew, from a store that has been committed.
    fn recount(&mut self) {
        self.ledgers.clear();
        self.ledgers = self.lanes.map(0..self.lanes.count(), |lane, _| count(&self.store, lane));
        self.lanes.each(self.store.lanes_mut(), |_, lane| {
            for slot in Vec::from_iter(lane.slots()) {
                lane.set_flags(slot, EXISTED | MOVING | REFILLED, if lane.exists(slot) { EXISTED } else { 0 });
            }
        });
    }

    /// Tells every vertex's home where it is.
    pub async fn build_directory(&mut self, peers: &mut Peers) -> Result<(), EpochError> {
        let owned = self.counts().owned_slots as usize;
        self.memory.ensure_room_for_step(owned)?;
        self.directory.reserve(owned);
        let (homes, mut outbox) = (self.directory.homes(), Outbox::default());
        let places = self.lanes.map(self.store.lanes(), |_, lane| {
            let mut buffers = SendBuffers::default();
            let vertices = lane.owned().map(|slot| lane.head(slot).check().vertex_ref());
            vertices.for_each(|vertex| buffers.write(homes.of(vertex.id), &vertex));
            buffers
        });
        outbox.post_all(Channel::Places, places);
        self.absorb_entries(&peers.exchange(outbox).await?)
    }

    /// Takes in, as a home, the places that have been sent for its directory.
    pub fn absorb_entries(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        self.directory.absorb(Channel::Places, inbox)
    }

    /// The vertices and their mirrors.
    #[inline]
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// The same, for what belongs to others: the programs' flags, bits and counts, and the store's own upkeep.
    #[inline]
    pub fn store_mut(&mut self) -> &mut Store {
        &mut self.store
    }

    /// The store of a committed shard, for the next epoch.
    pub fn into_store(self) -> Store {
        self.store
    }

    /// What has happened to each lane since the last [`Shard::commit`]. It must have been [concluded](Shard::conclude).
    #[inline]
    pub fn changes(&self) -> &[Changes] {
        assert!(self.is_concluded, "changes are read after the last wave has been concluded");
        &self.changes
    }

    /// [`Shard::store_mut`] and [`Shard::changes`] together.
    pub fn parts_mut(&mut self) -> (&mut Store, &[Changes]) {
        self.conclude();
        (&mut self.store, &self.changes)
    }

    /// Whether every vertex counts as created.
    pub fn is_everything(&self) -> bool {
        self.changes[0].is_everything
    }

    /// How many do.
    pub fn created_count(&self) -> usize {
        self.changes().iter().map(|changes| changes.created.len()).sum()
    }

    /// Its size and checksums. Vertices that have come or gone count once that has been concluded.
    pub fn counts(&self) -> Counts {
        self.ledgers.iter().fold(Counts::default(), |sum, ledger| sum + ledger.counts).checked()
    }

    /// How many marks it has. One with a long note counts twice.
    pub fn marks(&self) -> u64 {
        self.ledgers.iter().map(|ledger| ledger.marks + ledger.notes.long()).sum()
    }

    /// The same for each token, by its hash.
    pub fn marks_by_token(&self) -> Vec<(u64, u64)> {
        let mut sums = BTreeMap::new();
        let counts = self.ledgers.iter().flat_map(|ledger| ledger.notes.by_token());
        counts.for_each(|(token, count)| *sums.entry(token).or_default() += count);
        sums.into_iter().collect()
    }

    /// What has changed since the last checkpoint barrier.
    pub fn journal(&mut self) -> &mut Journal {
        &mut self.journal
    }

    /// Has new vertices go where these hints say. Every worker calls this.
    pub fn begin_placed_import(&mut self, hints: Hints) {
        // A worker comes to own about as many vertices as it is the home of.
        self.directory.reserve(hints.vertices());
        let each = hints.vertices() / self.lanes.count();
        self.lanes.each(self.store.lanes_mut(), |_, lane| lane.reserve(each));
        self.directory.follow(Some(hints));
    }

    /// Ends that, if it was begun, and concludes the changes. Every worker calls this after a superstep's last wave.
    pub fn end_placed_import(&mut self) -> Result<(), EpochError> {
        self.directory.follow(None);
        self.conclude();
        Ok(())
    }

    /// The owner of a vertex whose home is this worker, if it exists.
    pub fn owner_of(&self, id: VertexId) -> Option<Rank> {
        self.directory.find(id).map(|place| place.owner())
    }

    /// This shard's size and cut, with what the placement policy has to add.
    pub fn load(&self, signal: Signal) -> LoadReport {
        crate::directory::load_report(&self.counts(), self.store.used_count(), signal)
    }

    /// Adds this shard's share of the [`Checksums`].
    pub fn report(&self, outbox: &mut Outbox) {
        outbox.add(Checksums::of(&self.counts(), &self.directory));
    }

    /// Tells the leader which conditional marks have taken effect since the last call.
    pub fn report_conditions(&mut self, leader: Rank, outbox: &mut Outbox) {
        post_conditions(std::mem::take(&mut self.met_conditions), leader, outbox);
    }

    /// Takes in every worker's load, which decides where the next superstep's new vertices may go.
    pub fn note_loads(&mut self, workers: &[WorkerReport]) {
        self.directory.allot_vacancies(workers);
    }

    /// Goes by the term that `peers` have just begun, and sends the directory's entries that have another home in it.
    pub fn send_buckets(&mut self, peers: &Peers, outbox: &mut Outbox) {
        self.directory.send_buckets(peers.epoch(), outbox);
        if peers.is_leader() {
            outbox.add(Now(self.store.now().into()));
        }
    }

    /// Takes in what [`Shard::send_buckets`] sent.
    pub fn take_over(&mut self, inbox: &Inbox) -> Result<(), EpochError> {
        // This sets the clock of a worker that has just joined.
        self.store.set_now(inbox.sum::<Now>().0 as Time);
        self.absorb_entries(inbox)
    }

    /// Runs a phase in which each lane edits itself, with an item of its own. The journal and the mirrors' lists are up
    /// to date afterwards.
    pub(super) fn edit<I: Send, O: Send, E: Send>(
        &mut self,
        items: impl IntoIterator<Item = I>,
        job: impl Fn(Editor<'_>, I) -> Result<O, E> + Sync,
    ) -> Result<Vec<O>, E> {
        let Self { lanes, store, ledgers, changes, links, journal, .. } = self;
        let ranks = self.directory.homes().count();
        for ledger in &mut *ledgers {
            ledger.entries = journal.length().map(|_| ledger.entries.take().unwrap_or_default());
        }
        let editors = izip!(store.lanes_mut(), &mut *ledgers, changes, links.senders())
            .map(|(lane, ledger, changes, links)| Editor { lane, ledger, changes, links, ranks });
        let outputs = lanes.map(editors.zip(items), |_, (editor, item)| job(editor, item));
        // No lane's entries depend on another's from the same phase.
        for entries in
            ledgers.iter_mut().filter_map(|ledger| ledger.entries.as_mut().filter(|it| !it.bytes().is_empty()))
        {
            journal.extend(entries.bytes());
            entries.clear();
        }
        self.relink();
        outputs.into_iter().collect()
    }

    /// The same for a job that needs no item and cannot fail.
    pub(super) fn edit_all<O: Send>(&mut self, job: impl Fn(Editor<'_>) -> O + Sync) -> Vec<O> {
        let Ok(outputs) = self.edit(0..self.lanes.count(), |editor, _| Ok::<_, Infallible>(job(editor)));
        outputs
    }

    fn relink(&mut self) {
        let Self { lanes, store, ledgers, links, .. } = self;
        if links.is_empty() {
            return;
        }
        lanes.each(store.lanes_mut().iter_mut().zip(ledgers), |number, (lane, ledger)| {
            for [far, near, now] in in_stages(&Vec::from_iter(links.to(number).copied())) {
                far.inspect(|link| lane.fetch_head(link.mirror));
                near.inspect(|link| lane.fetch_ties(link.mirror));
                match now {
                    Some(&Link { mirror, owned, is_tied: true }) => lane.add_tied(mirror, owned),
                    Some(&Link { mirror, owned, is_tied: false }) => {
                        ensure_parity(lane.remove_tied(mirror, owned));
                        ledger.maybe_unused.extend(lane.tied(mirror).is_empty().then_some(mirror));
                    }
                    None => {}
                }
            }
        });
        recycle(links, lanes);
    }
}

/// The ledger of one lane as it is.
fn count(store: &Store, number: usize) -> Ledger {
    let (lane, mut ledger) = (&store.lanes()[number], Ledger::new(store));
    for [far, near, now] in in_stages(&Vec::from_iter(lane.owned())) {
        far.inspect(|&&slot| lane.fetch_ties(slot));
        near.inspect(|&&slot| super::moves::fetch_neighbours(store, slot));
        let Some(&slot) = now else { continue };
        lane.check(slot);
        ledger.count_slot(Sign::ADD, lane, slot);
        ledger.counts.count_vertices(Sign::ADD, lane.exists(slot).into());
        for tie in lane.ties(slot).iter() {
            let (id, other) = (lane.head(slot).id(), store.head(tie.other));
            ledger.counts.count_edges(Sign::ADD, id, other.id(), lane.edge_pair(slot, tie), !other.is_owned());
        }
    }
    ledger.maybe_unused.extend(lane.slots().filter(|&it| !lane.head(it).is_owned() && lane.tied(it).is_empty()));
    ledger
}
