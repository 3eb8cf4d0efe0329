//! Proof that the tests can fail: each of a list of bugs is switched on in a scratch copy, and must be caught.

mod bugs;
mod lane_rounds_bugs;
mod lanes_bugs;
mod log_bugs;
mod planting;
mod refill_bugs;
mod undo_bugs;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use heck::ToKebabCase;
use serde_json::Value;
use xshell::{Shell, cmd};

use self::bugs::BUGS;
use self::lane_rounds_bugs::LANE_ROUNDS_BUGS;
use self::lanes_bugs::LANES_BUGS;
use self::log_bugs::LOG_BUGS;
use self::planting::{Bug, SWITCH, plant};
use self::refill_bugs::REFILL_BUGS;
use self::undo_bugs::UNDO_BUGS;
use crate::parallel;

const COPY: &str = "target/mutants/source";
const SEEDS: &str = "testing/sim/tests/seeds.rs";
/// `crates/scoring/builtin/tests/repairs`, which lose workers at every hop.
const REPAIR_TESTS: &str = "the tests of repairs";
/// Their unit tests are for rules that other rules back up, so that no simulated cluster shows a break in one.
/// Those of `quorum` and `compute` are simulations of their own.
const UNIT_TESTED: [&str; 9] =
    ["compute", "shard", "publish", "exchange", "quorum", "lanes", "protocol", "worker", "coordinator"];

fn all_bugs() -> impl Iterator<Item = &'static Bug> {
    BUGS.iter().chain(UNDO_BUGS).chain(LOG_BUGS).chain(LANE_ROUNDS_BUGS).chain(LANES_BUGS).chain(REFILL_BUGS)
}

/// Checks that every bug still has its one place in the code, and its scenario.
pub fn check(shell: &Shell) -> Result<()> {
    let trials = Trial::all(shell)?;
    let fits = |bug: &Bug| {
        plant(&shell.read_file(bug.file)?, [bug].into_iter())?;
        ensure!(trials.iter().any(|trial| trial.name() == bug.caught_in), "{}: no test runs its scenario", bug.name);
        Ok(())
    };
    let stale = errors(&Vec::from_iter(all_bugs().map(fits)));
    ensure!(stale.is_empty(), "these planted bugs no longer fit:\n{}", stale.join("\n"));
    Ok(())
}

/// Tries the bugs whose names contain one of `names`, or all of them if there are no names.
pub fn run(shell: &Shell, names: &[String]) -> Result<()> {
    check(shell)?;
    let is_named = |bug: &Bug, name: &String| bug.name.to_lowercase().contains(&name.to_lowercase());
    for name in names {
        ensure!(all_bugs().any(|bug| is_named(bug, name)), "no planted bug has {name:?} in its name");
    }
    let chosen = Vec::from_iter(all_bugs().filter(|bug| names.is_empty() || names.iter().any(|it| is_named(bug, it))));
    let (trials, build) = (Trial::all(shell)?, Build::new(shell)?);

    println!("| Planted bug | Caught in | By |\n|---|---|---|");
    let catches = parallel::run(&chosen, 1, |bug| {
        let (likely, others): (Vec<_>, Vec<_>) = trials.iter().partition(|trial| trial.name() == bug.caught_in);
        for (number, &trial) in likely.iter().chain(&others).enumerate() {
            if number == likely.len() {
                eprintln!("{}: passed {}, so all other tests are tried", bug.name, bug.caught_in);
            }
            if let Some(failure) = build.failure(trial, Some(bug))? {
                println!("| {} | {trial} | {failure} |", bug.name);
                return Ok(trial);
            }
        }
        bail!("NOT CAUGHT: {}", bug.name)
    })?;

    // A bug was caught only if what failed with it passes without it.
    let failed = Vec::from_iter(BTreeSet::from_iter(catches.iter().flatten()));
    let controls = parallel::run(&failed, 1, |trial| match build.failure(trial, None)? {
        Some(failure) => bail!("{trial} fails with every bug off: {failure}"),
        None => Ok(()),
    })?;
    let failures = [errors(&catches), errors(&controls)].concat();
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    println!("\nAll {} were caught, by {} trials that pass with every bug off.", chosen.len(), controls.len());
    Ok(())
}

fn errors<T>(outcomes: &[Result<T>]) -> Vec<String> {
    outcomes.iter().filter_map(|outcome| Some(format!("{:#}", outcome.as_ref().err()?))).collect()
}

