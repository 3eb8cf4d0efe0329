"""The analysts' questions, and the example that asks them."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import Cluster

from tidewater import Alerts, Client, Delayed, Edge, Gap, Insert, OtherCluster, Progress, Refused, Ring


def test_the_learned_score_answers_the_same_questions(start: Callable[..., Cluster]) -> None:
    client = start("--programs", "suspicion").client()
    client.write(Insert(src, dst, 9) for src in range(12) for dst in range(src))
    client.write(Insert(victim % 12, victim) for victim in range(100, 2_500))
    subscriber, why, ring, contacts = client.subscriber(2), client.reasons(2), client.ring_of(2), client.contacts(2)
    assert subscriber and why and ring and ring.ring and contacts
    assert subscriber.risk is None and subscriber.score == why.score > 500 and why.reasons[0].points > 0
    assert [client.screen(number).score for number in (2, "2", 999_999)] == [subscriber.score, subscriber.score, 0]
    assert (ring.ring.size, ring.ring.flagged, contacts.degree) == (12, 0, 211)
    assert {suspect.id for suspect in client.suspects(12).suspects} == set(range(12))
    first, *_ = client.review(3).queue
    assert (first.part, first.contacts, first.mass_caller) == ("top", 211, True)
    client.clear(first.id)
    assert first.id not in {item.id for item in client.review().queue}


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

    client.unflag(1, only_if="cleared")
    client.clear(1, only_if="unmarked")
    assert client.lookup([1]).subscribers[0].flagged
    client.unflag(1, only_if="flagged")
    assert not client.lookup([1]).subscribers[0].flagged
    client.flag(1)
    client.unflag(1)
    assert client.rings().rings[0].label == 5
    client.clear(6, 8)
    assert all(ring.label != 5 for ring in client.rings().rings) and client.subscriber(8) is None


def test_a_gateway_that_is_behind_is_never_believed(
    start: Callable[..., Cluster], monkeypatch: pytest.MonkeyPatch
) -> None:
    # A second cluster stands for a gateway that lags for as long as one likes, so the client must not tell them apart.
    monkeypatch.setattr("tidewater._gateways.Gateways._keep_to_one_cluster", lambda *_: None)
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


def test_alerts_go_on_in_another_cluster_after_a_gap(start: Callable[..., Cluster]) -> None:
    old, new = start(), start()
    client = old.client()
    running = (event for event in client.alerts(900) if not isinstance(event, Progress | Delayed))
    client.flag(1)
    saved = next(running).place
    client._gateways._urls = new.urls
    for gateway in ("gateway-0", "gateway-1"):
        old.signal(gateway, signal.SIGKILL)
    resumed = (event for event in new.client().alerts(900, after=saved) if not isinstance(event, Progress | Delayed))
    assert isinstance(next(running), Gap) and isinstance(next(resumed), Gap)
    new.client().flag(2)
    for event in next(running), next(resumed):
        assert isinstance(event, Alerts) and event.alerts[0].id == 2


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
    assert "2 scores 217" in report and "1 of its 4 members" in report
    assert "flagged 1 of its 2 live contacts, and risk comes through 1 more. 1" in report


def test_a_client_keeps_to_the_cluster_that_it_met_first(start: Callable[..., Cluster]) -> None:
    ours, theirs = start(), start()
    client = Client(ours.urls[0])
    met = client.status().cluster
    theirs.client().status()
    client._gateways._urls = theirs.urls[:1]
    with pytest.raises(OtherCluster, match=met):
        client.status()


def test_a_case_goes_from_a_written_number_to_a_flag_with_a_reason_and_evidence(
    start: Callable[..., Cluster],
) -> None:
    cluster = start("--region", "GB")
    client = cluster.client()
    caller, callee = client.number("07400 123456"), client.number("(202) 555-0143", region="US")
    assert (caller, callee) == (447400123456, 12025550143)
    client.write([Insert(caller, callee, 4, time=60)])
    client.flag(caller, reason="case 7 & more")
    assert '"reason":"case 7 & more"' in cluster.audit_log()
    mark = client.mark_of(caller).mark
    assert mark and (mark.state, mark.set_by, mark.reason) == ("flagged", None, "case 7 & more") and mark.set_at
    assert client.mark_of(callee).mark is None

    evidence = client.evidence_of(callee)
    assert evidence and evidence.edges == [Edge(caller, callee, 4, 60)] and evidence.program == "fraud"
    assert all(it.explanation and it.explanation.score == it.score for it in evidence.members)
    by_label = client.evidence(evidence.label)
    assert by_label and by_label.members == evidence.members and client.evidence_of(8) is None


def test_evidence_may_take_longer_than_other_answers(
    cluster: Cluster, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    assert client.evidence_of(1)
    monkeypatch.setattr("tidewater._gateways.SILENCE_LIMIT_SECONDS", 0.01)
    # A patient client would hide its giving up by trying again. A refusal is an answer too.
    impatient = Client(cluster.urls[0], patience=0)
    cluster.signal("gateway-0", signal.SIGSTOP)
    threading.Timer(0.2, cluster.signal, ("gateway-0", signal.SIGCONT)).start()
    with contextlib.suppress(Refused):
        assert impatient.evidence_of(1)
