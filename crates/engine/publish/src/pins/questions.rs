//! The questions about a pinned superstep that its graph answers.

use bytes::Bytes;
use itertools::Itertools;
use tidewater_lanes::{Request, Slot, Vertices, Wanted};
use tidewater_model::{Edge, Forget, Mark, Rank, VertexId};
use tidewater_protocol::results::{Contact, Contacts, Cursor, NotedMark, Page, PinnedQuery};

use super::graph::{PinnedGraph, Vertex};
use super::page;
use crate::limits::publish_pins::{EXCERPT_PAGES, NOTED_MARKS_MAX, WHOLE_ACTIVITIES_MAX};

/// What a question needs of a snapshot. `None` if it is not about the graph.
pub(super) fn request_for(query: &PinnedQuery, page_items_max: usize) -> Option<Request> {
    let stretch = |vertices, cursor: &Cursor, wanted| {
        Some(Request { vertices, first: cursor.0, wanted, items_max: page_items_max.saturating_mul(EXCERPT_PAGES) })
    };
    let listed = |ids: &[VertexId], wanted, items_max| {
        Some(Request { vertices: Vertices::Listed(ids.into()), first: 0, wanted, items_max })
    };
    match query {
        PinnedQuery::Edges { cursor, .. } => stretch(Vertices::Owned, cursor, Wanted::CONTACTS),
        PinnedQuery::Owners { cursor, .. } => stretch(Vertices::Owned, cursor, Wanted::STORED),
        PinnedQuery::Marked { cursor, .. } => stretch(Vertices::Marked, cursor, Wanted::HEADS),
        PinnedQuery::NotedMarks { cursor, .. } => stretch(Vertices::Marked, cursor, Wanted::STORED),
        PinnedQuery::Activities { cursor, .. } | PinnedQuery::PackedActivities { cursor, .. } => {
            stretch(Vertices::Owned, cursor, Wanted::STORED)
        }
        PinnedQuery::WholeActivities { ids, .. } => {
            listed(&ids[..ids.len().min(WHOLE_ACTIVITIES_MAX)], Wanted::STORED, usize::MAX)
        }
        PinnedQuery::Contacts { ids, limit, .. } => {
            let wanted = if *limit > 0 { Wanted::CONTACTS } else { Wanted::HEADS };
            listed(&ids[..ids.len().min(page_items_max.max(1))], wanted, page_items_max)
        }
        PinnedQuery::LastCalls { callers, .. } => listed(callers, Wanted::CONTACTS, usize::MAX),
        PinnedQuery::Unplaced { callers, .. } => {
            listed(&callers[..callers.len().min(page_items_max.max(1))], Wanted::CONTACTS, page_items_max)
        }
        PinnedQuery::Cleared { ids, .. } => listed(ids, Wanted::HEADS, usize::MAX),
        PinnedQuery::Marks { ids, .. } => listed(ids, Wanted::STORED, usize::MAX),
        _ => None,
    }
}

/// One worker's graph, or as much of it as a question has asked for.
pub(super) struct Questioned<'a> {
    pub graph: PinnedGraph<'a>,
    pub rank: Rank,
    pub page_items_max: usize,
}

