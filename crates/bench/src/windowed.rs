//! What a window leaves of the base graph and a run's calls, without holding the graph.

use rayon::prelude::*;
use tidewater_model::hash::Map;
use tidewater_model::{Change, Edge, Time, VertexId, Window};

use crate::fingerprint::slices;
use crate::plan::History;
use crate::{Error, Fingerprint, Plan};

pub(crate) struct Remains {
    pub graph: Fingerprint,
    /// How many edges have calls that end at different turns.
    pub repeated_edges: u64,
}

/// An edge's caller and callee.
type Pair = (VertexId, VertexId);

/// Some calls on one edge, all of which count.
#[derive(Clone, Copy)]
struct Calls {
    weight: u32,
    /// The end that they share, if they do.
    end: Option<u64>,
}

/// A fingerprint, and the edges with several ends. Both can be added up, and taken apart again.
type Sums = (Fingerprint, i64);

impl Remains {
    /// It makes the stream twice, first to learn the time at which it ends, and then the whole base graph.
    pub(crate) fn after(plan: &Plan, window: Window) -> Result<Self, Error> {
        let now = stream_time(plan)?;
        let counting = |edge: Edge| {
            let end = window.end(edge.src, edge.time);
            (end > now.into()).then_some(((edge.src, edge.dst), Calls { weight: edge.weight, end: Some(end) }))
        };
        let substreams: Vec<_> =
            plan.substreams()?.into_par_iter().map(|substream| replay(substream, counting)).collect();
        let streamed = |pair| substreams.iter().find_map(|calls| calls.get(&pair).copied());

        let of_base = slices().map(|slice| {
            let (mut rows, mut total) = (plan.world.base(slice).filter_map(counting).peekable(), Sums::default());
            while let Some((pair, first)) = rows.next() {
                let more = std::iter::from_fn(|| rows.next_if(|(other, _)| *other == pair));
                let base = more.fold(first, |calls, (_, more)| calls.and(more));
                total = add(
                    total,
                    streamed(pair).map_or(base.sums(pair), |later| {
                        let (whole, counted) = (base.and(later).sums(pair), later.sums(pair));
                        (whole.0 - counted.0, whole.1 - counted.1)
                    }),
                );
            }
            total
        });
        let of_stream = substreams.par_iter().flatten_iter().map(|(&pair, calls)| calls.sums(pair));
        let (graph, repeated_edges) = of_base.chain(of_stream).reduce(Sums::default, add);
        Ok(Self { graph, repeated_edges: repeated_edges as u64 })
    }
}

impl Calls {
    fn and(self, more: Self) -> Self {
        Self { weight: self.weight.saturating_add(more.weight), end: self.end.filter(|_| self.end == more.end) }
    }

    fn sums(self, (src, dst): Pair) -> Sums {
        (Fingerprint::of([Edge { src, dst, weight: self.weight, time: 0 }].into_iter()), self.end.is_none().into())
    }
}

fn add(first: Sums, second: Sums) -> Sums {
    (first.0 + second.0, first.1 + second.1)
}

/// The base graph decides it only if the stream is empty, or so short that it has none but late records.
fn stream_time(plan: &Plan) -> Result<Time, Error> {
    let latest = plan.substreams()?.into_par_iter().flatten_iter().filter_map(|sent| match sent.change {
        Change::Insert(edge) => Some(edge.time),
        _ => None,
    });
    let of_base = || slices().flat_map_iter(|slice| plan.world.base(slice)).map(|edge| edge.time).max();
    let latest = latest.max();
    Ok(if latest >= plan.world.base_end() { latest } else { latest.max(of_base()) }.unwrap_or(0))
}

/// One substream's calls that count. No other substream touches the same edges.
fn replay(substream: History, counting: impl Fn(Edge) -> Option<(Pair, Calls)>) -> Map<Pair, Calls> {
    let mut edges = Map::<Pair, Calls>::default();
    for sent in substream.filter(|sent| !sent.is_retry) {
        match sent.change {
            Change::Insert(edge) => counting(edge).into_iter().for_each(|(pair, more)| {
                edges.entry(pair).and_modify(|calls| *calls = calls.and(more)).or_insert(more);
            }),
            Change::Flag(_) | Change::Unflag(_) | Change::Clear(_) | Change::MarkIf { .. } => {}
            Change::Expire { .. } => unreachable!("a stream for a window has no expiries"),
        }
    }
    edges
}

/// The flags that one substream sets or takes away, in order. No other substream touches the same.
pub(crate) fn flag_changes(substream: History) -> impl Iterator<Item = (VertexId, bool)> {
    substream.filter(|sent| !sent.is_retry).filter_map(|sent| match sent.change {
        Change::Flag(id) => Some((id, true)),
        Change::Unflag(id) | Change::Clear(id) => Some((id, false)),
        Change::MarkIf { .. } => unreachable!("no stream has conditional marks"),
        Change::Insert(_) | Change::Expire { .. } => None,
    })
}
