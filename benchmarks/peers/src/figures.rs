//! What is measured, in the same way for every contender.

use std::time::{Duration, Instant};

use anyhow::Result;
use procfs::process::Process;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// One phase of one contender.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Figures {
    /// The median, from handing over a batch until all its results are there.
    pub latency: Duration,
    /// The mean for a batch, of all threads and processes.
    pub cpu: Duration,
    /// Resident at the end.
    pub memory_bytes: u64,
    /// Of all labels at the end.
    pub digest: u64,
}

impl Figures {
    pub fn new(mut latencies: Vec<Duration>, cpu: Duration, memory_bytes: u64, digest: u64) -> Self {
        latencies.sort_unstable();
        Self { latency: latencies[latencies.len() / 2], cpu: cpu / latencies.len() as u32, memory_bytes, digest }
    }
}

/// The wall time and this process's CPU time that some work takes.
pub fn timed(work: impl FnOnce()) -> (Duration, Duration) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("CPU time is never negative");
    let (began, cpu_before) = (Instant::now(), cpu());
    work();
    (began.elapsed(), cpu() - cpu_before)
}

pub fn resident_bytes(process: &Process) -> Result<u64> {
    Ok(process.statm()?.resident * procfs::page_size())
}
