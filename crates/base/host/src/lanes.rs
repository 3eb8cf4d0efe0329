//! Fork and join over the lanes of one worker, and the mail between them.
//!
//! A *phase* runs one closure for each lane. It either writes its own lane and reads the others' mail, or reads every
//! lane and writes its own mail. The borrow checker lets no lane see another's writes within a phase, so every order
//! of the lanes, and every interleaving, gives the same result.

use std::fmt;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidewater_model::hash::mix;

/// No worker has more lanes than this.
pub const LANES_MAX: usize = 32;

/// Runs the phases of one worker.
///
/// ```
/// use tidewater_host::{Lanes, Post};
///
/// let lanes = Lanes::in_turn(3);
/// let (mut post, mut totals) = (Post::new(&lanes), vec![0; 3]);
///
/// // Each lane sends ten times its number to the next one.
/// lanes.each(post.senders(), |lane, mail| mail.send((lane + 1) % 3, 10 * lane));
/// lanes.each(&mut totals, |lane, total| *total += post.to(lane).sum::<usize>());
/// assert_eq!(totals, [20, 0, 10]);
/// ```
#[derive(Clone)]
pub struct Lanes {
    runner: Option<Arc<dyn LaneRunner>>,
    count: usize,
}

/// What runs the lanes of a phase: a pool of threads, or one thread in some order.
pub trait LaneRunner: Send + Sync {
    /// Calls `job` once for each of `0..count`, and returns when all calls have. A panic of one reaches the caller.
    fn each_lane(&self, count: usize, kind: PhaseKind, job: &(dyn Fn(usize) + Sync));

    /// Takes note that the phases of a superstep begin, which will be much like those of the last.
    fn begin_superstep(&self) {}
}

/// Tells which code a phase runs, so that a runner can foresee its work. No result may depend on it.
#[derive(Clone, Copy, Debug)]
pub struct PhaseKind(pub u64);

impl Lanes {
    /// So many lanes, which `runner` runs.
    pub fn new(count: usize, runner: Arc<dyn LaneRunner>) -> Self {
        Self { runner: Some(runner), ..Self::in_turn(count) }
    }

    /// So many lanes, which run one after another on the caller's thread.
    pub fn in_turn(count: usize) -> Self {
        assert!((1..=LANES_MAX).contains(&count), "a worker has from 1 to {LANES_MAX} lanes");
        Self { runner: None, count }
    }

    /// The same in an order that is drawn from `seed`, anew for every phase.
    pub fn shuffled(count: usize, seed: u64) -> Self {
        Self::new(count, Arc::new(Shuffler(AtomicU64::new(seed))))
    }

    /// How many there are.
    #[inline]
    pub fn count(&self) -> usize {
        self.count
    }

    /// One lane's part of `0..length`. The parts are in the order of the lanes, and differ in length by one at most.
    pub fn share(&self, lane: usize, length: usize) -> Range<usize> {
        length * lane / self.count..length * (lane + 1) / self.count
    }

    /// Runs a phase, in which each lane gets its number and its item. Zip iterators to give it several things.
    pub fn each<I: Send>(&self, items: impl IntoIterator<Item = I>, job: impl Fn(usize, I) + Sync) {
        self.map(items, job);
    }

    /// The same for a job that can fail. Every lane runs, and the error is that of the first lane that has one.
    pub fn try_each<I: Send, E: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        job: impl Fn(usize, I) -> Result<(), E> + Sync,
    ) -> Result<(), E> {
        self.map(items, job).into_iter().collect()
    }

    /// The same, with each lane's output. For a phase without items, give it `0..lanes.count()`.
    pub fn map<I: Send, O: Send>(
        &self,
        items: impl IntoIterator<Item = I>,
        job: impl Fn(usize, I) -> O + Sync,
    ) -> Vec<O> {
        // Each lock is taken by one lane, once. It is there so that sharing the items needs no `unsafe`.
        let turns = Vec::from_iter(items.into_iter().map(|item| Padded(Mutex::new((Some(item), None)))));
        assert_eq!(turns.len(), self.count, "a phase has one item for each lane");
        self.run(&|lane| {
            let (item, output) = &mut *turns[lane].0.lock();
            *output = Some(job(lane, item.take().expect("a lane runs once in a phase")));
        });
        turns.into_iter().map(|turn| turn.0.into_inner().1.expect("every lane runs in a phase")).collect()
    }

    /// Runs a phase that has neither items nor outputs.
    pub fn run(&self, job: &(dyn Fn(usize) + Sync)) {
        // Without its address, the pointer is the closure's table of methods.
        let kind = BuildHasherDefault::<DefaultHasher>::new().hash_one(std::ptr::from_ref(job).with_addr(0));
        self.run_as(PhaseKind(kind), job);
    }

    /// The same for a runner that wraps the jobs of another.
    pub fn run_as(&self, kind: PhaseKind, job: &(dyn Fn(usize) + Sync)) {
        match &self.runner {
            Some(runner) if self.count > 1 => runner.each_lane(self.count, kind, job),
            _ => (0..self.count).for_each(job),
        }
    }

    /// See [`LaneRunner::begin_superstep`].
    pub fn begin_superstep(&self) {
        self.runner.iter().for_each(|runner| runner.begin_superstep());
    }
}

impl fmt::Debug for Lanes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} lanes", self.count)
    }
}

