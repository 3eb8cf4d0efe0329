//! The alert rules and the dashboard's queries, as Prometheus itself reads them.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use xshell::{Shell, cmd};

pub fn check(shell: &Shell) -> Result<()> {
    let _inside = shell.push_dir("deploy/monitoring");
    cmd!(shell, "promtool check rules rules.yaml").run()?;
    cmd!(shell, "promtool test rules rules.test.yaml").run()?;

    // Only queries in rules can be checked without a server, so each of the dashboard's is made into one.
    let dashboard: Value = shell.read_file("dashboard.json")?.replace("$__rate_interval", "1m").parse()?;
    let panels = dashboard["panels"].as_array().context("the dashboard has no panels")?;
    let queries = panels.iter().filter_map(|panel| panel["targets"].as_array()).flatten();
    let rule = |(query, number): (&Value, u32)| json!({"record": format!("query_{number}"), "expr": query["expr"]});
    let rules: Vec<_> = queries.zip(1..).map(rule).collect();
    ensure!(!rules.is_empty(), "the dashboard has no queries");
    let folder = shell.create_temp_dir()?;
    let file = folder.path().join("dashboard.yaml");
    shell.write_file(&file, json!({"groups": [{"name": "dashboard", "rules": rules}]}).to_string())?;
    Ok(cmd!(shell, "promtool check rules {file}").run()?)
}
