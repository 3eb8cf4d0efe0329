//! The bugs that are still open. Each has a script in `testing/open-bugs`, which is expected to fail.

use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::{acceptance, parallel};

const FOLDER: &str = "testing/open-bugs";
const ENVIRONMENT: &str = "target/open-bugs-venv";
const KNOWN_ISSUES: &str = "README.md";
/// A script with this line may pass, or fail to set its scene, by luck.
const TIMED: &str = "# Its outcome depends on timing.";
/// A script with this line takes minutes, depends on chance, or needs a program that is not installed for the tests.
const COSTLY: &str = "# It runs only with --all.";
/// How a script ends when it has shown its bug.
const SHOWN: i32 = 1;
const CORES_PER_SCRIPT: usize = 4;
/// Scripts choose their ports and cut links, so each has a network of its own.
const ISOLATED: [&str; 5] = ["--net", "sh", "-c", r#"ip link set lo up && exec timeout 15m "$@""#, "sh"];

/// The scripts' names. What they share has no `#!` line.
fn scripts(shell: &Shell) -> Result<Vec<String>> {
    let is_script = |path: &Path| shell.read_file(path).is_ok_and(|text| text.starts_with("#!"));
    let paths = shell.read_dir(FOLDER)?.into_iter().filter(|path| is_script(path));
    Ok(paths.filter_map(|path| Some(path.file_name()?.to_str()?.into())).collect())
}

/// Checks that the list of known issues links to every script.
pub fn check(shell: &Shell) -> Result<()> {
    let (page, mut unlisted) = (shell.read_file(KNOWN_ISSUES)?, scripts(shell)?);
    unlisted.retain(|name| !page.contains(&format!("({FOLDER}/{name})")));
    ensure!(unlisted.is_empty(), "{KNOWN_ISSUES} lacks: {}", unlisted.join(", "));
    Ok(())
}

/// Runs them against a release build, and the costly ones only if `all` are wanted.
pub fn run(shell: &Shell, all: bool) -> Result<()> {
    acceptance::build(shell)?;
    cmd!(shell, "python3 -m venv {ENVIRONMENT}").run()?;
    let install = ["install", "--quiet", "--disable-pip-version-check", "--requirement"];
    cmd!(shell, "{ENVIRONMENT}/bin/pip {install...} {FOLDER}/requirements.txt").run()?;
    cmd!(shell, "target/release/tidewater kafka jars").run()?;
    let as_root = (cmd!(shell, "id -u").read()? != "0").then_some("--map-root-user");
    let root = shell.current_dir();
    let mut scripts = scripts(shell)?;
    scripts.retain(|name| all || !shell.read_file(Path::new(FOLDER).join(name)).is_ok_and(|it| it.contains(COSTLY)));
    let outcomes = parallel::run(&scripts, CORES_PER_SCRIPT, |name| -> Result<_> {
        let script = root.join(FOLDER).join(name);
        let mut python = Command::new("unshare");
        python.args(as_root).args(ISOLATED).arg(root.join(ENVIRONMENT).join("bin/python")).arg("-B").arg(&script);
        let output =
            python.arg(root.join("target/release/tidewater")).env("PYTHONPATH", root.join("python/src")).output()?;
        let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
        let verdict = match output.status.code() {
            Some(SHOWN) => "failed, as expected",
            Some(0) => "PASSED",
            _ => "COULD NOT SET ITS SCENE",
        };
        println!("{name} {verdict}\n    {}", said.lines().last().unwrap_or_default());
        let is_expected = output.status.code() == Some(SHOWN) || std::fs::read_to_string(script)?.contains(TIMED);
        Ok((!is_expected).then(|| name.clone()))
    })?;
    let unexpected: Vec<String> = outcomes.into_iter().filter_map(Result::transpose).collect::<Result<_>>()?;
    ensure!(
        unexpected.is_empty(),
        "these no longer show their bugs; see {FOLDER}/README.md: {}",
        unexpected.join(", ")
    );
    Ok(())
}
