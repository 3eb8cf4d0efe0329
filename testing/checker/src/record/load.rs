//! What the writers send: a changing call graph, built so that it can be judged without the cluster's log.
//!
//! A batch whose first answer was lost may be in the log earlier than its acknowledgement says, and nobody outside can
//! tell where. So batches that are under way together must commute. Every edge and flag is one of three kinds:
//!
//! - *owned*: one writer does anything to it;
//! - *shared*: all writers insert it at once, and only the window removes it;
//! - *relayed*: any writer does anything to it, but only while that writer holds the lock on them.
//!
//! The window cannot tell two orders apart, since whether a call counts depends only on its own time and on stream
//! time. A batch opens with a tally at its [`Clock`] time, which is therefore in the window when the batch is first
//! applied.
//!
//! [`Clock`]: super::clock::Clock

use fastrand::Rng;
use tidewater_model::{Change, Edge, Time, VertexId};

use crate::history::{BatchName, RECEIPT_BATCHES};

const CIRCLE: u64 = 24;
const RING: u64 = 6;
const RING_MEMBERS: u64 = 12 * RING;
const CONTACTS: u64 = 8;
/// The shortest window in which a tally lasts long enough to be seen.
pub const WINDOW_MIN: u32 = 8;
/// How often a subscriber changes circles, which keeps vertices migrating.
const ERA_SECONDS: u64 = 90;

/// The subscribers, and who calls whom.
#[derive(Clone, Copy)]
pub struct Load {
    /// Makes this run's subscribers differ from those of earlier runs on the same cluster.
    pub run: u64,
    pub subscribers: u64,
    pub writers: usize,
    pub window: Option<u32>,
    /// Whether a few small groups call mostly each other, and are often flagged. `suspicion` finds no ring among circles.
    pub has_rings: bool,
}

/// What a batch is allowed to do.
#[derive(Clone, Copy)]
pub struct BatchScope {
    pub name: BatchName,
    pub time: Time,
    pub has_relay_lock: bool,
}

enum Right {
    Anything,
    Insert,
    Nothing,
}

impl Load {
    /// A batch's changes: its writer's tally, its receipt, and `count` more.
    pub fn changes(&self, scope: BatchScope, count: usize, rng: &mut Rng) -> Vec<Change> {
        let BatchName { writer, index } = scope.name;
        // The tally's ends change with time, so vertices keep coming and going.
        let tally = |end: u64| self.id(1 << 62 | (writer as u64) << 40 | u64::from(scope.time) << 1 | end);
        let mut changes = vec![
            Change::Insert(Edge { src: tally(0), dst: tally(1), weight: 1, time: scope.time }),
            Change::Flag(self.receipt(scope.name)),
        ];
        let lapsed = index.checked_sub(RECEIPT_BATCHES);
        changes.extend(lapsed.map(|index| Change::Unflag(self.receipt(BatchName { writer, index }))));
        changes.extend(std::iter::repeat_with(|| self.draw(scope, rng)).flatten().take(count));
        changes
    }

    pub fn receipt(&self, name: BatchName) -> VertexId {
        self.id(1 << 63 | (name.writer as u64) << 40 | name.index as u64)
    }

    /// A subscriber, who may or may not be in the graph.
    pub fn anyone(&self, rng: &mut Rng) -> VertexId {
        self.id(rng.u64(..self.subscribers))
    }

    /// A change, unless the one drawn is not this batch's to make.
    fn draw(&self, scope: BatchScope, rng: &mut Rng) -> Option<Change> {
        if self.has_rings && rng.u8(..10) == 0 {
            return self.draw_in_ring(scope, rng);
        }
        let caller = rng.u64(..self.subscribers);
        let src = self.id(caller);
        if rng.u8(..100) == 0 {
            let change = match rng.u8(..12) {
                0 => Change::Flag(src),
                1..4 => Change::Clear(src),
                _ => Change::Unflag(src),
            };
            return matches!(self.right(scope, scramble(src)), Right::Anything).then_some(change);
        }
        let is_expiry = rng.u8(..100) < 35;
        let era = (u64::from(scope.time) + scramble(caller) % ERA_SECONDS) / ERA_SECONDS;
        let side = if is_expiry { rng.u64(..2) } else { era % 2 };
        let dst = self.id(self.contact(caller, side, rng.u64(..CONTACTS)));
        let key = scramble(scramble(src) ^ dst);
        let time = scope.time;
        let weight = if rng.u16(..5000) == 0 { u32::MAX - 1 } else { rng.u32(1..=3) };
        match self.right(scope, key) {
            Right::Anything if is_expiry => Some(Change::Expire { src, dst }),
            Right::Anything if rng.u8(..20) == 0 => {
                let late = rng.u32(..=2 * self.window.unwrap_or(0).min(1 << 20));
                Some(Change::Insert(Edge { src, dst, weight, time: time - late }))
            }
            Right::Anything | Right::Insert if !is_expiry => Some(Change::Insert(Edge { src, dst, weight, time })),
            _ => None,
        }
    }

    fn draw_in_ring(&self, scope: BatchScope, rng: &mut Rng) -> Option<Change> {
        let member = rng.u64(..RING_MEMBERS);
        let [src, dst] = [member, member / RING * RING + rng.u64(..RING)].map(|number| self.id(1 << 61 | number));
        let (mark, edge) = (scramble(src), scramble(scramble(src) ^ dst));
        let (key, change) = match rng.u8(..20) {
            0..3 => (mark, Change::Flag(src)),
            3 => (mark, Change::Clear(src)),
            4..8 => (edge, Change::Expire { src, dst }),
            _ => (edge, Change::Insert(Edge { src, dst, weight: rng.u32(1..=5), time: scope.time })),
        };
        matches!(self.right(scope, key), Right::Anything).then_some(change)
    }

    fn right(&self, scope: BatchScope, key: u64) -> Right {
        match key % 16 {
            0 => Right::Insert,
            1 | 2 if scope.has_relay_lock => Right::Anything,
            3.. if (key >> 8) as usize % self.writers == scope.name.writer => Right::Anything,
            _ => Right::Nothing,
        }
    }

    /// The first contact is a hub or a busy number, the second anyone at all, and the rest are in the caller's circle,
    /// where they may be the caller. A fifth of the subscribers have two circles, one for each `side`.
    fn contact(&self, caller: u64, side: u64, which: u64) -> u64 {
        let draw = scramble(caller * CONTACTS + which);
        let among = |one_in: u64| (draw >> 8) % (self.subscribers / one_in + 1);
        match which {
            0 if draw.is_multiple_of(2) => among(4000),
            0 => among(200),
            1 => among(1),
            _ => {
                let near = if side == 1 && caller.is_multiple_of(5) { scramble(caller) } else { caller };
                near % self.subscribers / CIRCLE * CIRCLE + draw % CIRCLE
            }
        }
    }

    fn id(&self, number: u64) -> VertexId {
        match number {
            300 => 0,
            400 => u64::MAX,
            _ => scramble(number ^ self.run),
        }
    }
}

/// A bijection that mixes well: MurmurHash3's finaliser.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ x >> 33).wrapping_mul(0xFF51_AFD7_ED55_8CCD);
    x = (x ^ x >> 33).wrapping_mul(0xC4CE_B9FE_1A85_EC53);
    x ^ x >> 33
}
