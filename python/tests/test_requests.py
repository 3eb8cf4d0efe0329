"""The floors that requests bring, and how long they are waited for."""

from typing import Any

import pytest
import urllib3
from conftest import Cluster

from tidewater import Insert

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
