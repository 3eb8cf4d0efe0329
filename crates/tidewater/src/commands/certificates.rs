//! `tidewater certificates`: everything that a cluster needs for TLS, from a new authority of its own.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidewater_transport::Authority;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    /// The folder to write them to
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The names and addresses by which clients know the gateways
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', default_value = "localhost,127.0.0.1,::1")]
    hosts: Vec<String>,
    /// How long they are valid
    #[arg(long, default_value_t = 730, value_parser = clap::value_parser!(u64).range(1..=36_500))]
    days: u64,
}

pub fn run(Arguments { out, hosts, days }: Arguments) -> Result<()> {
    let files = issue(hosts, days)?;
    fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
    let out = out.canonicalize()?;
    if let Some((name, _)) = files.iter().find(|(name, _)| out.join(name).exists()) {
        bail!("{} exists already; choose another --out", out.join(name).display());
    }
    for (name, content) in files {
        tidewater_process::durable::write(&out.join(name), content)?;
    }

    let path = |name| toml::Value::from(out.join(name).to_string_lossy().as_ref());
    println!("# Valid for {days} days. Add this to every node's settings, and give clients authority.pem.");
    println!("[security]");
    println!("authority = {}", path("authority.pem"));
    println!("node_certificate = {}", path("node.pem"));
    println!("node_key = {}", path("node.key"));
    Ok(())
}

/// The name and the content of each file, from a new authority. Clients will know the gateways as `hosts`.
pub fn issue(hosts: Vec<String>, days: u64) -> Result<[(&'static str, String); 5]> {
    let authority = Authority::new(Duration::from_hours(24 * days))?;
    let (node, gateway) = (authority.node()?, authority.gateway(hosts).context("cannot use those --hosts")?);
    Ok([
        ("authority.pem", authority.certificate().into()),
        ("node.pem", node.certificate),
        ("node.key", node.key),
        ("gateway.pem", gateway.certificate),
        ("gateway.key", gateway.key),
    ])
}
