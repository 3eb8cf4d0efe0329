//! Holds the crates to deny.toml, and the console's npm packages, which cargo-deny does not see, to the same licences.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use xshell::{Shell, cmd};

pub fn check(shell: &Shell) -> Result<()> {
    cmd!(shell, "cargo deny --workspace --locked check licenses bans sources").run()?;
    eprintln!("advisories: NOT RUN, as that needs RustSec's database; run `cargo deny check advisories`");

    let policy: Value = toml::from_str(&shell.read_file("deny.toml")?)?;
    let allowed = policy["licenses"]["allow"].as_array().context("deny.toml allows no licences")?;
    let lock: Value = shell.read_file("console/package-lock.json")?.parse()?;
    let packages = lock["packages"].as_object().context("the console's lock file lists no packages")?;
    for (name, about) in packages {
        let licence = &about["license"];
        ensure!(allowed.contains(licence), "deny.toml does not allow the licence of npm's {name:?}: {licence}");
    }
    Ok(())
}
