//! One superstep, held still for reads that take a while or need the edges.
//!
//! Every worker pins the same superstep because the leader's plan says so. A pin costs only the pages that change while
//! it is held, and it lapses unless its reader keeps renewing it. Updates matter more than readers, so it is also
//! evicted when memory is short.

mod scanner;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use itertools::Itertools;
use parking_lot::Mutex;
use tidewater_graph::{Neighbour, Partition, SealedGraph, Slot};
use tidewater_host::Runtime;
use tidewater_model::{Edge, Position, Time, VertexId};
use tidewater_protocol::memory::SHORT_PERCENT;
use tidewater_protocol::results::{
    Contact, Contacts, Cursor, Digests, PIN_LEASE, Page, PinId, PinnedQuery, Selection, VertexResult,
};

pub use self::scanner::Scanner;
use super::digest::share_of_digests;
use super::versions::Published;
use crate::limits::publish_pins::{FULL_AGE_MAX, GROWTH_BYTES_MIN, LEASE_CHECK_INTERVAL, WHOLE_ACTIVITIES_MAX};
use crate::rounds::HandsetUsers;

/// Enough for the budgets of several gateways. What pins cost is bounded by eviction, not by this.
pub const PINS_MAX: usize = 256;

/// One worker's part of a pinned superstep.
pub struct Pinned {
    published: Arc<Published>,
    graph: SealedGraph,
    handset_users: HandsetUsers,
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

