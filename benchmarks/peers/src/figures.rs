//! What is measured, in the same way for every contender.

use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::process::Process;
use serde::{Deserialize, Serialize};

/// One phase of one contender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Figures {
    /// The median, from handing over a batch until all its results are there.
    pub latency: Duration,
    /// The mean for a batch, of all threads and processes.
    pub cpu: Duration,
    /// The part of that outside the kernel, which a busy machine disturbs least.
    pub user_cpu: Duration,
    /// Resident at the end.
    pub memory_bytes: u64,
    /// Of all results at the end.
    pub digest: u64,
}

impl Figures {
    pub fn new(mut latencies: Vec<Duration>, cpu: Cpu, memory_bytes: u64, digest: u64) -> Self {
        latencies.sort_unstable();
        let [cpu, user_cpu] = [cpu.user + cpu.system, cpu.user].map(|time| time / latencies.len() as u32);
        Self { latency: latencies[latencies.len() / 2], cpu, user_cpu, memory_bytes, digest }
    }
}

/// The CPU time of some processes, to the kernel's tick. That is fine enough for a whole phase.
#[derive(Clone, Copy, Default)]
pub struct Cpu {
    user: Duration,
    system: Duration,
}

impl Cpu {
    /// All that they have used so far.
    pub fn of(processes: &[Process]) -> Result<Self> {
        let time = |ticks: u64| Duration::from_secs_f64(ticks as f64 / procfs::ticks_per_second() as f64);
        processes.iter().try_fold(Self::default(), |sum, process| {
            let stat = process.stat()?;
            Ok(Self { user: sum.user + time(stat.utime), system: sum.system + time(stat.stime) })
        })
    }

    pub fn since(self, earlier: Self) -> Self {
        Self { user: self.user.saturating_sub(earlier.user), system: self.system.saturating_sub(earlier.system) }
    }
}

/// Measures batches that this process works through. `digest` is asked once they are done.
pub fn measure<Batch>(
    batches: impl IntoIterator<Item = Batch>,
    mut work: impl FnMut(Batch),
    digest: impl FnOnce() -> u64,
) -> Result<Figures> {
    let myself = [Process::myself()?];
    let before = Cpu::of(&myself)?;
    let latencies = Vec::from_iter(batches.into_iter().map(|batch| {
        let began = Instant::now();
        work(batch);
        began.elapsed()
    }));
    Ok(Figures::new(latencies, Cpu::of(&myself)?.since(before), resident_bytes(&myself[0])?, digest()))
}

pub fn resident_bytes(process: &Process) -> Result<u64> {
    Ok(process.statm()?.resident * procfs::page_size())
}
