"""The floors that requests bring, and how long they are waited for."""

from collections.abc import Callable
from typing import Any
from unittest import mock

import pytest
import urllib3
from conftest import Cluster

from tidewater import Client, Insert, Refused

# Each request's URL, and the seconds of silence that it allows.
Requests = list[tuple[str, float]]


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> Requests:
    seen: Requests = []
    send = urllib3.PoolManager.request

    def note(pool: urllib3.PoolManager, method: str, url: str, **options: Any) -> urllib3.BaseHTTPResponse:
        if "/v1/" in url:
            seen.append((url, options["timeout"].read_timeout))
        return send(pool, method, url, **options)

    monkeypatch.setattr(urllib3.PoolManager, "request", note)
    return seen


def test_a_new_client_leaves_its_first_floor_to_the_cluster(cluster: Cluster, requests: Requests) -> None:
    client = cluster.client()
    client.write([Insert(1, 2)])
    superstep = client.status().superstep
    assert "min_superstep" not in requests[-1][0]
    client.status()
    assert f"min_superstep={superstep}" in requests[-1][0]


def test_every_inquiry_is_given_longer_than_a_gateway_may_work_at_it(cluster: Cluster, requests: Requests) -> None:
    client = cluster.client()
    client.query("SELECT count(*) FROM edges")
    client.export("edges")
    client.lookup([1])
    for inquire in (client.suspects, client.ring, client.ring_of, client.contacts, client.reasons, client.evidence):
        inquire(1)
    assert [url for url, seconds in requests if seconds <= 35] == []


def test_an_id_without_calls_is_not_read_as_a_national_number(start: Callable[..., Cluster]) -> None:
    client = start("--region", "GB").client()
    client.flag(442079460000)
    assert client.subscriber(2079460000) is None and client.mark_of(2079460000).mark is None


def test_a_batch_whose_token_is_revoked_on_its_way_is_in_doubt(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    attempt = client._gateways._attempt

    def revoking(url: str, target: str, *rest: Any) -> object:
        response = attempt(url, target, *rest)
        if target.startswith("/v1/updates"):
            raise Refused(401, "revoked")
        return response

    monkeypatch.setattr(client._gateways, "_attempt", revoking)
    with pytest.raises(Refused) as refusal:
        client.write([Insert(1, 2)])
    assert refusal.value.in_doubt == 1


def test_a_handover_that_arrives_again_undoes_no_later_one(client: Client) -> None:
    with mock.patch.object(client._gateways, "_attempt", wraps=client._gateways._attempt) as attempt:
        client.hand_over("switch", to="stand-in")
    client.hand_over("switch", to="writer")
    with pytest.raises(Refused, match="another token since"):
        client._gateways._attempt(*attempt.call_args.args)