    /// Lets go of the pins that memory is too short for, and pins this superstep under each of `ids`.
    pub fn update(
        &self,
        ids: &[PinId],
        published: &Arc<Published>,
        graph: &Partition,
        handset_users: Option<&HandsetUsers>,
        replaced: Option<Digests>,
    ) {
        let summary = &published.summary;
        let resident_bytes = summary.workers[published.table.layout().epoch.position(graph.rank())].needed_bytes();
        let now = Footprint { at: self.runtime.now(), cutoff: summary.stamp.cutoff, resident_bytes };
        if let Some(limit) = self.memory_limit {
            let pins = self.release_where(|_, held| held.made.must_be_evicted(now, limit, summary.is_memory_full));
            if pins > 0 {
                tracing::info!(pins, "memory is short, so the reads of some pinned supersteps end");
            }
        }
        if !ids.is_empty() {
            let pinned = Arc::new(Pinned {
                published: Arc::clone(published),
                graph: graph.sealed_view(),
                handset_users: handset_users.cloned().unwrap_or_default(),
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

    /// This may scan the whole partition, so it must not run on the network's thread.
    pub fn answer(&self, query: PinnedQuery) -> Bytes {
        let (table, graph) = (&self.published.table, &self.graph);
        match query {
            PinnedQuery::Results { cursor: Cursor(first, _), reply } => {
                reply.with(Some(self.page(self.homed_from(first).map(|slot| (Cursor(slot, 0), table.result(slot))))))
            }
            PinnedQuery::Edges { cursor, reply } => {
                let page = self.page(self.edges_from(cursor));
                ensure_whole(graph.is_stretch_whole(cursor.0..page.1.map_or(Slot::MAX, |next| next.0)));
                reply.with(Some(page))
            }
            PinnedQuery::Owners { cursor: Cursor(first, _), reply } => {
                let owned = graph.index().slots_from(first).filter(|&slot| graph.exists(slot));
                reply.with(Some(self.page(owned.map(|slot| (Cursor(slot, 0), (graph.id(slot), graph.rank()))))))
            }
            PinnedQuery::Marked { is_cleared, cursor: Cursor(first, _), reply } => {
                let has_mark = |slot| if is_cleared { graph.is_cleared(slot) } else { graph.is_flagged(slot) };
                let marked = graph.index().slots_from(first).filter(|&slot| graph.owns(slot) && has_mark(slot));
                let page = self.page(marked.map(|slot| (Cursor(slot, 0), graph.id(slot))));
                ensure_whole(page.1.is_some() || graph.are_marks_whole());
                reply.with(Some(page))
            }
            PinnedQuery::Activities { cursor: Cursor(first, _), reply } => {
                let row = |slot| (Cursor(slot, 0), (graph.id(slot), graph.activity(slot).totals()));
                reply.with(Some(self.page(self.callers_from(first).map(row))))
            }
            PinnedQuery::PackedActivities { cursor: Cursor(first, _), reply } => {
                let row = |slot| (Cursor(slot, 0), (graph.id(slot), graph.activity_bytes(slot).to_vec()));
                let items_max = self.page_items_max().min(WHOLE_ACTIVITIES_MAX);
                reply.with(Some(page(self.callers_from(first).map(row), items_max)))
            }
            PinnedQuery::WholeActivities { ids, reply } => {
                let bytes = |&id| Some(graph.activity_bytes(graph.index().slot(id)?).to_vec());
                reply.with(Some(ids.iter().take(WHOLE_ACTIVITIES_MAX).map(bytes).collect()))
            }
            PinnedQuery::HandsetUsers { handsets, reply } => {
                reply.with(Some(handsets.into_iter().map(|handset| self.handset_users.ids(handset)).collect()))
            }
            PinnedQuery::Lookup { ids, reply } => reply.with(Some(ids.iter().map(|&id| table.get(id)).collect())),
            PinnedQuery::Select { selection, reply } => reply.with(Some(self.select(&selection).unwrap_or_default())),
            PinnedQuery::Ranking { program, reply } => reply.with(Some(table.ranking(program, usize::MAX))),
            PinnedQuery::RankedGroup { program, key, reply } => reply.with(Some(table.ranked_group(program, key))),
            PinnedQuery::Contacts { ids, from, limit, reply } => {
                let (mut work, work_max) = (0, self.page_items_max());
                let page = ids.iter().map(|&id| self.contacts(id, from, limit)).take_while_inclusive(|contacts| {
                    work += 1 + contacts.as_ref().filter(|_| limit > 0).map_or(0, |contacts| contacts.degree);
                    work < work_max
                });
                let page = Vec::from_iter(page);
                // Degrees alone are asked of very many vertices, whose edges need not be read for that.
                self.check(if limit > 0 { &ids[..page.len()] } else { &[] });
                reply.with(Some(page))
            }
            PinnedQuery::LastCalls { callers, callee, reply } => {
                let times = callers.iter().map(|&caller| self.last_call(caller, callee)).collect();
                self.check(&callers);
                reply.with(Some(times))
            }
            PinnedQuery::Cleared { mut ids, reply } => {
                ids.retain(|&id| graph.index().slot(id).is_some_and(|slot| graph.owns(slot) && graph.is_cleared(slot)));
                reply.with(Some(ids))
            }
            PinnedQuery::Marks { ids, reply } => {
                let marks = ids.into_iter().filter_map(|id| {
                    let slot = graph.index().slot(id).filter(|&slot| graph.owns(slot))?;
                    Some((id, graph.mark(slot)?, graph.mark_note(slot)))
                });
                reply.with(Some(marks.collect()))
            }
            PinnedQuery::Scan { .. } => unreachable!("a scan goes in turns, through a `Scanner`"),
            PinnedQuery::Digest { reply } => reply.with(Some(share_of_digests(table, graph.rank()))),
            PinnedQuery::ReplacedDigest { reply } => reply.with(Some(self.replaced)),
        }
    }

    /// Checks the edges of vertices that have just been read.
    fn check(&self, ids: &[VertexId]) {
        ensure_whole(self.graph.are_whole(ids.iter().filter_map(|&id| self.graph.index().slot(id))));
    }

    fn page_items_max(&self) -> usize {
        self.published.table.layout().epoch.settings.limits.page_items_max
    }

    fn page<T>(&self, items: impl Iterator<Item = (Cursor, T)>) -> Page<T> {
        page(items, self.page_items_max())
    }

    /// The owned slots that have an activity, which can outlast their edges.
    fn callers_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let slots = self.graph.index().slots_from(first);
        slots.filter(|&slot| !self.graph.activity(slot).is_empty() && self.graph.owns(slot))
    }

    /// The table's slots, without the second copies.
    fn homed_from(&self, first: Slot) -> impl Iterator<Item = Slot> {
        let (table, homes) = (&self.published.table, self.published.table.layout().epoch.homes());
        table.slots_from(first).filter(move |&slot| homes.of(table.index().id(slot)) == self.graph.rank())
    }

    fn edges_from(&self, Cursor(first, skipped): Cursor) -> impl Iterator<Item = (Cursor, Edge)> {
        self.graph.index().slots_from(first).flat_map(move |slot| {
            let pairs = self.graph.edge_pairs(slot).enumerate().skip(if slot == first { skipped } else { 0 });
            pairs.filter_map(move |(number, neighbour)| Some((Cursor(slot, number), self.graph.edge(slot, neighbour)?)))
        })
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

    fn contacts(&self, id: VertexId, from: VertexId, limit: usize) -> Option<Contacts> {
        let slot = self.graph.index().slot(id).filter(|&slot| self.graph.exists(slot))?;
        let contact = |(id, other)| {
            let edges = self.graph.edge_pair(slot, other);
            Contact {
                id,
                calls: edges.weights(),
                common: self.graph.common(slot, other),
                last_called: self.graph.edge(slot, Neighbour { other, edges }).map(|it| it.time),
            }
        };
        let mut contacts = Vec::new();
        if limit > 0 {
            let neighbours = self.graph.neighbours(slot).map(|(other, _)| (self.graph.id(other), other));
            contacts.extend(neighbours.filter(|&(id, _)| id >= from).k_smallest(limit).map(contact));
        }
        Some(Contacts { degree: self.graph.degree(slot), in_degree: self.graph.in_degree(slot), contacts })
    }

    fn last_call(&self, caller: VertexId, callee: VertexId) -> Option<Time> {
        let (slot, other) = (self.graph.index().slot(caller)?, self.graph.index().slot(callee)?);
        Some(self.graph.edge(slot, Neighbour { other, edges: self.graph.edge_pair(slot, other) })?.time)
    }
}

fn page<T>(mut items: impl Iterator<Item = (Cursor, T)>, items_max: usize) -> Page<T> {
    let page = items.by_ref().take(items_max).map(|(_, item)| item).collect();
    (page, items.next().map(|(cursor, _)| cursor))
}

/// It ends the process, as a broken seal of a result does.
fn ensure_whole(is_whole: bool) {
    assert!(is_whole, "the graph has changed in memory since it was written; this machine may be faulty");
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
