//! One superstep, held still for reads that take a while or need the edges.
//!
//! Every worker pins the same superstep because the leader's plan says so. A pin costs only what changes while
//! it is held, and it lapses unless its reader keeps renewing it. Updates matter more than readers, so it is also
//! evicted when memory is short.

mod graph;
mod questions;
mod scanner;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_host::Runtime;
use tidewater_lanes::{Excerpt, Slot, Snapshot, Vertices};
use tidewater_model::{Position, Rank};
use tidewater_protocol::memory::SHORT_PERCENT;
use tidewater_protocol::results::{Cursor, Digests, PIN_LEASE, Page, PinId, PinnedQuery, Selection, VertexResult};

pub use self::graph::Fetched;
use self::graph::{LastExcerpt, PinnedGraph};
use self::questions::{Questioned, request_for};
pub use self::scanner::Scanner;
use super::digest::share_of_digests;
use super::versions::Published;
use crate::limits::publish_pins::{FULL_AGE_MAX, GROWTH_BYTES_MIN, LEASE_CHECK_INTERVAL};

/// Gives the users of a handset whose home this worker is, in ascending order.
pub type HandsetUsers = Box<dyn Fn(u64) -> Vec<tidewater_model::VertexId> + Send + Sync>;

/// Enough for the budgets of several gateways. What pins cost is bounded by eviction, not by this.
pub const PINS_MAX: usize = 256;

/// One worker's part of a pinned superstep.
pub struct Pinned {
    published: Arc<Published>,
    rank: Rank,
    graph: Snapshot,
    last_excerpt: LastExcerpt,
    handset_users: Option<HandsetUsers>,
    replaced: Option<Digests>,
}

/// A worker's memory at the end of a superstep.
#[derive(Clone, Copy)]
struct Footprint {
    at: Duration,
    cutoff: Position,
    resident_bytes: u64,
}

impl Footprint {
    /// Whether a pin that was made at this footprint must be evicted at a later one. While the graph stays as it was,
    /// the pin shares all its pages, and nothing would be gained.
    fn must_be_evicted(self, now: Self, limit_bytes: u64, is_full: bool) -> bool {
        let ceiling = (limit_bytes / 100 * SHORT_PERCENT).max(self.resident_bytes + GROWTH_BYTES_MIN);
        now.cutoff > self.cutoff && (now.resident_bytes > ceiling || (is_full && now.at > self.at + FULL_AGE_MAX))
    }
}

struct Held {
    pinned: Arc<Pinned>,
    made: Footprint,
    lapses_at: Duration,
}

/// A worker's pins. They outlive epochs.
pub struct Pins {
    runtime: Arc<dyn Runtime>,
    memory_limit: Option<u64>,
    held: Mutex<BTreeMap<PinId, Held>>,
}

impl Pins {
    /// No pins yet. The limit decides when pins are evicted.
    pub fn new(runtime: &Arc<dyn Runtime>, memory_limit: Option<u64>) -> Self {
        Self { runtime: Arc::clone(runtime), memory_limit, held: Mutex::default() }
    }

    /// Lets go of the pins that memory is too short for, and pins this superstep under each of `ids`. `hold` is
    /// called only if there are any.
    pub fn update(
        &self,
        ids: &[PinId],
        published: &Arc<Published>,
        rank: Rank,
        hold: impl FnOnce() -> (Snapshot, Option<HandsetUsers>),
        replaced: Option<Digests>,
    ) {
        let summary = &published.summary;
        let resident_bytes = summary.workers[published.table.layout().epoch.position(rank)].resident_bytes();
        let now = Footprint { at: self.runtime.now(), cutoff: summary.stamp.cutoff, resident_bytes };
        if let Some(limit) = self.memory_limit {
            let pins = self.release_where(|_, held| held.made.must_be_evicted(now, limit, summary.is_memory_full));
            if pins > 0 {
                tracing::info!(pins, "memory is short, so the reads of some pinned supersteps end");
            }
        }
        if !ids.is_empty() {
            let (graph, handset_users) = hold();
            let pinned = Arc::new(Pinned {
                published: Arc::clone(published),
                rank,
                graph,
                last_excerpt: LastExcerpt::default(),
                handset_users,
                replaced,
            });
            let held = || Held { pinned: Arc::clone(&pinned), made: now, lapses_at: now.at + PIN_LEASE };
            self.held.lock().extend(ids.iter().map(|&id| (id, held())));
        }
    }

    /// How many pins are held.
    pub fn count(&self) -> usize {
        self.held.lock().len()
    }

    /// Finds a pin, and keeps it for a while longer.
    pub fn renew(&self, id: PinId) -> Option<Arc<Pinned>> {
        let mut pins = self.held.lock();
        let held = pins.get_mut(&id)?;
        held.lapses_at = self.runtime.now() + PIN_LEASE;
        Some(Arc::clone(&held.pinned))
    }

    /// Drops a pin, if it is still held.
    pub fn release(&self, id: PinId) {
        self.release_where(|other, _| other == id);
    }

    /// Drops every pin.
    pub fn release_all(&self) {
        self.release_where(|_, _| true);
    }

    /// Releases the pins that have not been renewed, for ever.
    pub async fn expire_leases(self: Arc<Self>) {
        loop {
            self.runtime.sleep(LEASE_CHECK_INTERVAL).await;
            let now = self.runtime.now();
            self.release_where(|_, held| held.lapses_at < now);
        }
    }

