"""Stored rules."""

import subprocess
import time
from collections.abc import Callable
from contextlib import nullcontext
from typing import Any

import pytest
import urllib3
from conftest import BINARY, PATIENCE, Cluster

import tidewater
from tidewater import Alerts, Client, Flag, Insert, Rule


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


@pytest.mark.parametrize("meanwhile", ["high", "other"])
@pytest.mark.parametrize("wanted", ["score >= 700", None])
def test_a_change_that_is_delayed_on_its_way_undoes_no_later_one(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, wanted: str | None, meanwhile: str
) -> None:
    client, send = Client(cluster.urls[0], patience=PATIENCE), urllib3.PoolManager.request
    client.rules.create("high", "score >= 800")

    def delay(pool: urllib3.PoolManager, method: str, url: str, **options: Any) -> urllib3.BaseHTTPResponse:
        if method == "POST":
            monkeypatch.undo()
            cluster.client().rules.create(meanwhile, "score >= 600", replace=True)
        return send(pool, method, url, **options)

    monkeypatch.setattr(urllib3.PoolManager, "request", delay)
    is_overtaken = meanwhile == "high"
    with pytest.raises(tidewater.Refused, match="changed the rule high") if is_overtaken else nullcontext():
        if wanted:
            client.rules.create("high", wanted, replace=True)
        else:
            client.rules.drop("high")
    stored = {rule.name: rule.when for rule in client.rules.list()}
    assert stored.get("high") == ("score >= 600" if is_overtaken else wanted)


def test_a_change_whose_answer_was_lost_does_not_undo_a_colleagues_way_back(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, send = Client(cluster.urls[0], patience=PATIENCE), urllib3.PoolManager.request
    client.rules.create("high", "score >= 800")

    def lose(pool: urllib3.PoolManager, method: str, url: str, **options: Any) -> urllib3.BaseHTTPResponse:
        response = send(pool, method, url, **options)
        if method == "POST":
            monkeypatch.undo()
            cluster.client().rules.create("high", "score >= 800", replace=True)
            raise urllib3.exceptions.ProtocolError("the answer is lost")
        return response

    monkeypatch.setattr(urllib3.PoolManager, "request", lose)
    with pytest.raises(tidewater.Refused, match="changed the rule high"):
        client.rules.create("high", "score >= 700", replace=True)
    assert client.rules.get("high").when == "score >= 800"
