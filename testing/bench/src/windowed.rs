//! What a window leaves of the base graph and a run's calls, without holding the graph.

use rayon::prelude::*;
use tidewater_model::hash::{Map, mix};
use tidewater_model::{Change, Edge, Time, VertexId, Window};
use tidewater_workload::Share;

use crate::fingerprint::slices;
use crate::plan::History;
use crate::{Error, Fingerprint, Plan};

/// The most calls of the stream that one core holds at a time. They take up to 3 GB.
const CALLS_HELD_MAX: u64 = 28_000_000;

#[derive(Debug, PartialEq)]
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
        Self::holding(plan, window, CALLS_HELD_MAX)
    }

    /// A substream with more calls than a core may hold is made several times, each for some of the callers.
    fn holding(plan: &Plan, window: Window, calls_max: u64) -> Result<Self, Error> {
        let (now, calls) = survey(plan)?;
        let passes = calls.div_ceil(calls_max).max(1);
        let substreams = Share::WHOLE.split(plan.writers);
        let parts = Vec::from_iter(substreams.flat_map(|substream| (0..passes).map(move |pass| (substream, pass))));
        let sums_of = |&(substream, pass): &(Share, u64)| {
            substream_sums(plan, substream, |edge| {
                let end = (mix(edge.src) % passes == pass).then(|| window.end(edge.src, edge.time))?;
                (end > now.into()).then_some(((edge.src, edge.dst), Calls { weight: edge.weight, end: Some(end) }))
            })
        };
        let mut total = Sums::default();
        // Given all parts at once, a core that waits for another would begin a further one, and hold both.
        for parts in parts.chunks(rayon::current_num_threads()) {
            total = parts.par_iter().map(sums_of).collect::<Result<Vec<_>, _>>()?.into_iter().fold(total, add);
        }
        Ok(Self { graph: total.0, repeated_edges: total.1 as u64 })
    }
}

/// What counts of one substream, and of the same share of the base graph, which has every edge that it can touch.
fn substream_sums(
    plan: &Plan,
    substream: Share,
    counting: impl Fn(Edge) -> Option<(Pair, Calls)> + Sync,
) -> Result<Sums, Error> {
    let streamed = replay(plan.history(substream)?, &counting);
    let slices = Vec::from_iter(substream.split(rayon::current_num_threads() as u32));
    let of_base = slices.into_par_iter().map(|slice| {
        let mut rows = plan.world.base(slice).filter_map(&counting).peekable();
        let mut total = Sums::default();
        while let Some((pair, first)) = rows.next() {
            let more = std::iter::from_fn(|| rows.next_if(|(other, _)| *other == pair));
            let base = more.fold(first, |calls, (_, more)| calls.and(more));
            total = add(
                total,
                streamed.get(&pair).map_or(base.sums(pair), |&later| {
                    let (whole, counted) = (base.and(later).sums(pair), later.sums(pair));
                    (whole.0 - counted.0, whole.1 - counted.1)
                }),
            );
        }
        total
    });
    let of_stream = streamed.iter().map(|(&pair, calls)| calls.sums(pair));
    Ok(of_stream.fold(of_base.reduce(Sums::default, add), add))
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

/// The stream time at the end, and the most calls of any substream. The base graph decides the time only if the stream
/// is empty, or so short that it has none but late records.
fn survey(plan: &Plan) -> Result<(Time, u64), Error> {
    let each = plan.substreams()?.into_par_iter().map(|substream| {
        substream.fold((None, 0), |(latest, calls), sent| match sent.change {
            Change::Insert(edge) => (latest.max(Some(edge.time)), calls + 1),
            _ => (latest, calls),
        })
    });
    let (latest, calls) = each.reduce(|| (None, 0), |one, other| (one.0.max(other.0), one.1.max(other.1)));
    let of_base = || slices().flat_map_iter(|slice| plan.world.base(slice)).map(|edge| edge.time).max();
    let now = if latest >= plan.world.base_end() { latest } else { latest.max(of_base()) };
    Ok((now.unwrap_or(0), calls))
}

/// One substream's calls that count. No other substream touches the same edges.
fn replay(substream: History, counting: impl Fn(Edge) -> Option<(Pair, Calls)>) -> Map<Pair, Calls> {
    let mut edges = Map::<Pair, Calls>::default();
    for sent in substream.filter(|sent| !sent.is_retry) {
        match sent.change {
            Change::Insert(edge) => counting(edge).into_iter().for_each(|(pair, more)| {
                edges.entry(pair).and_modify(|calls| *calls = calls.and(more)).or_insert(more);
            }),
            Change::Flag(_) | Change::Unflag(_) | Change::Clear(_) | Change::MarkIf { .. } | Change::Forget(_) => {}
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
        Change::MarkIf { .. } | Change::Forget(_) => unreachable!("no stream has conditional marks or forgets"),
        Change::Insert(_) | Change::Expire { .. } => None,
    })
}

#[cfg(test)]
mod tests {
    use tidewater_workload::Model;

    use super::*;
    use crate::plan::tests::plan;

    #[test]
    fn several_passes_find_what_one_does() {
        let week = 7 * 86_400;
        let plan = plan(Model { window: Some(week), ..Model::new(10_000, 2) }, 20_000.0, 3);
        let holding = |calls_max| Remains::holding(&plan, Window::new(week), calls_max).unwrap();
        assert!(survey(&plan).unwrap().1 > 15_000);
        assert_eq!(holding(5_000), holding(u64::MAX));
    }
}
