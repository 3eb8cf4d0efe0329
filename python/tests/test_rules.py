"""Stored rules."""

from collections.abc import Callable

import pytest
from conftest import Cluster

import tidewater
from tidewater import Flag, Insert, Rule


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
