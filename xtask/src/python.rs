//! The Python client, installed as a user installs it, in an environment of its own under `target`; the
//! second generator of frauds; and the tests of the black-box test's checks.

use anyhow::Result;
use xshell::{Shell, cmd};

pub fn check(shell: &Shell) -> Result<()> {
    // This makes the binary just as the Rust tests do, so after those it has nothing to compile.
    crate::rust_tests::build(shell)?;
    cmd!(shell, "python3 -m venv target/venv").run()?;
    let tools = shell.current_dir().join("target/venv/bin");
    let _inside = shell.push_dir("python");
    let install = ["install", "--quiet", "--disable-pip-version-check"];
    cmd!(shell, "{tools}/pip {install...} --requirement tests/requirements.txt").arg(".[tables]").run()?;
    cmd!(shell, "{tools}/ruff format --check").run()?;
    cmd!(shell, "{tools}/ruff check").run()?;
    cmd!(shell, "{tools}/mypy").run()?;
    cmd!(shell, "{tools}/pytest").run()?;

    let _generator = shell.push_dir("../benchmarks/frauds");
    cmd!(shell, "{tools}/ruff format --check").run()?;
    cmd!(shell, "{tools}/ruff check").run()?;
    cmd!(shell, "{tools}/mypy").run()?;

    let _open_bugs = shell.push_dir("../../testing/open-bugs");
    cmd!(shell, "{tools}/ruff format --check").run()?;
    cmd!(shell, "{tools}/ruff check").run()?;

    let _folder = shell.push_dir("../blackbox");
    cmd!(shell, "{tools}/ruff format --check").run()?;
    cmd!(shell, "{tools}/ruff check").run()?;
    Ok(cmd!(shell, "{tools}/python -m unittest").run()?)
}
