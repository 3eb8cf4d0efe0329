//! The Rust tests. `.config/nextest.toml` says which of them have time limits, and how many slots each takes.
//!
//! Every command selects the whole workspace, or Cargo would choose other features and build again.

use anyhow::{Result, bail};
use xshell::{Shell, cmd};

use crate::cores::Cores;
use crate::failures;

/// The harness adds a report to this file for each cluster whose test fails. They belong in the last lines.
pub const POST_MORTEMS: &str = "target/post-mortems.txt";

/// How much of a core an ordinary test of a cluster keeps busy. The timed tests book slots of this size.
const CLUSTER_CORE_PERCENT: usize = 125;

/// Builds all the tests, and the binary that they start.
pub fn build(shell: &Shell) -> Result<()> {
    Ok(cmd!(shell, "cargo test --workspace --locked --no-run --quiet").run()?)
}

/// Runs the tests that a busy machine cannot fail.
pub fn untimed(shell: &Shell) -> Result<()> {
    nextest(shell, "untimed", Cores::given()?.count())
}

/// Runs the examples in the documentation, which nextest does not.
pub fn examples(shell: &Shell) -> Result<()> {
    Ok(cmd!(shell, "cargo test --workspace --locked --no-fail-fast --quiet --doc").run()?)
}

/// Runs the tests that may have time limits.
pub fn timed(shell: &Shell) -> Result<()> {
    nextest(shell, "timed", (Cores::given()?.count() * 100 / CLUSTER_CORE_PERCENT).max(1))
}

/// Has the test that the manual's reference is current write it instead.
pub fn write_reference(shell: &Shell) -> Result<()> {
    Ok(cmd!(shell, "cargo test --workspace --locked --test manual").env("WRITE_REFERENCE", "1").run()?)
}

fn nextest(shell: &Shell, profile: &str, slots: usize) -> Result<()> {
    let slots = slots.to_string();
    let nextest = cmd!(shell, "cargo nextest run --workspace --locked --profile {profile} --test-threads {slots}");
    let report = format!("target/nextest/{profile}/junit.xml");
    shell.remove_path(&report)?;
    let Err(error) = nextest.env("TIDEWATER_POST_MORTEMS", shell.current_dir().join(POST_MORTEMS)).run() else {
        return Ok(());
    };
    let causes = shell.read_file(&report).map_err(Into::into).and_then(|report| failures::describe(&report));
    bail!("{error}\n{}", causes.unwrap_or_else(|unread| format!("its report cannot be read: {unread}")).trim_end())
}
