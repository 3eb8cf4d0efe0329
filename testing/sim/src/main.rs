//! Runs a range of seeds, or replays one with a trace.

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use tidewater_sim::{LogKind, Scenario};

/// Run the real engine in a simulated world, and check its promises
#[derive(Parser)]
struct Arguments {
    scenario: Scenario,
    /// What the nodes have for their logs
    #[arg(long, value_enum, default_value = "model")]
    log: LogKind,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run; without this, one is replayed with a trace
    #[arg(long)]
    count: Option<u64>,
    /// How many to run at once [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

fn main() -> ExitCode {
    let Arguments { scenario, log, seed, count, threads } = Arguments::parse();
    let has_passed = match count {
        Some(count) => {
            let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
            let campaign = scenario.campaign_with(log, seed..seed.saturating_add(count), threads);
            println!("{campaign}");
            campaign.violations.is_empty()
        }
        None => {
            let report = scenario.run_with(log, seed, true);
            let verdict = report.violation.as_ref().map_or("passed".into(), ToString::to_string);
            println!("{verdict}; digest {:016x}", report.digest);
            report.violation.is_none()
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
