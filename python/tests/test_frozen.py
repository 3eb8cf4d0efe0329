"""Leaving a frozen gateway long before a request's own time limit."""

import socket

import pytest
from conftest import PATIENCE, Cluster

from tidewater import Client, Insert


def test_a_frozen_gateway_is_left_while_its_request_is_still_open(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tidewater._gateways.SILENCE_LIMIT_SECONDS", PATIENCE)
    monkeypatch.setattr("random.randrange", lambda _: 0)
    # The system accepts connections for a frozen process, and that is all.
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        client = Client([f"http://127.0.0.1:{frozen.getsockname()[1]}", *cluster.urls], patience=PATIENCE)
        client.write([Insert(1, 2)])
        frozen.settimeout(0)
        with frozen.accept()[0] as first:
            first.settimeout(0)
            # A request that had timed out would have closed its connection, and these reads would end.
            with pytest.raises(BlockingIOError):
                b"".join(iter(lambda: first.recv(4096), b""))
