//! Getting what a worker has received to the lanes that it concerns, and going through it ahead of the cache.

use std::ops::Range;

use bytemuck::Pod;
use tidewater_host::{Lanes, Post};
use tidewater_model::format::FormatError;

use crate::{Channel, Inbox};

/// So many items ahead, what they need is asked for. That keeps a core's memory requests in flight.
const LEAD: usize = 12;
/// Mail of more items than this is an import's or a backlog's, and its memory is not kept for the next wave.
const KEPT_ITEMS_MAX: usize = 1 << 17;

/// Goes through items twice at once. Each step has an item whose turn it is, and a later one to prefetch for.
#[inline]
pub fn ahead<T>(items: impl Iterator<Item = T> + Clone) -> impl Iterator<Item = (Option<T>, Option<T>)> {
    let (mut later, mut items, mut waits) = (items.clone(), items, LEAD);
    std::iter::from_fn(move || {
        let next = later.next();
        if waits > 0 && next.is_some() {
            waits -= 1;
            return Some((None, next));
        }
        Some((Some(items.next()?), next))
    })
}

/// Walks a list in stages, each `distance` items behind the one before, so that every stage but the last can ask for the
/// memory that the next will read. A stage has `None` while it is before the list or beyond it.
#[inline(always)]
pub fn staged<T, const STAGES: usize>(items: &[T], distance: usize) -> impl Iterator<Item = [Option<&T>; STAGES]> {
    let distance = distance.min(items.len());
    (0..items.len() + (STAGES - 1) * distance).map(
        #[inline(always)]
        move |front| {
            let mut stages = [None; STAGES];
            for (behind, stage) in stages.iter_mut().enumerate() {
                *stage = items.get(front.wrapping_sub(behind * distance));
            }
            stages
        },
    )
}

/// The usual [stages](staged): a slot's head, then a block that the head names, and then the work.
#[inline(always)]
pub fn in_stages<T>(items: &[T]) -> impl Iterator<Item = [Option<&T>; 3]> {
    staged(items, 8)
}

/// The parts of some messages that lie within a range, if their items are counted through.
pub fn runs_within<'a, T>(messages: &[&'a [T]], range: Range<usize>) -> impl Iterator<Item = &'a [T]> {
    let mut passed = 0;
    messages.iter().map(move |&message| {
        let first = passed;
        passed += message.len();
        &message[range.start.clamp(first, passed) - first..range.end.clamp(first, passed) - first]
    })
}

/// Frees a post that has been read, if it is large.
pub fn recycle<T>(post: &mut Post<T>, lanes: &Lanes) {
    if post.len() > KEPT_ITEMS_MAX {
        *post = Post::new(lanes);
    }
}

/// Sorts the items of a channel by lane, and keeps their order otherwise.
pub struct Sorter<T> {
    lanes: Lanes,
    post: Post<T>,
}

/// What a [`Sorter`] has sorted.
pub struct Sorted<'a, T> {
    sorter: &'a mut Sorter<T>,
    /// A single lane reads the messages where they are.
    messages: Vec<&'a [T]>,
}

impl<T: Pod + Send + Sync> Sorter<T> {
    /// One for these lanes.
    pub fn new(lanes: &Lanes) -> Self {
        Self { lanes: lanes.clone(), post: Post::new(lanes) }
    }

    /// Sorts a channel's items by the lane that each concerns.
    pub fn sort<'a>(
        &'a mut self,
        inbox: &'a Inbox,
        channel: Channel,
        lane_of: impl Fn(&T) -> usize + Sync,
    ) -> Result<Sorted<'a, T>, FormatError> {
        let Self { lanes, post } = self;
        let mut messages = Vec::new();
        let senders = post.senders();
        if lanes.count() == 1 {
            messages = inbox.plain_items(channel).collect::<Result<_, _>>()?;
        } else if inbox.bytes(channel) > 0 {
            lanes.try_each(senders, |lane, mail| {
                for run in inbox.shared_plain_items(channel, lanes, lane) {
                    run?.1.iter().for_each(|item| mail.send(lane_of(item), *item));
                }
                Ok(())
            })?;
        }
        Ok(Sorted { sorter: self, messages })
    }
}

impl<T> Sorted<'_, T> {
    /// One lane's items, in the order in which they came.
    #[inline]
    pub fn to(&self, lane: usize) -> impl Iterator<Item = &T> + Clone {
        self.messages.iter().copied().chain(self.sorter.post.batches(lane)).flatten()
    }

    /// How many of a lane's items come from the [shares](Inbox::shared_plain_items) of the lanes before `sender`.
    pub fn sent_before(&self, sender: usize, lane: usize) -> usize {
        self.sorter.post.batches(lane).take(sender).map(<[T]>::len).sum()
    }
}

impl<T> Drop for Sorted<'_, T> {
    fn drop(&mut self) {
        recycle(&mut self.sorter.post, &self.sorter.lanes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_item_is_seen_ahead_before_its_turn() {
        for length in [0, 1, LEAD, LEAD + 1, 40] {
            let (mut seen, mut turns) = (0, Vec::new());
            for (item, next) in ahead(0..length) {
                turns.extend(item.inspect(|&item| assert!(item < seen)));
                seen += usize::from(next.is_some());
            }
            assert_eq!(turns, Vec::from_iter(0..length));
        }
    }

    #[test]
    fn every_stage_sees_each_item_once_and_after_the_stage_before() {
        for length in [0, 1, 3, 20] {
            let items = Vec::from_iter(0..length);
            let steps = Vec::from_iter(staged::<_, 3>(&items, 4));
            for stage in 0..3 {
                assert!(steps.iter().filter_map(|step| step[stage]).eq(&items));
            }
            assert!(steps.iter().all(|step| step.iter().flatten().is_sorted_by(|early, late| early > late)));
        }
    }
}
