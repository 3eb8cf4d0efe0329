"""Ids, retries, tables and credentials."""

import signal
import subprocess
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from conftest import BINARY, PATIENCE, Cluster

from tidewater import Client, Expire, Insert, Refused, Unreachable

LAST_ID = 2**64 - 1


def edges(client: Client) -> list[tuple[int, ...]]:
    return sorted(tuple(row.values()) for row in client.export("edges").to_pylist())


def test_an_id_applies_once_and_a_bad_batch_not_at_all(cluster: Cluster) -> None:
    client = cluster.client()
    for first_seq in (0, 0, 5_000):
        cluster.client().write([Insert(0, LAST_ID, time=67)] * 25_000, source="switch", first_seq=first_seq)
    with pytest.raises(Refused) as refusal:
        client.write([Insert(3, 4), Insert(3, 4, weight=0)])
    assert (refusal.value.status, refusal.value.row) == (422, 2)
    client.write([Insert(5, 6), Expire(5, 6)])
    assert edges(client) == [(0, LAST_ID, 30_000, 60)]


def test_writes_and_reads_go_on_through_the_loss_of_either_gateway(cluster: Cluster) -> None:
    client, faults = cluster.client(), {5: signal.SIGKILL, 15: signal.SIGSTOP}
    for count in range(1, 21):
        if count in faults:
            cluster.signal(f"gateway-{client._gateways._turn}", faults[count])
        client.write([Insert(1, 2, time=67)])
        assert edges(client) == [(1, 2, count, 60)]


def test_frames_and_tables_go_in_and_come_out_whole(start: Callable[..., Cluster]) -> None:
    client, copy = start().client(), start().client()
    numbers = np.arange(25_000, dtype=np.uint64)
    when = pd.Timestamp("2026-01-01T01:00:00.9+01:00")
    frame = pd.DataFrame({"src": numbers, "dst": np.uint64(LAST_ID) - numbers, "time": when, "note": "ignored"})
    for _ in range(2):
        position = client.write_calls(frame, source="frame")
    assert edges(client) == [(number, LAST_ID - number, 1, 1_767_225_600) for number in range(25_000)]

    table = client.export("edges")
    assert int(table.schema.metadata[b"cutoff"]) == position
    copy.write_calls(table)
    assert edges(copy) == edges(client)
    client.flag(frame["dst"][0])
    assert client.export("subscribers").to_pandas().set_index("id")["score"][LAST_ID] == 1000
    assert len(client.lookup(frame["dst"][:9]).subscribers) == 9

    for columns, words in [
        ({"src": [1]}, "no column `dst`"),
        ({"src": [1.0], "dst": [2]}, "floats"),
        ({"src": [1, None], "dst": [2, 3]}, "missing values"),
        ({"src": [-1], "dst": [2]}, "does not fit"),
    ]:
        with pytest.raises(ValueError, match=words):
            client.write_calls(pa.table(columns))


def test_a_guarded_cluster_wants_its_authority_and_a_token(start: Callable[..., Cluster], tmp_path: Path) -> None:
    def make(*arguments: str) -> str:
        return subprocess.check_output([BINARY, *arguments], cwd=tmp_path, text=True)

    make("certificates", "--out", ".")
    token = make("token", "Rae", "--role", "reader", "--tokens", "tokens")
    files = {"certificate": "gateway.pem", "key": "gateway.key", "tokens": "tokens"}
    settings, authority = tmp_path / "settings.toml", tmp_path / "authority.pem"
    settings.write_text("[gateway]\n" + "".join(f"{key} = '{tmp_path / name}'\n" for key, name in files.items()))
    urls = start("--config", str(settings)).urls

    with Client(urls, token=token, ca=authority, patience=PATIENCE) as reader:
        assert reader.status().edges == 0
        with pytest.raises(Refused, match="403"):
            reader.flag(1)
    with pytest.raises(Refused, match="401"):
        Client(urls, ca=authority).status()
    with pytest.raises(Unreachable, match="certificate"):
        Client(urls, token=token, patience=0).status()
