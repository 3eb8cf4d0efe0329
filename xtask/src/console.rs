//! The web console's checks: its style and types, that the committed bundle is current,
//! and a browser on a real cluster.

use anyhow::Result;
use xshell::{Shell, cmd};

pub fn test(shell: &Shell) -> Result<()> {
    // This makes the binary just as the Rust tests do, so after those it has nothing to compile.
    crate::rust_tests::build(shell)?;
    let _inside = shell.push_dir("console");
    cmd!(shell, "npm ci --no-audit --no-fund").run()?;
    cmd!(shell, "npm run check").run()?;
    Ok(cmd!(shell, "npm test").run()?)
}
