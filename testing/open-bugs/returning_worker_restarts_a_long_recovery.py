#!/usr/bin/env python3
# It runs only with --all.
"""A recovery that has taken 300 s is thrown away, and begun again, as soon as a worker that was left out is back.

As in the drill, the store freezes for one machine, its worker is left out, and the store thaws. If that no longer evicts the
worker, it is killed and started again. A slow download stands in for a large graph, so that loading takes 330 s. In the control the
worker stays away. The limit is fixed in the code, so this script takes seven minutes."""

from store_kit import *

LOAD_S = 330
isolate()
with OnS3(workers=4, replicas=2) as cluster:
    cluster.start_nodes()
    cluster.load(20_000)
    cluster.trickle()
    time.sleep(10)
    replica = lambda: cluster.look()["replicas"][1]
    first, rank = replica()["epoch"], next(it["rank"] for it in replica()["workers"] if it["name"] == "w1-2")

    ends = []

    def slowly(path):
        body = cluster.s3("GET", path.removeprefix("/bucket"))[1]
        yield f'HTTP/1.1 200 OK\r\nETag: "1"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nContent-Length: {len(body)}\r\n\r\n'.encode()
        ends.append(time.monotonic() + LOAD_S)
        say("a slow download of", len(body), "bytes begins")
        while time.monotonic() < ends[0]:
            time.sleep(1)
            yield body[:1]
            body = body[1:]
        yield body

    for proxy in cluster.ways(["w1-0", "w1-1", "w1-3"]):
        proxy.hook = lambda method, path: (
            method == "GET"
            and re.search(rf"-{first}-\w+/\d+\.base-{rank}$", path)
            and replica()["epoch"] != first
            and slowly(path)
        )
    cluster.freeze(["w1-2"])
    if not (is_evicted := until(lambda: replica()["epoch"] != first, 40)):
        cluster.end("w1-2")
        assert until(lambda: replica()["epoch"] != first, 40)
    began, recovering = time.monotonic(), replica()["epoch"]
    time.sleep(10)
    assert not replica()["in_step"], "the load was not slow"
    if not IS_CONTROL:
        cluster.thaw()
        is_evicted or cluster.worker("w1-2")
    assert until(lambda: replica()["epoch"] != recovering or replica()["in_step"], LOAD_S + 60, 0.5), (
        "it never recovered"
    )
    took = time.monotonic() - began
    print(*cluster.lines("epoch"), sep="\n")
    is_wasted = replica()["epoch"] != recovering and took < LOAD_S - 5
    verdict(
        is_wasted,
        f"epoch {recovering} was "
        + (f"given up for epoch {replica()['epoch']}" if is_wasted else "in step")
        + f" after {took:.0f} s of a load of {LOAD_S} s",
    )
