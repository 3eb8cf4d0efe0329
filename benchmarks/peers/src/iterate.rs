//! Components and breadth-first search in differential dataflow's loops.
//!
//! Both spread a number along edges and keep the least at each vertex. For components, low labels enter the loop long
//! before high ones, as in differential's own `propagate_at`, so most vertices take only one. Every rank is given its
//! label from the start, which spares the dataflow finding out which vertices exist.
//!
//! The first variant uses `iterate`. The second lays out the same loop by hand, as that library does for speed: the
//! reduction's output serves as the join's input, and rounds are counted in 32 bits.

use differential_dataflow::VecCollection;
use differential_dataflow::operators::Iterate;
use differential_dataflow::operators::iterate::Variable;
use differential_dataflow::trace::implementations::{ValBuilder, ValSpine};
use timely::order::Product;

use crate::task::{Algorithm, Rank};

type Pairs<'scope> = VecCollection<'scope, u32, (Rank, u32), i32>;

/// Each vertex with its label, or with its depth if it has one. `seeds` are those that the loop starts from.
pub fn spread<'scope>(
    algorithm: Algorithm,
    is_tuned: bool,
    edges: Pairs<'scope>,
    seeds: Pairs<'scope>,
) -> Pairs<'scope> {
    let is_search = algorithm == Algorithm::Bfs;
    let edges = if is_search { edges } else { edges.flat_map(|(src, dst)| [(src, dst), (dst, src)]) }.arrange_by_key();
    let delay = |&(_, label): &(Rank, u32)| 256 * (u32::BITS - label.leading_zeros());
    let offer = move |_: &Rank, &number: &u32, &neighbour: &Rank| Some((neighbour, number + u32::from(is_search)));
    if !is_tuned {
        return seeds.clone().filter(|_| false).iterate(|scope, least| {
            let seeds = seeds.enter_at(scope, move |seed| delay(seed).into());
            least
                .join_core(edges.enter(scope), offer)
                .concat(seeds)
                .reduce(|_, heard, least| least.push((*heard[0].0, 1)))
        });
    }
    let outer = seeds.scope();
    outer.scoped::<Product<u32, u32>, _, _>("Spread", |scope| {
        let (feedback, offers) = Variable::new(scope, Product::new(0, 1));
        let heard = offers.concat(seeds.enter_at(scope, delay));
        let least =
            heard.reduce_abelian::<_, ValBuilder<_, _, _, _>, ValSpine<_, _, _, _>>("Least", |_, heard, least| {
                least.push((*heard[0].0, 1));
            });
        feedback.set(least.clone().join_core(edges.enter(scope), offer));
        least.as_collection(|&vertex, &number| (vertex, number)).leave(outer)
    })
}
