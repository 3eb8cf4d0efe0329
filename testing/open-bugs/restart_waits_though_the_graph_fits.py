#!/usr/bin/env python3
# It runs only with --all.
"""After a restart of every node but one worker, the other waits for good, though it has room for the graph.

With --control the coordinators are restarted with `workers = 1`, which shows that there is room.
"""

from by_hand import *


def start(cluster: ByHand, workers: int) -> None:
    for number in (0, 1):
        cluster.coordinator(number, "--dir", cluster.folder / f"witness-{number}")
    cluster.gateway(0)
    for number in range(workers):
        cluster.worker(f"worker-{number}", "--memory-limit", "128MiB")


with ByHand(workers=2, engine='programs = ["fraud"]') as cluster:
    start(cluster, 2)
    cluster.await_running()
    for first in range(0, 3_000_000, 10_000):
        rows = [f"s,{n},insert,{n // 8},{n * 7919 % (first // 8 + 1000)},1,\n" for n in range(first, first + 10_000)]
        status = cluster.status(cluster.must_write(rows))
        if sum(worker["resident_bytes"] for worker in status["workers"]) > 175 << 20:
            break
    cluster.await_checkpoint()
    time.sleep(3)
    print(first, [worker["resident_bytes"] >> 20 for worker in cluster.status()["workers"]])
    cluster.end()
    if IS_CONTROL:
        cluster.workers = 1
        cluster.configure(1)
    start(cluster, 1)
    is_back = cluster.shows_an_update(20)
    if is_back:
        print(
            [worker["resident_bytes"] >> 20 for worker in cluster.status()["workers"]],
            cluster.write(["t,0,insert,1,2,1,\n"]),
        )
    verdict(not is_back, cluster.health())
