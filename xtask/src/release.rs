//! An archive from which a user can start with no Rust: the binary, its documents, and its dependencies' licences.

use std::fmt::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde_json::Value;
use xshell::{Shell, cmd};

/// With OpenSSL compiled in, the binary needs only the C library.
const FEATURES: &str = "--features=tidewater/vendored-openssl";
const DOCUMENTS: [&str; 6] = ["README.md", "LICENSE", "CHANGELOG.md", "SECURITY.md", "docs", "deploy"];
/// The C libraries that crates bundle keep their licences in folders of their own.
const LICENCE_DEPTH: &str = "3";

pub fn build(shell: &Shell) -> Result<()> {
    cmd!(shell, "cargo build --release --locked {FEATURES}").run()?;
    let name = format!("tidewater-{}-{}-{}", env!("CARGO_PKG_VERSION"), std::env::consts::ARCH, std::env::consts::OS);
    let folder = Path::new("dist").join(&name);
    shell.remove_path(&folder)?;
    shell.create_dir(&folder)?;
    cmd!(shell, "cp -r target/release/tidewater {DOCUMENTS...} {folder}").run()?;
    shell.write_file(folder.join("THIRD-PARTY-LICENSES"), licences(shell)?)?;

    let _in_dist = shell.push_dir("dist");
    let archive = format!("{name}.tar.gz");
    cmd!(shell, "tar --create --gzip --owner=0 --group=0 --file {archive} {name}").run()?;
    shell.remove_path(&name)?;
    shell.write_file(format!("{archive}.sha256"), cmd!(shell, "sha256sum {archive}").read()? + "\n")?;
    println!("The release is dist/{archive}.");
    Ok(())
}

/// The licence of every crate that is linked into the binary, and those of the console's packages.
fn licences(shell: &Shell) -> Result<String> {
    let linked = cmd!(shell, "cargo tree --locked {FEATURES} --edges=normal,build --prefix=none").read()?;
    let metadata: Value = cmd!(shell, "cargo metadata --locked {FEATURES} --format-version=1").read()?.parse()?;
    let mut text = shell.read_file("console/dist/licenses.txt")?;
    for package in metadata["packages"].as_array().context("Cargo lists no packages")? {
        let field = |name: &str| package[name].as_str().unwrap_or_default();
        let title = format!("{} v{}", field("name"), field("version"));
        let is_linked = linked.lines().any(|line| line.split(" (").next() == Some(&title));
        if package["source"].is_null() || !is_linked {
            continue;
        }
        write!(text, "\n\n==== {title}, under {} ====\n", field("license"))?;
        let source = Path::new(field("manifest_path")).with_file_name("");
        let names = ["(", "-iname", "licen[cs]e*", "-o", "-iname", "copying*", "-o", "-iname", "notice*", ")"];
        for file in cmd!(shell, "find {source} -maxdepth {LICENCE_DEPTH} -type f {names...}").read()?.lines() {
            write!(text, "\n{}", String::from_utf8_lossy(&shell.read_binary_file(file)?))?;
        }
    }
    Ok(text)
}