    /// Returns how many. A pin may be the last holder of a great many pages, so it is freed in the background.
    fn release_where(&self, test: impl Fn(PinId, &Held) -> bool) -> usize {
        let released: Vec<_> = self.held.lock().extract_if(.., |&id, held| test(id, held)).collect();
        let count = released.len();
        if count > 0 {
            self.runtime.spawn_blocking(Box::new(move || drop(released)));
        }
        count
    }
}

impl Pinned {
    /// The results, with their layout.
    pub fn published(&self) -> &Published {
        &self.published
    }

    /// Gets what [`Pinned::answer`] needs of the graph. It may have to wait for the computing thread.
    pub fn fetch(&self, query: &PinnedQuery) -> impl Future<Output = Fetched> + use<> {
        self.last_excerpt.fetch(&self.graph, request_for(query, self.page_items_max()))
    }

    /// This may scan the whole partition, so it must not run on the network's thread.
    pub fn answer(&self, query: PinnedQuery, fetched: Fetched) -> Bytes {
        let table = &self.published.table;
        match query {
            PinnedQuery::Results { cursor: Cursor(first, _), reply } => {
                reply.with(Some(self.page(self.homed_from(first).map(|slot| (Cursor(slot, 0), table.result(slot))))))
            }
            PinnedQuery::HandsetUsers { handsets, reply } => {
                let users = |handset| self.handset_users.as_ref().map(|users_of| users_of(handset)).unwrap_or_default();
                reply.with(Some(handsets.into_iter().map(users).collect()))
            }
            PinnedQuery::Lookup { ids, reply } => reply.with(Some(ids.iter().map(|&id| table.get(id)).collect())),
            PinnedQuery::Select { selection, reply } => reply.with(Some(self.select(&selection).unwrap_or_default())),
            PinnedQuery::Ranking { program, reply } => reply.with(Some(table.ranking(program, usize::MAX))),
            PinnedQuery::RankedGroup { program, key, reply } => reply.with(Some(table.ranked_group(program, key))),
            PinnedQuery::Scan { .. } => unreachable!("a scan goes in turns, through a `Scanner`"),
            PinnedQuery::Digest { reply } => reply.with(Some(share_of_digests(table, self.rank))),
            PinnedQuery::ReplacedDigest { reply } => reply.with(Some(self.replaced)),
            query => self.answer_from_graph(query, fetched),
        }
    }

    fn answer_from_graph(&self, query: PinnedQuery, fetched: Fetched) -> Bytes {
        let (rank, page_items_max) = (self.rank, self.page_items_max());
        // A hub's contacts are read page by page too.
        let is_read_again = |excerpt: &Excerpt| match excerpt.request().vertices {
            Vertices::Listed(_) => excerpt.vertices().iter().any(|it| it.degrees.all as usize > page_items_max),
            _ => true,
        };
        let excerpt = self.last_excerpt.open(fetched, is_read_again).expect("what a question needs has been fetched");
        Questioned { graph: PinnedGraph(&excerpt), rank, page_items_max }.answer(query)
    }

    fn page_items_max(&self) -> usize {
        self.published.table.layout().epoch.settings.limits.page_items_max
    }

    fn page<T>(&self, items: impl Iterator<Item = (Cursor, T)>) -> Page<T> {
        page(items, self.page_items_max())
    }

    /// The table's slots, without the second copies.
    fn homed_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let (table, homes) = (&self.published.table, self.published.table.layout().epoch.homes());
        table.slots_from(first).filter(move |&slot| homes.of(table.index().id(slot)) == self.rank)
    }

    /// It reads only the two columns, and keeps only the best so far: a scan takes its time from the supersteps' cores.
    fn select(&self, selection: &Selection) -> Option<Vec<VertexResult>> {
        let table = &self.published.table;
        let order = table.column(selection.program, selection.order_by)?;
        let matching = match selection.matching {
            Some((column, value)) => Some((table.column(selection.program, column)?, value)),
            None => None,
        };
        let matches = |&slot: &Slot| matching.as_ref().is_none_or(|(column, value)| column(slot) == *value);
        let candidates =
            self.homed_from(0).filter(matches).map(|slot| (Reverse(order(slot)), table.index().id(slot), slot));
        Some(
            candidates
                .k_smallest(selection.limit.min(table.index().used_count()))
                .map(|(_, _, slot)| table.result(slot))
                .collect(),
        )
    }
}

fn page<T>(mut items: impl Iterator<Item = (Cursor, T)>, items_max: usize) -> Page<T> {
    let page = items.by_ref().take(items_max).map(|(_, item)| item).collect();
    (page, items.next().map(|(cursor, _)| cursor))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pin_is_evicted_only_if_memory_is_short_and_it_may_be_to_blame() {
        let at = |seconds, cutoff, mebibytes: u64| Footprint {
            at: Duration::from_secs(seconds),
            cutoff,
            resident_bytes: mebibytes << 20,
        };
        let is_evicted =
            |made: Footprint, now: Footprint| made.must_be_evicted(now, 1000 << 20, now.resident_bytes >= 800 << 20);
        assert!(!is_evicted(at(0, 1, 300), at(999, 2, 740)), "there is room");
        assert!(is_evicted(at(0, 1, 300), at(1, 2, 760)), "it goes before inserts are refused");
        assert!(!is_evicted(at(0, 1, 300), at(999, 1, 900)), "it shares all its pages");
        assert!(!is_evicted(at(0, 1, 900), at(5, 2, 905)), "a full cluster can be read");
        assert!(is_evicted(at(0, 1, 900), at(31, 2, 900)), "but not kept full");
    }
}
