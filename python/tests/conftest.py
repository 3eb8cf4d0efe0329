"""Real clusters for the tests. TIDEWATER_BINARY names the binary, which is by default the dev build."""

import json
import os
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

import tidewater

BINARY = os.environ.get("TIDEWATER_BINARY", str(Path(__file__).parents[2] / "target/debug/tidewater"))
# Only a failing test waits this long.
PATIENCE = 180.0


class Cluster:
    """`tidewater up`, once its gateways listen."""

    def __init__(self, folder: Path, cleanup: ExitStack, options: tuple[str, ...]) -> None:
        self._report = folder / "cluster.json"
        workers = () if "--workers" in options else ("--workers", "2")
        command = [BINARY, "up", "--dir", str(folder), "--port", str(_free_ports(cleanup)), *workers, *options]
        # Most tests date their calls in the past.
        environment = os.environ | {"TIDEWATER_TAKE_OLD_CALLS": "true"}
        supervisor = cleanup.enter_context(subprocess.Popen(command, env=environment))
        cleanup.callback(supervisor.kill)
        deadline = time.monotonic() + PATIENCE
        while not self._report.exists():
            assert supervisor.poll() is None and time.monotonic() < deadline, "the cluster did not start"
            time.sleep(0.02)
        self.urls: list[str] = json.loads(self._report.read_text())["gateways"]

    def client(self) -> tidewater.Client:
        return tidewater.Client(self.urls, patience=PATIENCE)

    def audit_log(self) -> str:
        return "".join(file.read_text() for file in self._report.parent.glob("data/*.audit"))

    def signal(self, name: str, number: int) -> None:
        nodes = json.loads(self._report.read_text())["nodes"]
        os.kill(next(node["pid"] for node in nodes if node["name"] == name), number)


def _free_ports(cleanup: ExitStack) -> int:
    """Claims a block of ports as the Rust tests do, by listening on its last."""
    for first in range(10_100, 32_000, 1_000):
        try:
            cleanup.enter_context(socket.create_server(("127.0.0.1", first + 99)))
            for port in range(first, first + 4):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            continue
    raise OSError("no block of ports is free")


@pytest.fixture
def start(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    with ExitStack() as cleanup:

        def start_one(*options: str) -> Cluster:
            # Most tests expect `fraud`'s results, which can be worked out by hand.
            programs = () if "--programs" in options else ("--programs", "fraud")
            return Cluster(tmp_path_factory.mktemp("cluster"), cleanup, options + programs)

        yield start_one


@pytest.fixture
def cluster(start: Callable[..., Cluster]) -> Cluster:
    return start()


@pytest.fixture
def client(cluster: Cluster) -> tidewater.Client:
    """A client of a cluster that holds the test vector of docs/reference/scoring.md."""
    client = cluster.client()
    first_ring = [(1, 2, 4), (2, 1, 1), (2, 3, 2), (3, 1, 1), (1, 4, 3), (3, 4, 1)]
    calls = [*first_ring, (4, 5, 1), (5, 6, 9), (6, 7, 2), (7, 5, 1)]
    client.write(tidewater.Insert(src, dst, weight, time=60) for src, dst, weight in calls)
    client.flag(1, 6, 9)
    return client
