//! Every crate and every package of the console must be usable under permissive licences alone, so that nothing
//! copyleft gets in.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use spdx::{Expression, ParseMode};
use xshell::{Shell, cmd};

const PERMISSIVE: &[&str] = &[
    "0BSD",
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "BSL-1.0",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MIT-0",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
];

pub fn check(shell: &Shell) -> Result<()> {
    let format = "{p}|{l}|";
    let tree = cmd!(shell, "cargo tree --workspace --locked --prefix none --format {format}").read()?;
    require_permissive("crates", tree.lines().filter_map(|line| line.rsplit_once('|')?.0.split_once('|')).collect())?;

    let lock: Value = shell.read_file("console/package-lock.json")?.parse()?;
    let packages = lock["packages"].as_object().context("the console's lock file lists no packages")?;
    let licences = packages.iter().map(|(name, about)| (name.as_str(), about["license"].as_str().unwrap_or_default()));
    require_permissive("npm packages", licences.collect())
}

/// Takes each name with its licence.
fn require_permissive(kind: &str, libraries: BTreeSet<(&str, &str)>) -> Result<()> {
    ensure!(!libraries.is_empty(), "no {kind} were listed");
    let refused: Vec<_> = libraries.iter().filter(|(_, licence)| !is_permissive(licence)).collect();
    ensure!(refused.is_empty(), "these licences are not known to be permissive: {refused:#?}");
    eprintln!("{} {kind}, all under permissive licences", libraries.len());
    Ok(())
}

fn is_permissive(licence: &str) -> bool {
    let allows = |term: &spdx::LicenseReq| term.license.id().is_some_and(|id| PERMISSIVE.contains(&id.name));
    Expression::parse_mode(licence, ParseMode::LAX).is_ok_and(|expression| expression.evaluate(allows))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copyleft_passes_only_where_there_is_another_choice() {
        assert!(
            ["MIT/Apache-2.0", "MIT OR LGPL-2.1-or-later", "ISC AND (Apache-2.0 OR ISC)"]
                .into_iter()
                .all(is_permissive)
        );
        assert!(!["", "MPL-2.0", "MIT AND GPL-3.0-only", "home-made"].into_iter().any(is_permissive));
    }
}