impl Questioned<'_> {
    /// Answers a question that has a [request](request_for).
    pub(super) fn answer(&self, query: PinnedQuery) -> Bytes {
        let graph = &self.graph;
        match query {
            PinnedQuery::Edges { cursor, reply } => {
                let page = self.page(self.edges_from(cursor), self.page_items_max);
                reply.with(Some(page))
            }
            PinnedQuery::Owners { cursor, reply } => {
                let owners = self.owned_from(cursor).filter(|it| graph.exists(it.1));
                let rows = owners.map(|(cursor, vertex)| (cursor, (graph.id(vertex), self.rank)));
                reply.with(Some(self.page(rows, self.page_items_max)))
            }
            PinnedQuery::Marked { is_cleared, cursor, reply } => {
                let mark = if is_cleared { Mark::Cleared } else { Mark::Flagged };
                let marked = self.owned_from(cursor).filter(|it| graph.mark(it.1) == Some(mark));
                let page = self.page(marked.map(|(cursor, vertex)| (cursor, graph.id(vertex))), self.page_items_max);
                reply.with(Some(page))
            }
            PinnedQuery::Activities { cursor, reply } => {
                let row = |(cursor, vertex)| (cursor, (graph.id(vertex), graph.activity(vertex).totals()));
                reply.with(Some(self.page(self.callers_from(cursor).map(row), self.page_items_max)))
            }
            PinnedQuery::PackedActivities { cursor, reply } => {
                let row = |(cursor, vertex)| (cursor, (graph.id(vertex), graph.activity_bytes(vertex).to_vec()));
                let items_max = self.page_items_max.min(WHOLE_ACTIVITIES_MAX);
                reply.with(Some(self.page(self.callers_from(cursor).map(row), items_max)))
            }
            PinnedQuery::WholeActivities { ids, reply } => {
                let vertices = self.listed(&ids).take(WHOLE_ACTIVITIES_MAX);
                reply.with(Some(vertices.map(|vertex| Some(graph.activity_bytes(vertex?).to_vec())).collect()))
            }
            PinnedQuery::Contacts { ids, from, limit, reply } => {
                let mut work = 0;
                let page =
                    self.listed(&ids).map(|it| self.contacts(it?, from, limit)).take_while_inclusive(|contacts| {
                        work += 1 + contacts.as_ref().filter(|_| limit > 0).map_or(0, |contacts| contacts.degree);
                        work < self.page_items_max
                    });
                let page = Vec::from_iter(page);
                reply.with(Some(page))
            }
            PinnedQuery::LastCalls { callers, callee, reply } => {
                let last_call = |caller| graph.clock().latest(graph.id(caller), graph.edges_with(caller, callee).made);
                let times = self.listed(&callers).map(|caller| last_call(caller?)).collect();
                reply.with(Some(times))
            }
            PinnedQuery::Unplaced { callers, forgets, reply } => {
                let callers = self.listed(&callers).take(self.page_items_max.max(1));
                reply.with(Some(callers.map(|caller| Some(self.unplaced(caller?, &forgets))).collect()))
            }
            PinnedQuery::Cleared { ids, reply } => {
                let cleared = self.listed(&ids).flatten().filter(|&vertex| graph.mark(vertex) == Some(Mark::Cleared));
                reply.with(Some(cleared.map(|vertex| graph.id(vertex)).collect()))
            }
            PinnedQuery::Marks { ids, reply } => {
                reply.with(Some(self.listed(&ids).flatten().filter_map(|vertex| self.noted_mark(vertex)).collect()))
            }
            PinnedQuery::NotedMarks { cursor, reply } => {
                let marks = self.owned_from(cursor).filter_map(|(at, vertex)| Some((at, self.noted_mark(vertex)?)));
                reply.with(Some(self.page(marks, self.page_items_max.min(NOTED_MARKS_MAX))))
            }
            _ => unreachable!("the question is about the graph"),
        }
    }

    fn unplaced(&self, caller: Vertex, forgets: &[Forget]) -> Option<Forget> {
        let (src, clock) = (self.graph.id(caller), self.graph.clock());
        let forget_of = |id| Some(forgets[forgets.binary_search_by_key(&id, |it| it.id).ok()?]);
        self.graph.edge_pairs(caller).find_map(|((dst, _), edges)| {
            [src, dst].into_iter().filter_map(forget_of).find(|forget| {
                clock
                    .calls(src, edges.made)
                    .iter()
                    .any(|&(weight, time)| forget.cannot_place(clock.window, weight, time))
            })
        })
    }

    fn noted_mark(&self, vertex: Vertex) -> Option<NotedMark> {
        Some((self.graph.id(vertex), self.graph.mark(vertex)?, self.graph.mark_note(vertex)))
    }

    /// A page also ends where an excerpt does.
    fn page<T>(&self, items: impl Iterator<Item = (Cursor, T)>, items_max: usize) -> Page<T> {
        let (items, next) = page(items, items_max);
        (items, next.or(self.graph.horizon().map(|slot| Cursor(slot, 0))))
    }

    fn listed(&self, ids: &[VertexId]) -> impl Iterator<Item = Option<Vertex>> {
        (0..self.graph.horizon().unwrap_or(u32::MAX)).zip(ids).map(|(position, _)| self.graph.listed(position))
    }

    fn owned_from(&self, Cursor(first, _): Cursor) -> impl Iterator<Item = (Cursor, Vertex)> {
        self.graph.owned_in(first..Slot::MAX).map(|(slot, vertex)| (Cursor(slot, 0), vertex))
    }

    /// The owned vertices that have an activity, which can outlast their edges.
    fn callers_from(&self, cursor: Cursor) -> impl Iterator<Item = (Cursor, Vertex)> {
        self.owned_from(cursor).filter(|it| !self.graph.activity(it.1).is_empty())
    }

    fn edges_from(&self, cursor: Cursor) -> impl Iterator<Item = (Cursor, Edge)> {
        let (graph, clock) = (&self.graph, self.graph.clock());
        self.owned_from(cursor).flat_map(move |(Cursor(slot, _), vertex)| {
            let pairs = graph.edge_pairs(vertex).enumerate().skip(if slot == cursor.0 { cursor.1 } else { 0 });
            let src = graph.id(vertex);
            pairs.filter_map(move |(number, (other, edges))| {
                let time = clock.latest(src, edges.made)?;
                Some((Cursor(slot, number), Edge { src, dst: other.0, weight: edges.made.weight(), time }))
            })
        })
    }

    fn contacts(&self, vertex: Vertex, from: VertexId, limit: usize) -> Option<Contacts> {
        let graph = Some(&self.graph).filter(|graph| graph.may_exist(vertex))?;
        let contact = |(id, other)| {
            let (edges, common) = graph.tie(vertex, other);
            Contact {
                id,
                calls: edges.weights(),
                common,
                last_called: graph.clock().latest(graph.id(vertex), edges.made),
            }
        };
        let mut contacts = Vec::new();
        if limit > 0 {
            let neighbours = graph.neighbours(vertex).map(|(other, _)| (other.0, other));
            contacts.extend(neighbours.filter(|it| it.0 >= from).k_smallest_by_key(limit, |it| it.0).map(contact));
        }
        Some(Contacts { degree: graph.degree(vertex), in_degree: graph.in_degree(vertex), contacts })
    }
}
