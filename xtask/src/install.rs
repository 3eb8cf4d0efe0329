//! The tests use real Kafka, a real S3 server, real network faults and a real browser. This gets what those need.

use std::env;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

const CARGO_DENY: &str = "cargo-deny@0.22.3";
const NEXTEST: &str = "cargo-nextest@0.9.132";

/// A program, and the Debian package that has it.
const TOOLS: &[(&str, &str)] = &[
    ("make", "make"),
    ("c++", "g++"),
    ("pkg-config", "pkg-config"),
    ("java", "default-jre-headless"),
    ("mvn", "maven"),
    // Too old to build SeaweedFS, but the tests use it to fetch a Go that is not.
    ("go", "golang-go"),
    ("python3", "python3-venv"),
    ("promtool", "prometheus"),
    ("ip", "iproute2"),
    ("nft", "nftables"),
    ("npm", "npm"),
    ("chromium", "chromium"),
];

pub fn missing_tools(shell: &Shell) -> Result<()> {
    system_tools(shell)?;
    lint_tools(shell)?;
    test_tools(shell)
}

/// What the builds need, and all else that comes ready-made.
pub fn system_tools(shell: &Shell) -> Result<()> {
    for (command, component) in [("fmt", "rustfmt"), ("clippy", "clippy")] {
        if cmd!(shell, "cargo {command} --version").ignore_stderr().read().is_err() {
            cmd!(shell, "rustup component add {component}").run()?;
        }
    }
    install_packages(shell)
}

pub fn lint_tools(shell: &Shell) -> Result<()> {
    cargo_command(shell, "deny", CARGO_DENY)
}

/// A test would build the S3 server by itself, but that would starve those that run beside it.
pub fn test_tools(shell: &Shell) -> Result<()> {
    let s3_server = std::thread::spawn(tidewater_seaweed::weed);
    cargo_command(shell, "nextest", NEXTEST)?;
    ensure!(s3_server.join().is_ok(), "the S3 server could not be built");
    Ok(())
}

fn cargo_command(shell: &Shell, name: &str, package: &str) -> Result<()> {
    if cmd!(shell, "cargo {name} --version").ignore_stderr().read().is_err() {
        // Unoptimised, since it has little to compute and optimising it takes minutes.
        cmd!(shell, "cargo install --quiet --locked --debug {package}")
            .env("CARGO_PROFILE_DEV_DEBUG", "false")
            .run()?;
    }
    Ok(())
}

fn install_packages(shell: &Shell) -> Result<()> {
    let mut packages: Vec<_> = TOOLS.iter().filter(|(program, _)| !is_installed(program)).map(|tool| tool.1).collect();
    if cmd!(shell, "pkg-config --exists openssl").quiet().run().is_err() {
        packages.push("libssl-dev");
    }
    if packages.is_empty() {
        return Ok(());
    }
    ensure!(is_installed("apt-get"), "please install this system's equivalents of: {}", packages.join(", "));
    let sudo = (cmd!(shell, "id -u").read()? != "0").then_some("sudo");
    cmd!(shell, "env {sudo...} apt-get update -qq").run()?;
    let install = ["apt-get", "install", "-qq", "--no-install-recommends"];
    Ok(cmd!(shell, "env {sudo...} env DEBIAN_FRONTEND=noninteractive {install...} {packages...}").run()?)
}

fn is_installed(program: &str) -> bool {
    let path = env::var_os("PATH").unwrap_or_default();
    env::split_paths(&path).chain([PathBuf::from("/usr/sbin")]).any(|folder| folder.join(program).is_file())
}
