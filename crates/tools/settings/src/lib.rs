//! One TOML file can describe every node of a cluster. Environment variables override it, and flags override those.
//!
//! Every setting is optional here, so that the layers can be laid over each other.
//! Defaults apply where a value is used.

mod model_file;
mod seats;
mod sections;
mod trimming;
mod values;
mod written;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
pub use model_file::read_model_file;
pub use seats::{LogPlace, SEATS_FOR_THREE_COPIES};
pub use sections::{Cluster, Coordinator, Engine, Gateway, Security, Worker, read_model_option};
use serde::{Deserialize, Serialize};
use tidewater_command::fatal::fatal;
use tidewater_protocol::memory::LIMIT_BYTES_MIN;
use toml::{Table, Value};
pub use values::{Endpoint, Name, Threads, Until, Window};
pub use written::Written;

/// A whole settings file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// What every node needs to find the others.
    pub cluster: Cluster,
    /// What is computed, and how.
    pub engine: Engine,
    /// TLS between nodes.
    pub security: Security,
    /// For workers only.
    pub worker: Worker,
    /// For coordinators only.
    pub coordinator: Coordinator,
    /// For gateways only.
    pub gateway: Gateway,
}

/// The flags that every role takes.
#[derive(Debug, clap::Args)]
pub struct CommonFlags {
    /// A TOML file of settings. Environment variables override it, and flags override those
    #[arg(long, env = "TIDEWATER_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
    #[command(flatten)]
    security: Security,
}

impl CommonFlags {
    /// The file, overridden by these flags and by a role's `own`.
    pub fn resolve(self, own: Settings) -> Result<Settings> {
        let Self { config, cluster, security } = self;
        Settings { cluster, security, ..own }.over_file(config.as_deref()).map_err(fatal)
    }
}

impl Settings {
    /// These settings, with the gaps filled from a file.
    pub fn over_file(self, file: Option<&Path>) -> Result<Self> {
        let mut settings = self;
        if let Some(file) = file {
            let text = std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))?;
            settings = settings.over(&Self::parse(&text).with_context(|| file.display().to_string())?)?;
        }
        if settings.worker.memory_limit.as_ref().is_some_and(|limit| limit.as_u64() < LIMIT_BYTES_MIN) {
            let least = LIMIT_BYTES_MIN >> 20;
            bail!("memory_limit must be at least {least}MiB, or even an empty worker might have no room for inserts");
        }
        Ok(settings)
    }

    /// `[engine]`, with the source of each search as an id.
    pub fn engine_with_ids(&self) -> Result<Engine> {
        let mut engine = self.engine.clone();
        self.gateway.region.as_deref().copied().unwrap_or_default().resolve_sources(&mut engine.programs)?;
        Ok(engine)
    }

    /// The settings in the text of a file.
    pub fn parse(text: &str) -> Result<Self> {
        toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })
    }

    fn over(self, base: &Self) -> Result<Self> {
        let mut merged = Table::try_from(base)?;
        for (name, section) in Table::try_from(self)? {
            if let (Some(Value::Table(base)), Value::Table(overrides)) = (merged.get_mut(&name), section) {
                base.extend(overrides);
            }
        }
        Ok(merged.try_into()?)
    }
}

/// A setting that has no default.
pub fn required<'a, T>(setting: &'a Option<T>, section: &str, key: &str) -> Result<&'a T> {
    setting.as_ref().ok_or_else(|| fatal(anyhow!("give --{key}, or `{key}` under [{section}]")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_override_replaces_one_key_and_leaves_its_neighbours() {
        let file = Settings::parse("[engine]\nwindow = '7d'\nplacement = 'hash'\n[worker]\nspare = true").unwrap();
        let flags = Settings::parse("[engine]\nwindow = '600s'").unwrap();
        let Settings { engine, worker, .. } = flags.over(&file).unwrap();
        assert_eq!(engine.window.unwrap().0, 600);
        assert_eq!(engine.placement.unwrap().to_string(), "hash");
        assert_eq!(worker.spare, Some(true));
    }

    #[test]
    fn the_examples_are_valid() {
        for (example, login) in [
            (include_str!("../../../../deploy/tidewater.toml"), "/etc/tidewater/kafka.properties"),
            (include_str!("../../../../deploy/kubernetes/tidewater.toml"), "/secrets/kafka.properties"),
        ] {
            Settings::parse(&example.replace(login, "/dev/null")).unwrap();
        }
    }

    #[test]
    fn a_mistake_is_named_in_one_line() {
        for (text, expected) in [
            ("[engine]\nwindwo = '7d'", "line 2: unknown field `windwo`, expected one of `programs`, `model`"),
            ("[engin]", "line 1: unknown field `engin`"),
            ("\n[engine]\nwindow = '0s'", "line 3: \"0s\" is not a window"),
            ("[engine]\nplacement = 'metis'", "line 2: there is no placement called \"metis\""),
            ("[cluster]\ncoordinators = ['one:7402', 'two']", "line 2: \"two\" is not HOST:PORT"),
            ("[cluster]\nname = 'a b'", "line 2: \"a b\" is not a name"),
            ("[worker]\nspare = 'yes'", "line 2: invalid type"),
            ("[worker", "line 1: "),
        ] {
            let error = Settings::parse(text).unwrap_err().to_string();
            assert!(error.starts_with(expected) && !error.contains('\n'), "{error}");
        }
    }
}
