"""Stored rules."""

import subprocess
import time
from collections.abc import Callable

import pytest
from conftest import BINARY, PATIENCE, Cluster

import tidewater
from tidewater import Alerts, Flag, Insert, Rule


def test_a_rule_on_two_programs_is_stored_tried_replaced_and_dropped(start: Callable[..., Cluster]) -> None:
    with start("--programs", "fraud,degrees").client() as client:
        client.write([*(Insert(src, dst) for src in (1, 2, 3) for dst in (7, 8)), Flag(2), Insert(9, 3)])
        when, until = "out_degree >= 2 AND NOT flagged -- busy", "in_degree > 0"
        assert client.rules.create("busy", when, until=until) == Rule("busy", when, until)
        assert [row[0] for row in client.rules.test("busy").rows] == [1]
        with pytest.raises(tidewater.Refused, match="another rule"):
            client.rules.create("busy", "flagged")
        client.rules.create("busy", "flagged", replace=True)
        assert client.rules.list() == [Rule("busy", "flagged")]
        client.rules.drop("busy")
        with pytest.raises(KeyError):
            client.rules.drop("busy")


def test_a_rule_goes_on_while_an_earlier_program_that_lacks_its_columns_is_off(start: Callable[..., Cluster]) -> None:
    cluster = start("--programs", "fraud,degrees")
    client = cluster.client()
    client.rules.create("wide", "degree >= 2")
    subprocess.run([BINARY, "program", "off", "fraud", "--url", cluster.urls[0]], check=True)
    deadline = time.monotonic() + PATIENCE
    while client.status().programs[0].columns:
        assert time.monotonic() < deadline
    events = client.alerts_where("degree >= 2")
    client.write([Insert(1, 2), Insert(1, 3)])
    assert [alert["id"] for alert in next(it for it in events if isinstance(it, Alerts)).alerts] == [1]
    assert [row[0] for row in client.rules.test("wide").rows] == [1]
    assert client.rules.list() == [Rule("wide", "degree >= 2")]
    with pytest.raises(tidewater.Refused, match="409"):
        client.query("SELECT score FROM subscribers")
