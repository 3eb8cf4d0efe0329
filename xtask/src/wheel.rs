//! One file that installs both the Python client and the binary.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use xshell::{Shell, cmd};

const TOOLS: [&str; 3] = ["auditwheel==6.8.2", "patchelf==0.19.3.0", "wheel==0.48.0"];
/// How the client's own wheel says that it runs anywhere.
const PURE: &str = "Root-Is-Purelib: true\nTag: py3-none-any";
/// The binary stays in the package, from where it finds its OpenSSL however the wheel was installed. This goes on the
/// PATH, and does not import the package, which would slow every command.
const LAUNCHER: &str = r#"#!python
import importlib.util
import os
import sys

package = os.path.dirname(importlib.util.find_spec("tidewater").origin)
os.execv(os.path.join(package, "bin", "tidewater"), sys.argv)
"#;

pub fn release(shell: &Shell, binary: Option<PathBuf>) -> Result<()> {
    if binary.is_none() {
        cmd!(shell, "cargo build --release --locked --bin tidewater").run()?;
    }
    let binary = binary.unwrap_or_else(|| shell.current_dir().join("target/release/tidewater"));
    let wheel = build(shell, &binary, &shell.create_dir("target/wheels")?.canonicalize()?)?;
    println!("Install it with: pip install '{}[tables,duckdb]'", wheel.display());
    Ok(())
}

/// Makes the wheel in the folder `out`, and gives its path.
pub fn build(shell: &Shell, binary: &Path, out: &Path) -> Result<PathBuf> {
    ensure!(binary.is_file(), "there is no binary at {}", binary.display());
    cmd!(shell, "python3 -m venv target/wheel-tools").run()?;
    let (tools, quiet) =
        (shell.current_dir().join("target/wheel-tools/bin"), ["--quiet", "--disable-pip-version-check"]);
    cmd!(shell, "{tools}/pip install {quiet...} {TOOLS...}").run()?;

    let scratch = tempfile::tempdir()?;
    let [client, unpacked, packed, repaired] =
        ["client", "unpacked", "packed", "repaired"].map(|step| scratch.path().join(step));
    cmd!(shell, "{tools}/pip wheel {quiet...} --no-deps --wheel-dir {client} ./python").run()?;
    cmd!(shell, "{tools}/wheel unpack --dest {unpacked}").arg(only_entry(shell, &client)?).run()?;

    let root = only_entry(shell, &unpacked)?;
    let part = |kind: &str| root.join(root.file_name().unwrap_or_default()).with_added_extension(kind);
    let (own, launcher) = (shell.create_dir(root.join("tidewater/bin"))?, part("data").join("scripts/tidewater"));
    cmd!(shell, "strip --strip-debug -o {own}/tidewater {binary}").run()?;
    shell.write_file(&launcher, LAUNCHER)?;
    cmd!(shell, "chmod +x {launcher}").run()?;
    shell.copy_file("LICENSE", part("dist-info"))?;
    let (description, architecture) = (part("dist-info").join("WHEEL"), cmd!(shell, "uname -m").read()?);
    let text = shell.read_file(&description)?;
    ensure!(text.contains(PURE), "the client's wheel is not tagged as expected: {text}");
    let native = format!("Root-Is-Purelib: false\nTag: py3-none-linux_{architecture}");
    shell.write_file(description, text.replace(PURE, &native))?;
    cmd!(shell, "{tools}/wheel pack {root} --dest-dir").arg(shell.create_dir(&packed)?).run()?;

    // This adds OpenSSL, and tags the wheel with the oldest glibc that it runs on, so that pip refuses an older one.
    let path = format!("{}:{}", tools.display(), shell.var("PATH")?);
    let repair = cmd!(shell, "{tools}/auditwheel repair --wheel-dir {repaired}").arg(only_entry(shell, &packed)?);
    repair.env("PATH", path).run()?;
    let wheel = only_entry(shell, &repaired)?;
    shell.copy_file(&wheel, out)?;
    Ok(out.join(wheel.file_name().unwrap_or_default()))
}

fn only_entry(shell: &Shell, folder: &Path) -> Result<PathBuf> {
    shell.read_dir(folder)?.pop().with_context(|| format!("nothing was made in {}", folder.display()))
}
