//! Every key of the settings file, from the help of its flag.

use clap::{Args, Command};
use tidewater_settings::{Cluster, Coordinator, Engine, Gateway, Security, Settings, Worker};

use crate::commands::meaning;
use crate::{assert_current, table};

const INTRODUCTION: &str = "# Settings

One TOML file can describe every node of a cluster. Name it with `--config` or `TIDEWATER_CONFIG`.
Each key is also a flag and an environment variable. A variable overrides the file, and a flag overrides both.
[deploy/tidewater.toml](../../deploy/tidewater.toml) is an example, and [changing settings](../operating/changes.md) says how a running cluster takes up new ones.";

fn section<T: Args>(name: &str, readers: &str) -> [String; 3] {
    let flags = T::augment_args(Command::new("section"));
    let rows = flags.get_arguments().filter(|flag| !flag.is_hide_set()).map(|flag| {
        // The cluster's name has another id as a flag, since a worker has a name too.
        let key = if flag.get_id() == name { "name" } else { flag.get_id().as_str() };
        let refusal = toml::from_str::<Settings>(&format!("{name}.{key} = {{}}")).unwrap_err();
        assert!(!refusal.message().contains("unknown field"), "{refusal}");
        let names = format!("`--{}`, `{}`", flag.get_long().unwrap(), flag.get_env().unwrap().display());
        [format!("`{key}`"), meaning(flag), names]
    });
    [format!("## `[{name}]`"), readers.into(), table(["Key", "Meaning", "Flag and variable"], rows)]
}

#[test]
fn the_page_of_settings_is_current() {
    let sections = [
        section::<Cluster>("cluster", "Every node reads these, to find the others."),
        section::<Engine>("engine", "These say what is computed. The coordinators read them, and tell the workers."),
        section::<Security>("security", "Every node reads these, for [TLS between nodes](../operating/tls.md)."),
        section::<Coordinator>("coordinator", "Only coordinators read these."),
        section::<Worker>("worker", "Only workers read these."),
        section::<Gateway>("gateway", "Only gateways read these."),
    ];
    assert_current("settings.md", &[&[INTRODUCTION.into()], sections.as_flattened()].concat());
}
