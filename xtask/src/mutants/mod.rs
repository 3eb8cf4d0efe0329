//! Proof that the simulator's checks can fail: each of a list of bugs is planted in a scratch copy, and must be caught.

mod bugs;
mod undo_bugs;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use xshell::{Shell, cmd};

use self::bugs::{BUGS, Bug};
use self::undo_bugs::UNDO_BUGS;
use crate::parallel;

const COPIES: &str = "target/mutants";
/// A build leaves most cores idle, so the builds of some bugs overlap the seeds of others.
const CORES_PER_BUG: usize = 8;
const SEEDS_AT_ONCE: u64 = 100;
/// No more seeds than `cargo test` runs, so what is caught here would be caught there.
const SCENARIOS: &[(&str, u64)] = &[
    ("calm", 400),
    ("hubs", 100),
    ("calm-converging", 150),
    ("drained-history", 20),
    ("live-resize", 60),
    ("needless-repairs", 120),
    ("repaired-losses", 120),
    ("undone-results", 10),
    ("abandoned-coordinator", 20),
    ("change-during-recovery", 20),
    ("common-floor", 60),
    ("hidden-floor", 20),
    ("overlapping-supersteps", 30),
    ("slow-link", 20),
    ("long-patchy-store", 10),
    ("passed-number", 20),
    ("unheard-worker", 20),
    ("orphaned-feed", 20),
    ("exposed-placement", 10),
    ("failing-shadow", 20),
    ("lagging-replica", 100),
    ("switching-feed", 100),
    ("resumed-feed", 30),
    ("lost-crossing", 20),
    ("unread-promotion", 10),
    ("promotion", 100),
    ("taking-turns", 100),
    ("differing-replica", 100),
    ("abandoned-replica", 20),
    ("lost-machine", 100),
    ("zombie-epoch", 100),
    ("late-frames", 100),
    ("sick-worker", 100),
    ("sick-newcomer", 100),
    ("nobody-sick", 100),
    ("store-outage", 100),
    ("lost-majority", 20),
    ("short-replica", 6),
    ("patchy-store", 10),
    ("few-anchors", 10),
    ("no-witness", 10),
    ("empty-witness", 10),
    ("absent-witnesses", 20),
    ("lost-write-without-store", 30),
    ("short-rollback", 20),
    ("mended-beyond-cutoff", 10),
    ("changed-witnesses", 10),
    ("late-store", 40),
    ("forgotten-supersteps", 30),
    ("returning-machine", 30),
    ("storm", 1000),
    ("lost-replica", 100),
    ("last-replica", 20),
    ("replicated-storm", 300),
    ("calm-fields", 80),
    ("waiting-fields", 15),
    ("calm-scored-fields", 40),
    ("resized-scored-fields", 10),
    ("remembering-gateway", 15),
];

/// Checks that every bug still has its one place in the code.
pub fn check(shell: &Shell) -> Result<()> {
    let fits = |bug: &Bug| shell.read_file(bug.file).is_ok_and(|code| code.matches(bug.find).count() == 1);
    let stale: Vec<_> = BUGS
        .iter()
        .chain(UNDO_BUGS)
        .filter(|bug| !fits(bug))
        .map(|bug| format!("{}: {}", bug.file, bug.name))
        .collect();
    ensure!(stale.is_empty(), "these planted bugs no longer fit their files:\n{}", stale.join("\n"));
    Ok(())
}

