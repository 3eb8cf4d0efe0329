//! Counting the other users of each vertex's handsets, for a program that reads them.
//!
//! A handset has a home, as a vertex has, and the home lists its users. Owners report the *uses* that have changed, beside
//! a round's values: after round 0 those that began, ended or changed their flag, and before the last round those that
//! became or ceased to be suspects. The homes then tell the owners which counts have changed, in an exchange that is made
//! only if some use was reported.
//!
//! All of this is derived from the activities. It is in no checkpoint, and a full run starts from nothing.

mod filtered_table;
mod pair_table;
#[cfg(test)]
mod tests;

use bytemuck::{Pod, Zeroable};
use itertools::{EitherOrBoth, Itertools};
use tidewater_exchange::{Aggregate, Channel, Outbox, SendBuffers};
use tidewater_graph::{CannotUndo, UndoLog, UndoStep};
use tidewater_model::{Rank, VertexId};
use tidewater_programs::{HANDSET_USERS_MAX, UserCounts};
use tidewater_protocol::epoch::Homes;

use self::filtered_table::FilteredTable;
use self::pair_table::PairTable;

/// How many uses that may need an answer were reported in one exchange.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct ReportedUses(pub u64);

impl Aggregate for ReportedUses {
    const TAG: [u8; 4] = *b"imei";
}

/// What a handset's home knows of one user: its owner, and above that whether it is flagged and is a suspect.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
struct User(u16);

impl User {
    const FLAGGED: u16 = 1 << 14;
    const SUSPECT: u16 = 1 << 15;

    fn new(owner: Rank, is_flagged: bool, is_suspect: bool) -> Self {
        assert!(owner < Self::FLAGGED.into(), "there are fewer workers than buckets");
        Self(owner as u16 + Self::FLAGGED * u16::from(is_flagged) + Self::SUSPECT * u16::from(is_suspect))
    }

    fn owner(self) -> Rank {
        (self.0 % Self::FLAGGED).into()
    }

    fn counts(self) -> UserCounts {
        UserCounts::one(self.0 & Self::FLAGGED != 0, self.0 & Self::SUSPECT != 0)
    }
}

/// A vertex's use of a handset as it is now, on its way to the handset's home.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Use {
    pub handset: u64,
    id: VertexId,
    user: User,
    has_ended: u8,
}

impl Use {
    /// `standing` is whether the user is flagged and whether it is a suspect, or `None` if the use has ended.
    pub(crate) fn new(handset: u64, id: VertexId, owner: Rank, standing: Option<(bool, bool)>) -> Self {
        let (is_flagged, is_suspect) = standing.unwrap_or_default();
        Self { handset, id, user: User::new(owner, is_flagged, is_suspect), has_ended: standing.is_none().into() }
    }
}

/// What a vertex now sees of one handset's other users, on its way to the vertex's owner.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Notice {
    pub id: VertexId,
    handset: u64,
    others: UserCounts,
}

/// The users of the handsets whose home is one worker. A clone shares whatever has not changed since.
#[derive(Clone, Default)]
pub struct HandsetUsers(Vec<PairTable<User>>);

impl HandsetUsers {
    /// A handset's users, ascending. A junk handset has none.
    pub fn ids(&self, handset: u64) -> Vec<VertexId> {
        self.0.iter().flat_map(|table| users_of(table, handset)).map(|(id, _)| id).collect()
    }
}

/// Those of several lanes, which have no handset in common.
impl FromIterator<Self> for HandsetUsers {
    fn from_iter<Lanes: IntoIterator<Item = Self>>(lanes: Lanes) -> Self {
        Self(lanes.into_iter().flat_map(|lane| lane.0).collect())
    }
}

fn users_of(table: &PairTable<User>, handset: u64) -> Vec<(VertexId, User)> {
    unless_junk(table.with_first(handset).take(HANDSET_USERS_MAX + 1).collect())
}

fn unless_junk(users: Vec<(VertexId, User)>) -> Vec<(VertexId, User)> {
    if users.len() > HANDSET_USERS_MAX { Vec::new() } else { users }
}

/// One worker's side of counting, for one program.
pub(crate) struct Handsets {
    /// The program's position in the settings.
    number: u8,
    homes: Homes,
    users: PairTable<User>,
    /// By owned vertex and handset, for the handsets that are shared.
    others: FilteredTable<UserCounts>,
    undo: UndoLog<UndoRecord>,
}

/// An entry as it was before a write.
enum UndoRecord {
    Use(Use),
    Notice(Notice),
}

impl Handsets {
    pub(crate) fn new(number: u8, homes: Homes) -> Self {
        Self { number, homes, users: PairTable::default(), others: FilteredTable::default(), undo: UndoLog::default() }
    }

    pub(crate) fn users(&self) -> HandsetUsers {
        HandsetUsers(vec![self.users.clone()])
    }