/// Something that `cargo test` runs too, so what is caught here would be caught there.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Trial {
    UnitTests(&'static str),
    Seed { seed: u64, scenario: String },
    RepairTests,
}

impl Trial {
    /// The first seed of every scenario comes before the second of any.
    fn all(shell: &Shell) -> Result<BTreeSet<Self>> {
        let tests = String::from_iter(shell.read_file(SEEDS)?.split_whitespace());
        let mut trials = BTreeSet::from([Self::RepairTests]);
        trials.extend(UNIT_TESTED.map(Self::UnitTests));
        for call in tests.split("passes(Scenario::").skip(1) {
            let mut arguments = call.split(',');
            let (variant, seeds) = arguments.next().zip(arguments.next()).context(SEEDS)?;
            let seed = |seed| Self::Seed { seed, scenario: variant.to_kebab_case() };
            trials.extend((0..seeds.parse::<u64>().context(SEEDS)?).map(seed));
        }
        Ok(trials)
    }

    fn name(&self) -> &str {
        match self {
            Self::Seed { scenario, .. } => scenario,
            Self::UnitTests(name) => name,
            Self::RepairTests => REPAIR_TESTS,
        }
    }
}

impl fmt::Display for Trial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Seed { seed, scenario } => write!(formatter, "{scenario}, seed {seed}"),
            Self::UnitTests(name) => write!(formatter, "the unit tests of {name}"),
            Self::RepairTests => formatter.write_str(REPAIR_TESTS),
        }
    }
}

/// The programs that were built from the copy with all the bugs, by their targets' names.
struct Build(BTreeMap<String, PathBuf>);

impl Build {
    fn new(shell: &Shell) -> Result<Self> {
        let copy = Shell::new()?;
        copy.change_dir(shell.create_dir(COPY)?);
        let paths = cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?;
        for path in paths.lines().filter(|path| shell.path_exists(path)) {
            let mut wanted = shell.read_binary_file(path)?;
            let mut bugs = all_bugs().filter(|bug| bug.file == path).peekable();
            if bugs.peek().is_some() {
                wanted = plant(str::from_utf8(&wanted)?, bugs)?.into_bytes();
            }
            // Cargo rebuilds whatever has been written.
            if !copy.read_binary_file(path).is_ok_and(|present| present == wanted) {
                copy.write_file(path, wanted)?;
            }
        }
        let packages = UNIT_TESTED.iter().chain(&["sim", "builtin"]).map(|name| format!("--package=tidewater-{name}"));
        let options =
            "--quiet --target-dir .. --config profile.dev.debug=false --message-format json-render-diagnostics";
        // Cargo builds a package's binaries along with its integration tests.
        let arguments = options.split(' ').chain(["--lib", "--test=repairs", "--test=seeds"]);
        let messages = cmd!(copy, "cargo test --no-run {arguments...} {packages...}")
            .env("RUSTFLAGS", "--cap-lints allow")
            .read()?;
        let executable = |line: &str| {
            let message: Value = line.parse().ok()?;
            Some((message["target"]["name"].as_str()?.into(), message["executable"].as_str()?.into()))
        };
        Ok(Self(messages.lines().filter_map(executable).collect()))
    }

    /// Names the first check or test that fails, if any does.
    fn failure(&self, trial: &Trial, bug: Option<&Bug>) -> Result<Option<String>> {
        let (target, arguments) = match trial {
            Trial::Seed { seed, scenario } => ("tidewater-sim".into(), format!("{scenario} --seed={seed} --count=1")),
            Trial::UnitTests(name) => (format!("tidewater_{name}"), "--test-threads=1".into()),
            Trial::RepairTests => ("repairs".into(), "--test-threads=1".into()),
        };
        let mut command = Command::new(self.0.get(&target).with_context(|| format!("{target} was not built"))?);
        command.args(arguments.split(' ')).env(SWITCH, bug.map_or("", |bug| bug.name));
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        for line in BufReader::new(child.stdout.take().context("it has no output")?).lines() {
            if let Some(name) = failed_check(&line?) {
                child.kill().and_then(|()| child.wait())?;
                return Ok(Some(format!("`{name}`")));
            }
        }
        let status = child.wait()?;
        Ok((!status.success()).then(|| status.to_string()))
    }
}

/// Reads a line of the simulator's report, or of a test binary's.
fn failed_check(line: &str) -> Option<&str> {
    match line.split_once(' ')? {
        ("seed", rest) => rest.split(['[', ']']).nth(1),
        ("test", rest) => rest.strip_suffix(" ... FAILED"),
        _ => None,
    }
}