/// Plants the bugs whose names contain one of `names`, or all of them if there are no names.
pub fn run(shell: &Shell, names: &[String]) -> Result<()> {
    check(shell)?;
    let is_named = |bug: &Bug, name: &String| bug.name.to_lowercase().contains(&name.to_lowercase());
    for name in names {
        ensure!(BUGS.iter().chain(UNDO_BUGS).any(|bug| is_named(bug, name)), "no planted bug has {name:?} in its name");
    }
    let is_chosen = |bug: &&Bug| names.is_empty() || names.iter().any(|name| is_named(bug, name));
    let [chosen, chosen_for_undo] = [BUGS, UNDO_BUGS].map(|bugs| Vec::from_iter(bugs.iter().filter(is_chosen)));

    // Read once, so that work in the repository meanwhile changes no result.
    let paths = cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?;
    let paths = paths.lines().filter(|path| shell.path_exists(path));
    let source = paths.map(|path| Ok((path, shell.read_binary_file(path)?))).collect::<Result<Vec<_>>>()?;
    let copies = shell.create_dir(COPIES)?;
    for earlier in shell.read_dir(&copies)? {
        shell.remove_path(earlier.join("source"))?;
    }

    println!("| Planted bug | Caught in | By these checks, in so many of up to {SEEDS_AT_ONCE} seeds |\n|---|---|---|");
    let copy = |bug, thread: usize| write_copy(&copies.join(format!("{thread}/source")), &source, bug);
    let build = |bug, thread| Simulator::build(&copy(bug, thread)?);
    let outcomes = parallel::run(&chosen, CORES_PER_BUG, |&bug, thread| {
        let simulator = build(Some(bug), thread).context(bug.name)?;
        for &(scenario, seeds) in SCENARIOS {
            for first in (0..seeds).step_by(SEEDS_AT_ONCE as usize) {
                if let Some(checks) = simulator.failed_checks(scenario, first, seeds)? {
                    println!("| {} | {scenario}, from seed {first} | {checks} |", bug.name);
                    return Ok((scenario, first, seeds));
                }
            }
        }
        bail!("NOT CAUGHT: {}", bug.name)
    })?;

    // A bug was caught only if the seeds that failed with it pass without it.
    let simulator = build(None, 0)?;
    let mut failures: Vec<_> =
        outcomes.iter().filter_map(|outcome| Some(format!("{:#}", outcome.as_ref().err()?))).collect();
    for (scenario, first, seeds) in outcomes.into_iter().flatten().collect::<BTreeSet<_>>() {
        if let Some(checks) = simulator.failed_checks(scenario, first, seeds)? {
            failures.push(format!("{scenario}, from seed {first}, fails with no bug planted: {checks}"));
        }
    }

    let undo_outcomes = parallel::run(&chosen_for_undo, CORES_PER_BUG, |&bug, thread| {
        let failed = failed_repair_tests(&copy(Some(bug), thread)?).context(bug.name)?;
        ensure!(failed > 0, "NOT CAUGHT: {}", bug.name);
        println!("| {} | the tests of repairs | {failed} of them |", bug.name);
        Ok(())
    })?;
    failures.extend(undo_outcomes.iter().filter_map(|outcome| Some(format!("{:#}", outcome.as_ref().err()?))));
    if !chosen_for_undo.is_empty() && failed_repair_tests(&copy(None, 0)?)? > 0 {
        failures.push("the tests of repairs fail with no bug planted".into());
    }
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// Makes `folder` hold the source with this bug and no other. Files that are right already are left alone, so that
/// Cargo rebuilds only what differs from the folder's last build.
fn write_copy(folder: &Path, source: &[(&str, Vec<u8>)], bug: Option<&Bug>) -> Result<Shell> {
    let copy = Shell::new()?;
    copy.change_dir(copy.create_dir(folder)?);
    for (path, original) in source {
        let wanted = match bug.filter(|bug| bug.file == *path) {
            Some(bug) => &str::from_utf8(original)?.replace(bug.find, bug.replace).into_bytes(),
            None => original,
        };
        if !copy.read_binary_file(path).is_ok_and(|present| present == *wanted) {
            copy.write_file(path, wanted)?;
        }
    }
    Ok(copy)
}

/// Runs the tests that lose workers at every hop, and returns how many fail.
fn failed_repair_tests(copy: &Shell) -> Result<usize> {
    let test = || {
        cmd!(copy, "cargo test -p tidewater-builtin --test repairs --target-dir .. --config profile.dev.debug=false")
    };
    parallel::output(&mut test().arg("--no-run").into())?;
    let report = test().quiet().ignore_status().ignore_stderr().read()?;
    Ok(report.lines().filter(|line| line.ends_with("... FAILED")).count())
}

/// The simulator's binary, as built from one copy of the source.
struct Simulator(PathBuf);

impl Simulator {
    fn build(copy: &Shell) -> Result<Self> {
        let build = cmd!(copy, "cargo build --quiet -p tidewater-sim --target-dir .. --config profile.dev.debug=false");
        parallel::output(&mut build.into())?;
        Ok(Self(copy.current_dir().join("../debug/tidewater-sim")))
    }

    /// Runs a batch of seeds, all below `end`. If any fail, names the checks that did, and how often.
    fn failed_checks(&self, scenario: &str, first: u64, end: u64) -> Result<Option<String>> {
        let range = [format!("--seed={first}"), format!("--count={}", SEEDS_AT_ONCE.min(end - first))];
        let report = String::from_utf8(Command::new(&self.0).arg(scenario).args(range).output()?.stdout)?;
        let mut checks = BTreeMap::<&str, usize>::new();
        for line in report.lines().filter(|line| line.starts_with("seed ")) {
            *checks.entry(line.split(['[', ']']).nth(1).unwrap_or(line)).or_default() += 1;
        }
        let checks: Vec<_> = checks.iter().map(|(check, count)| format!("`{check}` {count}")).collect();
        Ok((!checks.is_empty()).then(|| checks.join(", ")))
    }
}
