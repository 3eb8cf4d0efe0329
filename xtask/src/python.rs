//! The Python client, installed from its wheel as a user installs it, in an environment of its own under `target`; the
//! second generator of frauds; and the tests of the black-box test's checks.

use anyhow::Result;
use xshell::{Shell, cmd};

pub fn check(shell: &Shell) -> Result<()> {
    // This makes the binary just as the Rust tests do, so after those it has nothing to compile.
    crate::rust_tests::build(shell)?;
    cmd!(shell, "python3 -m venv target/venv").run()?;
    let tools = shell.current_dir().join("target/venv/bin");
    let folder = tempfile::tempdir()?;
    let wheel = crate::wheel::build(shell, &shell.current_dir().join("target/debug/tidewater"), folder.path())?;
    let _inside = shell.push_dir("python");
    let install = ["install", "--quiet", "--disable-pip-version-check"];
    // The version stays the same from one build to the next.
    cmd!(shell, "{tools}/pip {install...} --force-reinstall --no-deps {wheel}").run()?;
    let with_extras = format!("{}[tables,duckdb]", wheel.display());
    cmd!(shell, "{tools}/pip {install...} --requirement tests/requirements.txt {with_extras}").run()?;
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
