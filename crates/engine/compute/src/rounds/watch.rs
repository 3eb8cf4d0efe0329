//! Which program the computing thread is in, and whether that gets on, for a watchdog on another thread.
//!
//! A slow program finishes one vertex after another, and one that never returns does not. So the watchdog needs no
//! limit on the time of a superstep, which on a large graph may be minutes.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

const NO_PROGRAM: usize = usize::MAX;

static RUNNING: AtomicUsize = AtomicUsize::new(NO_PROGRAM);
static HAS_PROGRESSED: AtomicBool = AtomicBool::new(true);

thread_local! {
    static IS_WATCHED: Cell<bool> = const { Cell::new(false) };
}

/// Makes this the one thread of its process that is watched.
pub fn watch_this_thread() {
    IS_WATCHED.set(true);
}

/// The program that the watched thread is in, counted among those that are switched on.
pub fn running_program() -> Option<usize> {
    Some(RUNNING.load(Relaxed)).filter(|&program| program != NO_PROGRAM)
}

/// Whether a program has been entered, or has begun another vertex, since this was last asked.
pub fn take_progress() -> bool {
    HAS_PROGRESSED.swap(false, Relaxed)
}

/// It seldom writes, so that the threads of a test do not fight over the cache line.
#[inline(always)]
pub(crate) fn note_progress() {
    if !HAS_PROGRESSED.load(Relaxed) {
        HAS_PROGRESSED.store(true, Relaxed);
    }
}

/// The computations of the programs that are on. Whichever is being changed counts as running.
pub(crate) struct Computations<C: ?Sized>(Vec<Box<C>>);

pub(crate) struct Running<'a, C: ?Sized>(&'a mut Box<C>);

impl<C: ?Sized> Default for Computations<C> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<C: ?Sized> Computations<C> {
    pub(crate) fn new(computations: Vec<Box<C>>) -> Self {
        Self(computations)
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = Running<'_, C>> {
        self.0.iter_mut().enumerate().map(|(program, computation)| {
            note_running(program);
            Running(computation)
        })
    }

    /// For a repair, which computes only what has been computed before.
    pub(crate) fn unwatched(&mut self) -> &mut [Box<C>] {
        &mut self.0
    }
}

fn note_running(program: usize) {
    if IS_WATCHED.get() {
        note_progress();
        RUNNING.store(program, Relaxed);
    }
}

impl<C: ?Sized> Deref for Computations<C> {
    type Target = [Box<C>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<C: ?Sized> Deref for Running<'_, C> {
    type Target = Box<C>;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}

impl<C: ?Sized> DerefMut for Running<'_, C> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0
    }
}

impl<C: ?Sized> Drop for Running<'_, C> {
    fn drop(&mut self) {
        note_running(NO_PROGRAM);
    }
}
