//! What one program can see of a superstep's updates.

use tidewater_model::Weights;

use super::view::{SlotView, WeightChange};

/// What a whole superstep has done to each edge pair that came, went or changed in a way that `distinguishes` sees, in
/// the order of their slots.
pub(super) fn net_changes(
    partition: &impl SlotView,
    distinguishes: impl Fn(Weights, Weights) -> bool,
) -> Vec<WeightChange> {
    let is_visible = |&WeightChange { before, after, .. }: &WeightChange| match [before.edges(), after.edges()] {
        [0, 0] => false,
        [0, _] | [_, 0] => true,
        _ => distinguishes(before, after),
    };
    let mut changes = Vec::from_iter(partition.weight_changes().filter(is_visible));
    changes.sort_by_key(|change| u64::from(change.slot) << 32 | u64::from(change.other));
    changes.dedup_by(|later, kept| {
        let is_same_pair = (later.slot, later.other) == (kept.slot, kept.other);
        if is_same_pair {
            kept.after = later.after;
        }
        is_same_pair
    });
    changes.retain(is_visible);
    changes
}
