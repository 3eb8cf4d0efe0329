//! What the phases of computing have in common: who runs them, and handing messages to lanes.

use std::borrow::Cow;
use std::sync::Arc;

use bytemuck::Pod;
use parking_lot::Mutex;
use tidewater_exchange::sorting::staged;
use tidewater_exchange::{Channel, Inbox};
use tidewater_host::{LaneRunner, Lanes, PhaseKind, Post};
use tidewater_lanes::{Lane, Place, Slot};
use tidewater_model::VertexId;
use tidewater_protocol::containment;
use tidewater_protocol::error::EpochError;

/// A phase with fewer items takes less time than waking threads for it would.
const SHARED_ITEMS_MIN: usize = 48;

/// What runs a phase that has so many items in all.
pub(crate) fn runner(lanes: &Lanes, items: usize) -> Lanes {
    if items < SHARED_ITEMS_MIN { Lanes::in_turn(lanes.count()) } else { lanes.clone() }
}

/// The same lanes, with which a program's panic on any thread is as if it had been on the caller's.
pub(super) fn containing(lanes: &Lanes) -> Lanes {
    struct Containing(Lanes);

    impl LaneRunner for Containing {
        fn each_lane(&self, _count: usize, kind: PhaseKind, job: &(dyn Fn(usize) + Sync)) {
            let failures = Mutex::new(Vec::new());
            self.0.run_as(kind, &|lane| {
                containment::contain(|| job(lane)).unwrap_or_else(|it| failures.lock().push((lane, it)))
            });
            if let Some((_, failure)) = failures.into_inner().into_iter().min_by_key(|&(lane, _)| lane) {
                containment::pass_on(failure);
            }
        }
    }

    Lanes::new(lanes.count(), Arc::new(Containing(lanes.clone())))
}

/// Readings of a head that check it first, for what is computed with or sent.
pub(crate) trait CheckedHeads {
    fn id(&self, slot: Slot) -> VertexId;
    fn place(&self, slot: Slot) -> Place;
}

impl CheckedHeads for Lane {
    #[inline(always)]
    fn id(&self, slot: Slot) -> VertexId {
        self.head(slot).check().id()
    }

    #[inline(always)]
    fn place(&self, slot: Slot) -> Place {
        self.head(slot).check().place()
    }
}

/// A lane's mail as one list.
pub(crate) fn mail_of<T: Clone>(post: &Post<T>, lane: usize) -> Cow<'_, [T]> {
    let mut batches = post.batches(lane).filter(|batch| !batch.is_empty());
    match (batches.next(), batches.next()) {
        (only, None) => Cow::Borrowed(only.unwrap_or_default()),
        _ => Cow::Owned(Vec::from_iter(post.batches(lane)).concat()),
    }
}

/// Hands each item of a channel to the lane that `lane_of` names, in the channel's order.
pub(crate) fn deliver<T: Pod + Send>(
    inbox: &Inbox,
    channel: Channel,
    lanes: &Lanes,
    lane_of: impl Fn(&T) -> usize + Sync,
) -> Result<Post<T>, EpochError> {
    let (mut post, count) = (Post::new(lanes), inbox.bytes(channel) as usize / size_of::<T>());
    if inbox.bytes(channel) > 0 {
        // Copying an item is a small part of the work that any other phase has with one.
        runner(lanes, count / 16).try_each(post.senders(), |lane, mail| {
            for run in inbox.shared_plain_items::<T>(channel, lanes, lane) {
                run?.1.iter().for_each(|item| mail.send(lane_of(item), *item));
            }
            Ok::<_, EpochError>(())
        })?;
    }
    Ok(post)
}

/// The slots of the vertices that some messages name, all of which must be known to this lane.
pub(crate) fn known_slots<T>(
    lane: &Lane,
    items: &[T],
    id_of: impl Fn(&T) -> VertexId,
) -> Result<Vec<Slot>, EpochError> {
    let mut slots = Vec::with_capacity(items.len());
    for [far, near, now] in staged(items, 8) {
        far.into_iter().for_each(|item| lane.fetch_bucket(id_of(item)));
        near.into_iter().for_each(|item| _ = lane.fetch_guess(id_of(item)));
        if let Some(item) = now {
            slots.push(known(lane.find(id_of(item)))?);
        }
    }
    Ok(slots)
}

#[inline]
pub(crate) fn known(slot: Option<Slot>) -> Result<Slot, EpochError> {
    let Some(slot) = slot else {
        return Err(EpochError::Inconsistent("a message came for a vertex that is not known here"));
    };
    Ok(slot)
}

#[cfg(test)]
mod tests {
    use std::panic::AssertUnwindSafe;

    use super::*;

    /// Each lane on a new thread.
    struct Threads;

    impl LaneRunner for Threads {
        fn each_lane(&self, count: usize, _: PhaseKind, job: &(dyn Fn(usize) + Sync)) {
            std::thread::scope(|scope| (0..count).for_each(|lane| drop(scope.spawn(move || job(lane)))));
        }
    }

    #[test]
    fn a_panic_on_another_thread_is_its_programs_unless_it_is_the_engines() {
        let lanes = containing(&Lanes::new(3, Arc::new(Threads)));
        let run = |fail: fn()| {
            containment::contain(|| lanes.run(&|lane| containment::blame("mine", if lane == 1 { fail } else { || () })))
        };
        let failure = run(|| containment::broken_rule("oops")).unwrap_err();
        assert_eq!(failure.to_string(), r#"the program "mine" panicked: oops"#);
        assert!(std::panic::catch_unwind(AssertUnwindSafe(|| run(|| panic!("an invariant")))).is_err());
    }
}