struct Shuffler(AtomicU64);

impl LaneRunner for Shuffler {
    fn each_lane(&self, count: usize, _: PhaseKind, job: &(dyn Fn(usize) + Sync)) {
        let phase = mix(self.0.fetch_add(1, Ordering::Relaxed));
        let mut order = Vec::from_iter(0..count);
        order.sort_by_key(|&lane| mix(phase ^ lane as u64));
        order.into_iter().for_each(job);
    }
}

/// Keeps what one lane writes off the cache lines of the others. Processors fetch lines in pairs.
#[repr(align(128))]
struct Padded<T>(T);

/// Mail from every lane to every lane. One phase writes it and later ones read it. See [`Lanes`] for an example.
#[derive(Debug)]
pub struct Post<T>(Vec<Mail<T>>);

/// What one lane sends.
#[derive(Debug)]
#[repr(align(128))]
pub struct Mail<T> {
    /// Inline, so that no two senders' lengths share a cache line.
    by_lane: [Vec<T>; LANES_MAX],
    lanes: usize,
}

impl<T> Mail<T> {
    /// Adds an item for a lane.
    #[inline]
    pub fn send(&mut self, lane: usize, item: T) {
        self.to(lane).push(item);
    }

    /// All that has been written for a lane.
    #[inline]
    pub fn to(&mut self, lane: usize) -> &mut Vec<T> {
        &mut self.by_lane[..self.lanes][lane]
    }
}

impl<T> Post<T> {
    /// No mail yet.
    pub fn new(lanes: &Lanes) -> Self {
        let empty = |_| Mail { by_lane: std::array::from_fn(|_| Vec::new()), lanes: lanes.count };
        Self((0..lanes.count).map(empty).collect())
    }

    /// Each lane's outgoing mail, emptied, as the items of a phase.
    pub fn senders(&mut self) -> std::slice::IterMut<'_, Mail<T>> {
        self.clear();
        self.appenders()
    }

    /// The same, with what has been written so far.
    pub fn appenders(&mut self) -> std::slice::IterMut<'_, Mail<T>> {
        self.0.iter_mut()
    }

    /// A lane's mail, in the order of its senders, and then as written.
    #[inline]
    pub fn to(&self, lane: usize) -> impl Iterator<Item = &T> + Clone {
        self.batches(lane).flatten()
    }

    /// The same, with a slice for each sender.
    #[inline]
    pub fn batches(&self, lane: usize) -> impl Iterator<Item = &[T]> + Clone {
        self.0.iter().map(move |mail| &mail.by_lane[lane][..])
    }

    /// What one lane has sent to another.
    #[inline]
    pub fn between(&self, from: usize, to: usize) -> &[T] {
        &self.0[from].by_lane[to]
    }

    /// Each lane's mail by value, as the items of a phase that consumes it.
    pub fn receivers(&mut self) -> Vec<impl Iterator<Item = T>> {
        let mut by_receiver = Vec::from_iter(self.0.iter().map(|_| Vec::with_capacity(self.0.len())));
        for mail in &mut self.0 {
            by_receiver.iter_mut().zip(&mut mail.by_lane).for_each(|(batches, batch)| batches.push(batch.drain(..)));
        }
        by_receiver.into_iter().map(|batches| batches.into_iter().flatten()).collect()
    }

    /// How many items there are in all.
    pub fn len(&self) -> usize {
        self.0.iter().flat_map(|mail| &mail.by_lane[..mail.lanes]).map(Vec::len).sum()
    }

    /// Whether there are none, so that a phase can be skipped.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Forgets the mail. Its memory is kept for the next, unless it took far more than this mail did.
    pub fn clear(&mut self) {
        const KEPT_BYTES: usize = 64 << 10;
        for batch in self.0.iter_mut().flat_map(|mail| &mut mail.by_lane[..mail.lanes]) {
            if batch.capacity() * size_of::<T>() > KEPT_BYTES.max(8 * size_of_val(&batch[..])) {
                *batch = Vec::new();
            }
            batch.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mail_arrives_in_the_order_of_its_senders_however_the_lanes_take_turns() {
        let lanes = Lanes::shuffled(5, 1);
        let mut post = Post::new(&lanes);
        for _ in 0..20 {
            lanes.each(post.senders(), |lane, mail| lanes.share(lane, 13).for_each(|item| mail.send(item % 2, item)));
            assert!(post.to(1).copied().eq((1..13).step_by(2)));
            let received = lanes.map(post.receivers(), |_, mail| mail.count());
            assert_eq!((received, post.len()), (vec![7, 6, 0, 0, 0], 0));
        }
    }

    #[test]
    fn the_error_of_a_phase_is_the_first_lanes_however_they_take_turns() {
        let lanes = Lanes::shuffled(4, 1);
        for _ in 0..20 {
            assert_eq!(lanes.try_each(0..4, |lane, _| if lane > 0 { Err(lane) } else { Ok(()) }), Err(1));
        }
    }

    #[test]
    fn the_memory_of_a_burst_of_mail_is_given_back() {
        let mut post = Post::new(&Lanes::in_turn(1));
        for length in [1 << 20, 10] {
            post.senders().for_each(|mail| mail.to(0).resize(length, 0_u8));
        }
        assert!(post.senders().all(|mail| mail.to(0).capacity() < 1 << 20));
    }
}
