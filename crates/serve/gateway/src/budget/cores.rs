//! Whether this gateway has to wait for its cores, as it does when it shares too few with workers.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

/// What the kernel's scheduler says of this process. Elsewhere than on Linux, cores never count as short.
#[derive(Default)]
pub struct Cores {
    are_short: AtomicBool,
    /// For how many nanoseconds its threads had run, and had waited to run.
    last_reading: Mutex<[u64; 2]>,
}

impl Cores {
    /// As of the last two readings.
    pub fn are_short(&self) -> bool {
        self.are_short.load(Ordering::Relaxed)
    }

    /// To be called about once a second.
    pub fn take_reading(&self) {
        let mut sums = [0; 2];
        for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
            let figures = std::fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
            sums.iter_mut().zip(figures.split(' ')).for_each(|(sum, figure)| *sum += figure.parse().unwrap_or(0));
        }
        self.note(sums);
    }

    pub(super) fn note(&self, [ran, waited]: [u64; 2]) {
        let [ran_before, waited_before] = std::mem::replace(&mut *self.last_reading.lock(), [ran, waited]);
        // The sums fall when a thread ends, and then say nothing.
        if let Some((ran, waited)) = ran.checked_sub(ran_before).zip(waited.checked_sub(waited_before)) {
            self.are_short.store(waited > ran / 4, Ordering::Relaxed);
        }
    }
}
