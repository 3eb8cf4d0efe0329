//! A whole graph in memory, as sorted lists of neighbours.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_model::{Activity, Change, Edge, Mark, VertexId, Weights, Window};

use crate::{HANDSET_USERS_MAX, TriangleLimit, Vertex};

/// One state of the graph.
#[derive(Clone, Debug)]
pub struct Graph {
    /// In the order of their ids.
    nodes: Vec<Node>,
    /// The positions of each handset's users.
    handset_users: BTreeMap<u64, Vec<usize>>,
    is_reversed: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Node {
    id: VertexId,
    mark: Option<Mark>,
    /// Each one's position in the graph, ascending.
    neighbours: Vec<(usize, Weights)>,
    activity: Option<(Window, Box<[u8]>)>,
}

impl Graph {
    /// What these changes make of an empty graph that has no window. None may be a [`Change::Forget`].
    pub fn of(changes: impl IntoIterator<Item = Change>) -> Self {
        Self::including([], changes)
    }

    /// The same, in which these are vertices whatever the changes say.
    pub fn including(vertices: impl IntoIterator<Item = VertexId>, changes: impl IntoIterator<Item = Change>) -> Self {
        let mut edges = BTreeMap::<(VertexId, VertexId), u32>::new();
        let mut marks = BTreeMap::new();
        for change in changes {
            match change {
                Change::Insert(Edge { src, dst, .. }) if src == dst => {}
                Change::Insert(Edge { src, dst, weight, .. }) => {
                    let sum = edges.entry((src, dst)).or_default();
                    *sum = sum.saturating_add(weight);
                }
                Change::Expire { src, dst } => _ = edges.remove(&(src, dst)),
                Change::Flag(id) => _ = marks.insert(id, Mark::Flagged),
                Change::Clear(id) => _ = marks.insert(id, Mark::Cleared),
                Change::Unflag(id) => _ = marks.remove(&id),
                Change::Forget(_) => panic!("a plain graph keeps no times, which a forget needs"),
                Change::MarkIf { id, expected, .. } if marks.get(&id).copied() != expected => {}
                Change::MarkIf { id, mark: Some(mark), .. } => _ = marks.insert(id, mark),
                Change::MarkIf { id, mark: None, .. } => _ = marks.remove(&id),
            }
        }

        let flagged = marks.iter().filter(|(_, mark)| **mark == Mark::Flagged).map(|(&id, _)| id);
        let ids = BTreeSet::from_iter(edges.keys().flat_map(|&(src, dst)| [src, dst]).chain(flagged).chain(vertices));
        let node = |id| Node { id, mark: marks.get(&id).copied(), neighbours: Vec::new(), activity: None };
        let mut nodes = Vec::from_iter(ids.into_iter().map(node));
        for (&(src, dst), &made) in &edges {
            let [caller, callee] = [src, dst].map(|id| nodes.partition_point(|node| node.id < id));
            let weights = Weights { made, received: edges.get(&(dst, src)).copied().unwrap_or(0) };
            nodes[caller].neighbours.push((callee, weights));
            if weights.received == 0 {
                nodes[callee].neighbours.push((caller, weights.reversed()));
            }
        }
        nodes.iter_mut().for_each(|node| node.neighbours.sort_unstable_by_key(|&(other, _)| other));
        Self { nodes, handset_users: BTreeMap::new(), is_reversed: false }
    }

    /// The same graph, in which each vertex has the packed activity that `bytes_of` gives.
    pub fn with_activities(mut self, window: Window, bytes_of: impl Fn(VertexId) -> Option<Vec<u8>>) -> Self {
        self.nodes.iter_mut().for_each(|node| node.activity = bytes_of(node.id).map(|bytes| (window, bytes.into())));
        self.handset_users.clear();
        for (position, node) in self.nodes.iter().enumerate() {
            node.activity()
                .handsets()
                .for_each(|link| self.handset_users.entry(link.value).or_default().push(position));
        }
        self
    }

    /// The same graph, in which every vertex meets its neighbours in the opposite order. No result may change.
    pub fn reversed(self) -> Self {
        Self { is_reversed: !self.is_reversed, ..self }
    }

    pub(super) fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub(super) fn neighbours(&self, node: &Node) -> impl Iterator<Item = (usize, Weights)> {
        let count = node.neighbours.len();
        (0..count).map(move |nth| node.neighbours[if self.is_reversed { count - 1 - nth } else { nth }])
    }

    /// As [`VertexContext::neighbours_with_common`](crate::VertexContext::neighbours_with_common) defines it.
    pub(super) fn common_neighbours(&self, node: &Node, other: &Node, limit: TriangleLimit) -> u8 {
        let is_small = |node: &Node| limit.admits(node.degree(), node.in_degree());
        if !is_small(node) || !is_small(other) {
            return 0;
        }
        let count = shared(node, other).filter(|&(third, _)| is_small(&self.nodes[third])).count();
        count.try_into().unwrap_or(u8::MAX)
    }

    /// The positions of the users of each handset that a vertex shares, its own among them.
    pub(super) fn shared_handsets(&self, node: &Node) -> impl Iterator<Item = &[usize]> {
        let users = node.activity().handsets().map(|link| &self.handset_users[&link.value][..]);
        users.filter(|users| (2..=HANDSET_USERS_MAX).contains(&users.len()))
    }

    /// The directed edges that have a neighbour of this vertex at both ends.
    pub(super) fn edges_among_neighbours(&self, node: &Node) -> u64 {
        let from =
            |&(other, _): &(usize, Weights)| shared(&self.nodes[other], node).filter(|(_, to)| to.made > 0).count();
        node.neighbours.iter().map(from).sum::<usize>() as u64
    }
}

/// The neighbours of `first` that `second` has too, with the weights of `first`. It walks the shorter list.
fn shared<'a>(first: &'a Node, second: &'a Node) -> impl Iterator<Item = (usize, Weights)> + 'a {
    let shorter = if first.degree() < second.degree() { first } else { second };
    let in_both =
        |&(third, _): &(usize, Weights)| second.weights(third).and(first.weights(third)).map(|it| (third, it));
    shorter.neighbours.iter().filter_map(in_both)
}

impl Node {
    fn weights(&self, other: usize) -> Option<Weights> {
        self.neighbours.binary_search_by_key(&other, |&(position, _)| position).ok().map(|at| self.neighbours[at].1)
    }
}

impl Vertex for Node {
    fn id(&self) -> VertexId {
        self.id
    }

    fn is_flagged(&self) -> bool {
        self.mark == Some(Mark::Flagged)
    }

    fn is_cleared(&self) -> bool {
        self.mark == Some(Mark::Cleared)
    }

    fn degree(&self) -> usize {
        self.neighbours.len()
    }

    fn out_degree(&self) -> u32 {
        self.neighbours.iter().filter(|(_, weights)| weights.made > 0).count() as u32
    }

    fn in_degree(&self) -> u32 {
        self.neighbours.iter().filter(|(_, weights)| weights.received > 0).count() as u32
    }

    fn activity(&self) -> Activity<'_> {
        self.activity.as_ref().map(|(window, bytes)| Activity::new(self.id, *window, bytes)).unwrap_or_default()
    }
}
