"""The analysts' questions, and the example that asks them."""

import os
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster

from tidewater import Alerts, Client, Delayed, Edge, Gap, Progress, Refused, Ring


def test_every_question_is_answered(client: Client) -> None:
    subscriber, why, ring = client.subscriber(2), client.explain(2), client.ring_of(2)
    assert subscriber and why and ring and ring.ring
    assert subscriber.score == why.score == why.risk + why.ring_share == 217
    assert why.contributors[0].id == 1 and why.contributors[0].flagged
    assert client.rings().rings[0] == Ring(label=1, score=153, size=4, flagged=1)
    assert {member.id for member in ring.members} == {1, 2, 3, 4} and Edge(1, 2, 4, 60) in ring.edges
    by_label = client.ring(1)
    assert by_label and by_label.members == ring.members

    found = client.lookup([9, 8])
    assert [profile.score for profile in found.subscribers] == [1000] and found.missing == [8]
    assert {suspect.id for suspect in client.suspects().suspects} == {2, 3, 4, 5, 7}
    assert (client.status().vertices, client.status().edges) == (8, 10)
    assert [ask(8) for ask in (client.subscriber, client.explain, client.ring_of, client.ring)] == [None] * 4

    first = client.contacts(1, limit=2)
    assert first and first.next is not None
    last = client.contacts(1, start=first.next)
    assert last and last.next is None and [contact.id for contact in first.contacts + last.contacts] == [2, 3, 4]

    client.unflag(1)
    assert client.rings().rings[0].label == 5
    client.clear(6, 8)
    assert all(ring.label != 5 for ring in client.rings().rings) and client.subscriber(8) is None


def test_a_gateway_that_is_behind_is_never_believed(start: Callable[..., Cluster]) -> None:
    # A second cluster stands for a gateway that lags for as long as one likes.
    ahead, behind = start(), start()
    writer = ahead.client()
    for id in range(20):
        writer.flag(id)
        writer.status()
    behind.client().status()

    reader = Client([ahead.urls[0], behind.urls[0]], patience=0)
    reader._gateways._current = 0
    assert reader.status().vertices == 20
    reader._gateways._current = 1
    assert reader.status().vertices == 20

    waiting = Client(behind.urls[0], patience=0)
    waiting.include(20)
    with pytest.raises(Refused, match="no superstep that recent"):
        waiting.status()


def test_alerts_resume_on_another_gateway_and_admit_to_a_gap(cluster: Cluster) -> None:
    client = cluster.client()
    events = (event for event in client.alerts(900) if not isinstance(event, Progress | Delayed))

    def crossings() -> list[tuple[int, int, int]]:
        event = next(events)
        assert isinstance(event, Alerts)
        return [(alert.id, alert.previous_score, alert.score) for alert in event.alerts]

    client.flag(1, 2)
    assert crossings() == [(1, 0, 1000), (2, 0, 1000)]
    cluster.signal(f"gateway-{client._gateways._current}", signal.SIGKILL)
    client.unflag(2)
    assert crossings() == [(2, 1000, 0)]
    cluster.signal("worker-0", signal.SIGKILL)
    assert isinstance(next(events), Gap)


def test_alerts_watch_any_column(cluster: Cluster) -> None:
    client = cluster.client()
    events = client.alerts_for(1, program="fraud", column="flagged")
    client.flag(77)
    alerts = next(event.alerts for event in events if isinstance(event, Alerts))
    assert [(alert["id"], alert["previous_flagged"], alert["flagged"]) for alert in alerts] == [(77, False, True)]


def test_the_example_investigates_a_ring(cluster: Cluster, client: Client) -> None:
    client.status()
    command = [sys.executable, str(Path(__file__).parents[1] / "examples/investigate.py")]
    environment = {**os.environ, "TIDEWATER_URL": cluster.urls[client._gateways._current]}
    assert "Its ring scores" in subprocess.check_output(command, env=environment, text=True)
    report = subprocess.check_output([*command, "2"], env=environment, text=True)
    assert "2 scores 217" in report and "5 calls with 1 (flagged)" in report and "1 of its 4 members" in report
