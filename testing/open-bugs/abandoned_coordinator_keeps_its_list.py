#!/usr/bin/env python3
# It runs only with --all.
"""A change of coordinators that is given up stays in force, though every node is restarted with the old list.

A, B and C are the coordinators. C is down, so D is started with the list A, B, D. C turns out to be sound, so D is switched
off, and every node is restarted with the file that it always had. A and B ask for nothing, since their files are unchanged,
and C counts as replaced. Health says "running", and the loss of A then stops all writes.

With --control D never runs.
"""

from by_hand import *


def list_coordinators(cluster: ByHand, *numbers: int) -> None:
    cluster.configure(1)
    listed = json.dumps([f"127.0.0.1:{cluster.port + 2 + number}" for number in numbers])
    lines = cluster.settings.read_text().splitlines()
    cluster.settings.write_text(
        "\n".join(f"coordinators = {listed}" if line.startswith("coordinators") else line for line in lines)
    )


def start_all(cluster: ByHand) -> None:
    list_coordinators(cluster, 0, 1, 2)
    for number in range(3):
        cluster.coordinator(number, "--dir", cluster.folder / f"witness-{number}")
    cluster.gateway(0)
    cluster.worker("worker")
    assert cluster.shows_an_update(30), cluster.health()


with ByHand(workers=1) as cluster:
    start_all(cluster)
    cluster.await_checkpoint()
    cluster.end("coordinator-2")
    if not IS_CONTROL:
        list_coordinators(cluster, 0, 1, 3)
        cluster.coordinator(3, "--dir", cluster.folder / "witness-3")
        time.sleep(4)
    cluster.end()
    start_all(cluster)
    time.sleep(3)
    print(f"after a restart of every node: {cluster.status()['health']}")
    cluster.end("coordinator-0")
    if cluster.shows_an_update(30):
        verdict(False, "writes go on without A")
    verdict(True, f"30 s after the loss of A, with B and C running, no write is taken: {cluster.health()}")
