//! Which program the computing thread is in, and whether that gets on, for a watchdog on another thread.
//!
//! A slow program finishes one vertex after another, and one that never returns does not. So the watchdog needs no
//! limit on the time of a superstep, which on a large graph may be minutes.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use super::Computation;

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
pub(super) fn note_progress() {
    if !HAS_PROGRESSED.load(Relaxed) {
        HAS_PROGRESSED.store(true, Relaxed);
    }
}

/// The computations of the programs that are on. Whichever is being changed counts as running.
#[derive(Default)]
pub(super) struct Computations(Vec<Box<dyn Computation>>);

pub(super) struct Running<'a>(&'a mut Box<dyn Computation>);

impl Computations {
    pub(super) fn new(computations: Vec<Box<dyn Computation>>) -> Self {
        Self(computations)
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = Running<'_>> {
        self.0.iter_mut().enumerate().map(|(program, computation)| {
            note_running(program);
            Running(computation)
        })
    }

    /// For a repair, which computes only what has been computed before.
    pub(super) fn unwatched(&mut self) -> &mut [Box<dyn Computation>] {
        &mut self.0
    }
}

fn note_running(program: usize) {
    if IS_WATCHED.get() {
        note_progress();
        RUNNING.store(program, Relaxed);
    }
}

impl Deref for Computations {
    type Target = [Box<dyn Computation>];

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl Deref for Running<'_> {
    type Target = Box<dyn Computation>;

    fn deref(&self) -> &Self::Target {
        self.0
    }
}

impl DerefMut for Running<'_> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0
    }
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        note_running(NO_PROGRAM);
    }
}
