//! Jobs that each keep several cores busy, as many at once as the machine has room for.

use std::num::NonZero;
use std::process::Command;
use std::thread;

use anyhow::{Result, ensure};
use rayon::ThreadPoolBuilder;
use rayon::iter::{ParallelBridge, ParallelIterator};

/// Starts the jobs in order, and returns their results in any order.
pub fn run<J: Sync, R: Send>(jobs: &[J], cores_per_job: usize, work: impl Fn(&J) -> R + Sync) -> Result<Vec<R>> {
    let threads = thread::available_parallelism().map_or(1, NonZero::get).div_ceil(cores_per_job);
    let pool = ThreadPoolBuilder::new().num_threads(threads.min(jobs.len())).build()?;
    Ok(pool.install(|| jobs.iter().par_bridge().map(&work).collect()))
}

/// What a command printed, as the error if it failed. It is held back so that jobs' lines are not mixed.
pub fn output(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_owned();
    ensure!(output.status.success(), "{printed}");
    Ok(printed)
}
