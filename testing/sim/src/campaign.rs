//! Running one seed, or many.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::checks::Verdict;
use crate::scenario::fuzz;
use crate::world::World;
use crate::{Coverage, Fuzz, Violation};

/// The outcome of one seed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first check that failed.
    pub violation: Option<Violation>,
    /// What the run reached.
    pub coverage: Coverage,
    /// A hash of every step of the run.
    pub digest: u64,
}

/// The outcome of many.
#[derive(Debug, Default)]
pub struct Campaign {
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
    /// What the runs reached between them.
    pub coverage: Coverage,
    /// The sum of their digests.
    pub digest: u64,
}

impl Fuzz {
    /// Runs the cluster of one seed, and garbles its bytes.
    pub fn run(self, seed: u64) -> Report {
        let world = World::new(seed, false);
        Report::of(&world, fuzz::run(&world, self))
    }
}

impl Report {
    /// Runs a world to its end.
    pub(crate) fn of(world: &World, main: impl Future<Output = Verdict>) -> Self {
        let verdict = catch_unwind(AssertUnwindSafe(|| world.run(main))).unwrap_or_else(|panic| {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Violation { check: "no panic", detail: message.unwrap_or_default().into() })
        });
        world.observer.count("seeds", 1_u64);
        world.observer.count("virtual seconds", world.now().as_secs());
        Self { violation: verdict.err(), digest: world.end(), coverage: world.observer.coverage() }
    }
}

impl Campaign {
    pub(crate) fn run(run: impl Fn(u64) -> Report + Sync, seeds: Range<u64>, threads: usize) -> Self {
        let (next, campaign) = (AtomicU64::new(seeds.start), Mutex::new(Self::default()));
        let work = || {
            while let Some(seed) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|seed| seeds.contains(seed)) {
                let report = run(seed);
                campaign.lock().add(seed, report);
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        campaign.into_inner()
    }

    fn add(&mut self, seed: u64, report: Report) {
        self.violations.extend(report.violation.map(|violation| (seed, violation)));
        report.coverage.into_iter().for_each(|(what, count)| *self.coverage.entry(what).or_default() += count);
        self.digest = self.digest.wrapping_add(report.digest);
    }
}

impl fmt::Display for Campaign {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, count) in &self.coverage {
            writeln!(formatter, "{count:>12}  {what}")?;
        }
        for (seed, violation) in &self.violations {
            writeln!(formatter, "seed {seed}: {violation}")?;
        }
        write!(formatter, "{} failed; digest {:016x}", self.violations.len(), self.digest)
    }
}
