//! Proof that the simulator's checks can fail: each of a list of bugs is planted in a scratch copy, and must be caught.

mod bugs;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use self::bugs::{BUGS, Bug};

const COPY: &str = "target/mutants/source";
const SEEDS_AT_ONCE: u64 = 100;
/// No more seeds than `cargo test` runs, so what is caught here would be caught there.
const SCENARIOS: [(&str, u64); 10] = [
    ("calm", 400),
    ("hubs", 100),
    ("lost-machine", 100),
    ("zombie-epoch", 100),
    ("late-frames", 100),
    ("sick-worker", 100),
    ("sick-newcomer", 100),
    ("nobody-sick", 100),
    ("store-outage", 100),
    ("storm", 1000),
];

/// Checks that every bug still has its one place in the code.
pub fn check(shell: &Shell) -> Result<()> {
    let fits = |bug: &Bug| shell.read_file(bug.file).is_ok_and(|code| code.matches(bug.find).count() == 1);
    let stale: Vec<_> = BUGS.iter().filter(|bug| !fits(bug)).map(|bug| format!("{}: {}", bug.file, bug.name)).collect();
    ensure!(stale.is_empty(), "these planted bugs no longer fit their files:\n{}", stale.join("\n"));
    Ok(())
}

pub fn run(shell: &Shell) -> Result<()> {
    check(shell)?;
    let copy = Shell::new()?;
    shell.remove_path(COPY)?;
    copy.change_dir(shell.create_dir(COPY)?);
    for path in cmd!(shell, "git ls-files --cached --others --exclude-standard").read()?.lines() {
        copy.write_file(path, shell.read_binary_file(path)?)?;
    }
    ensure!(hunt(&copy)?.is_none(), "the simulator fails with no bug planted");

    let mut survivors = 0;
    println!("| Planted bug | Caught in | By these checks, in so many of {SEEDS_AT_ONCE} seeds |\n|---|---|---|");
    for Bug { name, file, find, replace } in BUGS {
        let original = copy.read_file(file)?;
        copy.write_file(file, original.replace(find, replace))?;
        let catch = hunt(&copy)?;
        survivors += usize::from(catch.is_none());
        println!("| {name} | {} |", catch.as_deref().unwrap_or("NOT CAUGHT |"));
        copy.write_file(file, original)?;
    }
    ensure!(survivors == 0, "{survivors} planted bugs were not caught");
    Ok(())
}

/// The first batch of seeds with any failure, and the checks that failed in it.
fn hunt(copy: &Shell) -> Result<Option<String>> {
    let build = cmd!(copy, "cargo build --quiet -p tidewater-sim --target-dir ..").quiet().ignore_status().output()?;
    ensure!(build.status.success(), "{}", String::from_utf8_lossy(&build.stderr));
    let simulator = copy.current_dir().join("../debug/tidewater-sim");
    for (scenario, seeds) in SCENARIOS {
        for first in (0..seeds).step_by(SEEDS_AT_ONCE as usize) {
            let range = [format!("--seed={first}"), format!("--count={SEEDS_AT_ONCE}")];
            let report =
                cmd!(copy, "{simulator} {scenario} {range...}").quiet().ignore_status().ignore_stderr().read()?;
            let mut checks = BTreeMap::<&str, usize>::new();
            for line in report.lines().filter(|line| line.starts_with("seed ")) {
                *checks.entry(line.split(['[', ']']).nth(1).unwrap_or(line)).or_default() += 1;
            }
            if !checks.is_empty() {
                let checks: Vec<String> = checks.iter().map(|(check, count)| format!("`{check}` {count}")).collect();
                return Ok(Some(format!("{scenario}, from seed {first} | {}", checks.join(", "))));
            }
        }
    }
    Ok(None)
}
