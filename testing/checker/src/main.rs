//! The checker as a command. It exits with 0 if every promise held, 1 if one was broken, and 2 if it could not tell.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use tidewater_checker::{Error, Judge, Plan, Recorder, Verdict, history};

const REPORT_EVERY: Duration = Duration::from_secs(5);

/// Holds what a cluster's clients sent and got against each promise
#[derive(Parser)]
enum Command {
    /// Put a running cluster under load for a while, and judge it. The updates stay in its graph
    Run {
        /// How long to write for
        #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
        duration: Duration,
        #[command(flatten)]
        plan: Plan,
    },
    /// Judge a history again
    Check {
        /// A file that `run --history` wrote
        history: PathBuf,
    },
}

fn main() -> ExitCode {
    let verdict = match Command::parse() {
        Command::Run { duration, plan } => run(duration, plan),
        Command::Check { history } => check(&history),
    };
    match verdict {
        Ok(verdict) => {
            println!("{verdict}");
            ExitCode::from(u8::from(!verdict.is_clean()))
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}

fn run(duration: Duration, plan: Plan) -> Result<Verdict, Error> {
    let recorder = Recorder::start(plan)?;
    let (started, mut reported) = (Instant::now(), 0);
    while let Some(left) = duration.checked_sub(started.elapsed()) {
        thread::sleep(left.min(REPORT_EVERY));
        let progress = recorder.progress();
        eprintln!(
            "{:>5} s  acknowledged {}  gateways at {:?}  exported {}  moves {}",
            started.elapsed().as_secs(),
            progress.acknowledged,
            progress.cutoffs,
            progress.exported,
            progress.moves,
        );
        progress.violations[reported..].iter().for_each(|violation| eprintln!("VIOLATION of {violation}"));
        reported = progress.violations.len();
    }
    recorder.finish()
}

fn check(path: &Path) -> Result<Verdict, Error> {
    let mut judge = Judge::default();
    for event in history::load(path)? {
        judge.observe(event?);
    }
    Ok(judge.verdict())
}
