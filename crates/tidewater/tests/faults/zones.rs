//! Each of three zones is lost in turn, with its coordinators, gateway and replica.

use serde_json::Value;
use tidewater_harness::{Node, wait_for};

use crate::fixture::{Fixture, WINDOW, get};

/// Waits until a gateway says of the layout that it survives any zone's loss, or that it does not.
#[track_caller]
fn await_layout(gateway: &str, survives: bool) {
    wait_for(&format!("a status in which `survives` is {survives}"), || {
        let status = get(&format!("{gateway}/v1/status")).ok()?;
        let zones = status["zones"].as_array().filter(|zones| !zones.is_empty())?;
        let is_harmless = |zone: &Value| zone["harms"] == Value::Array(Vec::new()) && zone["unjudged"][2].is_null();
        (survives == (zones.len() == 3 && zones.iter().all(is_harmless))).then_some(())
    });
}

#[test]
fn each_zone_is_lost_and_returns() {
    let fixture = Fixture::start(&["--zones=3", "--workers=2", WINDOW]);
    for number in 0..3 {
        let zone = format!("zone-{number}");
        let gateway_elsewhere = &fixture.cluster.gateways()[usize::from(number == 0)];
        await_layout(gateway_elsewhere, true);
        let mut nodes = fixture.cluster.nodes();
        nodes.retain(|node| node.zone.as_ref() == Some(&zone));
        assert_eq!(nodes.len(), [5, 5, 1][number], "{nodes:?}");

        // Frozen nodes stay away, where dead ones would be started again at once.
        nodes.iter().for_each(Node::freeze);
        fixture.carry_on_somewhere(&format!("losing {zone}"));
        await_layout(gateway_elsewhere, false);
        nodes.iter().for_each(if number == 1 { Node::kill } else { Node::thaw });
        fixture.carry_on(&format!("the return of {zone}"));
    }
    await_layout(&fixture.cluster.gateways()[0], true);
    fixture.assert_promises_held();
}

#[test]
fn the_status_knows_which_zones_the_log_cannot_do_without() {
    let fixture = Fixture::start(&["--zones=3", "--workers=1", WINDOW]);
    let await_critical = |wanted: &[&str]| {
        wait_for(&format!("a status in which the log needs {wanted:?}"), || {
            let status = get(&format!("{}/v1/status?min_superstep=0", fixture.cluster.gateways()[0])).ok()?;
            let zones = status["zones"].as_array()?;
            let critical = zones.iter().filter(|zone| zone["harms"].to_string().contains("writes would stop"));
            (zones.len() == 3 && critical.map(|zone| &zone["zone"]).eq(wanted)).then_some(())
        });
    };
    let coordinators = ["coordinator-0", "coordinator-1"].map(|name| fixture.node(name));
    await_critical(&[]);
    coordinators[0].freeze();
    await_critical(&["zone-1"]);
    coordinators[1].freeze();
    await_critical(&["zone-0", "zone-1", "zone-2"]);
    coordinators.iter().for_each(Node::thaw);
    await_critical(&[]);
}
