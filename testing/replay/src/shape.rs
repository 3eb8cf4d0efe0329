//! Uneven traffic: every second call is redirected to one hub, or into one clique.

use tidewater_model::hash::mix;
use tidewater_model::{Change, Edge};

/// No subscriber has a number this low, nor the numbers of the clique, which follow it.
const HUB: u64 = 0;

pub fn redirect_to_hub(changes: &mut [Change]) {
    redirect(changes, |call, _| Change::Insert(Edge { dst: HUB, ..call }));
}

/// One in five removes an edge, so that the clique goes on changing.
pub fn redirect_to_clique(changes: &mut [Change], size: u64) {
    redirect(changes, |call, random| {
        let [src, dst] = [random, mix(random)].map(|number| HUB + 1 + number % size);
        if (random >> 32) % 5 == 0 { Change::Expire { src, dst } } else { Change::Insert(Edge { src, dst, ..call }) }
    });
}

fn redirect(changes: &mut [Change], replace: impl Fn(Edge, u64) -> Change) {
    for (change, position) in changes.iter_mut().zip(0..).step_by(2) {
        if let Change::Insert(call) = *change {
            let new = replace(call, mix(position));
            let (src, dst) = new.ends();
            if src != dst {
                *change = new;
            }
        }
    }
}
