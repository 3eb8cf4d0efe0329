//! Diagnostics go to standard error, for people or for a collector. `RUST_LOG` chooses how much.

use std::io::{IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicBool, Ordering};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

static JSON: AtomicBool = AtomicBool::new(false);

/// How diagnostics are written.
#[derive(Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    /// Write diagnostics as JSON, one object a line
    #[arg(long, global = true, env = "TIDEWATER_JSON_LOGS", display_order = 1000)]
    json_logs: bool,
}

impl Options {
    /// Sets up this process's diagnostics.
    pub fn install(&self) {
        JSON.store(self.json_logs, Ordering::Relaxed);
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        // It would complain of a gateway's certificate at every retry, in the words that the last error has anyway.
        let filter = filter.add_directive("rustls_platform_verifier=off".parse().expect("a valid directive"));
        // It would report a line that a full disk refuses to that same disk, and end the process when that fails too.
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr).log_internal_errors(false);
        if self.json_logs {
            logger.json().flatten_event(true).init();
        } else {
            logger.with_ansi(stderr().is_terminal()).with_target(false).init();
        }
    }
}

/// Whether this process writes JSON.
pub fn is_json() -> bool {
    JSON.load(Ordering::Relaxed)
}

/// Says, in one line, why this process is ending.
pub fn last_words(error: &anyhow::Error) {
    if is_json() {
        tracing::error!("{error:#}");
    } else {
        // The exit code must get through even if the words do not.
        drop(writeln!(
            stderr(),
            "error: {}{}",
            tidewater_command::terminal::harmless(&format!("{error:#}")),
            hint(error)
        ));
    }
}

/// The libraries' words for a wrong URL, such as "invalid HTTP version", say nothing of what to do.
fn hint(error: &anyhow::Error) -> &'static str {
    match error.downcast_ref() {
        Some(tidewater_client::Error::Unreachable { .. }) => {
            ". Is a cluster up at that --url? One with TLS needs https://, and perhaps --ca"
        }
        _ => "",
    }
}
