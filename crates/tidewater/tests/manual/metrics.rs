//! Every metric, from what a process of each role serves.

use std::process::Command;

use itertools::Itertools;
use tidewater_harness::{Ports, Process, wait_for};

use crate::{BINARY, assert_current, fetch, sentence, table};

const INTRODUCTION: &str = "# Metrics

Every process can serve metrics for Prometheus at `/metrics`. [Monitoring](../operating/monitoring.md) says how to collect them.
This page lists what a sound process serves from its start. A few more appear once there is something to say, and [that page](../operating/monitoring.md#metrics-that-appear-later) lists them.";

const MONITORING: &str = include_str!("../../../../docs/operating/monitoring.md");

/// What is served at a port, once it has a metric that comes last.
fn describe(role: &str, port: u16, last: &str) -> [String; 2] {
    let page = wait_for(last, || fetch(&format!("http://127.0.0.1:{port}/metrics")).filter(|it| it.contains(last)));
    let said = |prefix| page.lines().filter_map(move |line| line.strip_prefix(prefix)?.split_once(' '));
    // On a slow machine, those may have appeared by now.
    let (_, later) = MONITORING.split_once("## Metrics that appear later").unwrap();
    let metrics =
        said("# HELP ").zip_eq(said("# TYPE ")).filter(|((name, _), _)| !later.contains(&format!("`{name}`")));
    let rows = metrics.sorted().map(|((name, help), (_, kind))| {
        let samples = page.lines().filter_map(|line| line.strip_prefix(name));
        let mut labelled =
            samples.filter_map(|rest| rest.trim_start_matches("_total").trim_start_matches("_count").strip_prefix('{'));
        let labels = labelled.next().into_iter().flat_map(|rest| rest.split("\",")).filter_map(|it| it.split_once('='));
        let suffix = if kind == "counter" { "_total" } else { "" };
        [
            format!("`{name}{suffix}`"),
            kind.into(),
            labels.map(|(label, _)| format!("`{label}`")).join(", "),
            sentence(help),
        ]
    });
    [format!("## {role}"), table(["Metric", "Type", "Labels", "Meaning"], rows)]
}

#[test]
fn the_page_of_metrics_is_current() {
    let (folder, ports) = (tempfile::tempdir().unwrap(), Ports::reserve());
    let [gateway, coordinator, of_coordinator, of_worker, of_calls, of_alerts, unused] =
        [0, 1, 2, 3, 4, 5, 6].map(|it| ports.at(it));
    let start = |arguments: String| {
        let mut command = Command::new(BINARY);
        command.current_dir(&folder).env("TIDEWATER_URL", format!("http://127.0.0.1:{gateway}"));
        command.env("TIDEWATER_COORDINATORS", format!("127.0.0.1:{coordinator}")).env("TIDEWATER_STORE", "store");
        Process::spawn(command.args(arguments.split(' ')))
    };
    // A feed serves its metrics while it waits for Kafka.
    let kafka = format!("--kafka kafka://127.0.0.1:{unused}");
    let _processes = [
        start(format!("coordinator --listen 127.0.0.1:{coordinator} --metrics 127.0.0.1:{of_coordinator}")),
        start(format!("worker --dir worker --metrics 127.0.0.1:{of_worker}")),
        start(format!("gateway --listen 127.0.0.1:{gateway}")),
        start(format!("feed calls {kafka} --topic calls --metrics 127.0.0.1:{of_calls}")),
        start(format!("feed alerts {kafka} --topic alerts --threshold 500 --metrics 127.0.0.1:{of_alerts}")),
    ];
    for awaited in ["tidewater_log_copies", "tidewater_gateway_request_seconds_count", "tidewater_replica_epoch{"] {
        describe("", gateway, awaited);
    }
    let roles = [
        describe("Gateways", gateway, "tidewater_superstep "),
        describe("Coordinators", of_coordinator, "tidewater_ready 1"),
        describe("Workers", of_worker, "tidewater_ready 1"),
        describe("Feeds of calls", of_calls, "tidewater_ready"),
        describe("Feeds of alerts", of_alerts, "tidewater_ready"),
    ];
    assert_current("metrics.md", &[&[INTRODUCTION.into()], roles.as_flattened()].concat());
}