    /// What an owned vertex sees of each handset that it shares.
    #[inline]
    pub(crate) fn others(&self, id: VertexId) -> impl Iterator<Item = UserCounts> {
        self.others_if(true, id)
    }

    /// The same without a lookup, for a caller that may know that there are none.
    #[inline(always)]
    pub(crate) fn others_if(&self, may_share: bool, id: VertexId) -> impl Iterator<Item = UserCounts> {
        if may_share { self.others.entries(id) } else { &[] }.iter().map(|entry| entry.get().data)
    }

    /// Takes in some uses, among which are all that were reported of their handsets, and tells the owners of the users
    /// whose counts that changes.
    pub(crate) fn answer_all(&mut self, mut uses: Vec<Use>) -> SendBuffers {
        // A stable sort leaves the last report of each use last.
        uses.sort_by_key(|it| it.handset);
        let mut notices = SendBuffers::default();
        for uses in uses.chunk_by(|one, next| { one.handset } == { next.handset }) {
            let handset = uses[0].handset;
            let before = Vec::from_iter(self.users.with_first(handset).take(HANDSET_USERS_MAX + 1));
            uses.iter().for_each(|&it| self.store_use(it));
            // Most handsets have one user, who has nothing to be told.
            if uses.iter().map(|it| it.id).chain(before.iter().map(|it| it.0)).all_equal() {
                continue;
            }
            let before = with_others(unless_junk(before));
            let after = with_others(users_of(&self.users, handset));
            for change in before.merge_join_by(after, |old, new| old.0.cmp(&new.0)) {
                let (id, owner, others) = match change {
                    EitherOrBoth::Both(old, new) if old != new => new,
                    EitherOrBoth::Left((id, owner, old)) if old.sims > 0 => (id, owner, UserCounts::default()),
                    EitherOrBoth::Right(new) if new.2.sims > 0 => new,
                    _ => continue,
                };
                notices.write_plain(owner, &Notice { id, handset, others });
            }
        }
        notices
    }

    /// Gives up a departing vertex's counts, and addresses them to its new owner.
    pub(crate) fn send_others(&mut self, id: VertexId, owner: Rank, notices: &mut SendBuffers) {
        for (handset, others) in Vec::from_iter(self.others.with_first(id)) {
            notices.write_plain(owner, &Notice { id, handset, others });
            self.store_notice(Notice { id, handset, others: UserCounts::default() });
        }
    }

    /// Goes by a new term's homes from now on, and gives up the handsets that have another home.
    pub(crate) fn send_buckets(&mut self, homes: &Homes, rank: Rank, outbox: &mut Outbox) {
        self.homes = homes.clone();
        let mut buffers = SendBuffers::default();
        let leaving = Vec::from_iter(self.users.iter().filter(|&((handset, _), _)| homes.of(handset) != rank));
        for ((handset, id), user) in leaving {
            buffers.write_plain(homes.of(handset), &Use { handset, id, user, has_ended: 0 });
            self.store_use(Use { handset, id, user, has_ended: 1 });
        }
        outbox.post(Channel::HandsetUses(self.number), buffers);
    }

    /// Forgets the users that some workers owned, and tells nobody.
    pub(crate) fn forget_users(&mut self, is_lost: impl Fn(Rank) -> bool) {
        for ((handset, id), user) in Vec::from_iter(self.users.iter().filter(|(_, user)| is_lost(user.owner()))) {
            self.store_use(Use { handset, id, user, has_ended: 1 });
        }
    }

    pub(crate) fn undo_step(&mut self, step: UndoStep) -> Result<(), CannotUndo> {
        self.undo = std::mem::take(&mut self.undo).step(step, |record| match record {
            UndoRecord::Use(old) => self.store_use(old),
            UndoRecord::Notice(old) => _ = self.store_notice(old),
        })?;
        Ok(())
    }

    pub(crate) fn store_use(&mut self, Use { handset, id, user, has_ended }: Use) {
        let old = self.users.replace((handset, id), (has_ended == 0).then_some(user));
        let old = Use { handset, id, user: old.unwrap_or(user), has_ended: old.is_none().into() };
        self.undo.record(|| UndoRecord::Use(old));
    }

    /// Returns whether the counts are new.
    pub(crate) fn store_notice(&mut self, Notice { id, handset, others }: Notice) -> bool {
        let others = (others.sims > 0).then_some(others);
        let old = self.others.replace((id, handset), others);
        self.undo.record(|| UndoRecord::Notice(Notice { id, handset, others: old.unwrap_or_default() }));
        old != others
    }
}

/// Each of a handset's users, with its owner and what it sees of the others.
fn with_others(users: Vec<(VertexId, User)>) -> impl Iterator<Item = (VertexId, Rank, UserCounts)> {
    let all: UserCounts = users.iter().map(|(_, user)| user.counts()).sum();
    users.into_iter().map(move |(id, user)| (id, user.owner(), all.seen_by(user.counts())))
}
