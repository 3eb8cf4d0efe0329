//! What keeps strangers out of a local cluster: from wherever it is asked for, on every port, and at every later start.

use std::fs;
use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use clap::Parser;
use tidewater_settings::{Gateway, Security, Settings};
use tidewater_transport::Authority;

use super::folder::Folder;

/// What the cluster had at its last start, one on each line.
const PROTECTIONS_FILE: &str = "data/protections";
const KEY_FILES: [&str; 3] = ["data/authority.pem", "data/node.pem", "data/node.key"];
/// They never leave the folder, and their end would stop the cluster.
const KEY_LIFETIME: Duration = Duration::from_hours(24 * 36_500);

#[derive(Parser)]
struct Variables {
    #[command(flatten)]
    security: Security,
    #[command(flatten)]
    gateway: Gateway,
}

/// The settings for security and for gateways that the environment gives. The nodes do not inherit those variables.
pub fn from_environment() -> Result<Settings> {
    let Variables { security, gateway } = Variables::try_parse_from(["up"]).map_err(|error| {
        let words = error.to_string();
        anyhow!("in a TIDEWATER_ variable, {}", words.trim_start_matches("error: ").lines().next().unwrap_or_default())
    })?;
    Ok(Settings { security, gateway: Gateway { listen: None, ..gateway }, ..Settings::default() })
}

/// Closes the nodes' ports if the gateways have tokens, and refuses to start with less protection than last time.
pub fn secure(settings: &mut Settings, folder: &Folder) -> Result<()> {
    let Security { authority, node_certificate, node_key, .. } = &mut settings.security;
    if settings.gateway.tokens.is_some() && authority.is_none() && node_certificate.is_none() && node_key.is_none() {
        make_keys(folder)?;
        [*authority, *node_certificate, *node_key] = KEY_FILES.map(|name| Some(folder.join(name)));
    }
    let protections = [
        ("tokens", &settings.gateway.tokens),
        ("HTTPS", &settings.gateway.certificate),
        ("mutual TLS", &settings.security.authority),
    ];
    let present = Vec::from_iter(protections.into_iter().filter_map(|(name, file)| file.as_ref().map(|_| name)));
    let record = folder.join(PROTECTIONS_FILE);
    let earlier = match fs::read_to_string(&record) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        outcome => outcome.with_context(|| format!("cannot read {}", record.display()))?,
    };
    let lost = Vec::from_iter(earlier.lines().filter(|name| !present.contains(name)));
    if !lost.is_empty() {
        bail!(
            "this cluster had {}, and these settings do not; give its --config again, or to go without, delete {}",
            lost.join(" and "),
            record.display()
        );
    }
    if earlier.lines().count() < present.len() {
        folder.replace_durably(PROTECTIONS_FILE, &(present.join("\n") + "\n"))?;
    }
    Ok(())
}

/// They are kept from one start to the next, for workers that were added by hand.
fn make_keys(folder: &Folder) -> Result<()> {
    if KEY_FILES.iter().all(|name| folder.join(name).exists()) {
        return Ok(());
    }
    // Or a crash could leave a whole set that is partly old.
    KEY_FILES.iter().try_for_each(|name| folder.remove(name))?;
    let authority = Authority::new(KEY_LIFETIME)?;
    let node = authority.node()?;
    let contents = [authority.certificate(), &node.certificate, &node.key];
    KEY_FILES.iter().zip(contents).try_for_each(|(name, content)| folder.replace_durably(name, content))
}
