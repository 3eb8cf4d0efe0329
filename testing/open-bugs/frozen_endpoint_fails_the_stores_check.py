#!/usr/bin/env python3
# It runs only with --all.
"""A worker checks its store by asking for an object that does not exist, and a miss is put to every endpoint in turn. So one frozen
endpoint uses up 5 s of the check's 6 s, every time. Here one of six endpoints is frozen for everyone, as in the drill, and one
machine's requests to the store take 0.25 s. That machine's worker is left out, and its replica is loaded again.
The control has the same slow link, and no frozen endpoint."""

from store_kit import *

isolate()
with OnS3(workers=3, replicas=2, endpoints=6) as cluster:
    cluster.start_nodes()
    cluster.load(20_000)
    cluster.trickle()
    for proxy in cluster.ways(["w1-2"]):
        proxy.hook = lambda *_: time.sleep(0.25)
    time.sleep(5)
    epochs = lambda: [replica["epoch"] for replica in cluster.look()["replicas"]]
    before, began = epochs(), time.monotonic()
    if not IS_CONTROL:
        cluster.freeze(endpoint=5)
    until(lambda: epochs() != before, 60, 0.5)
    took = time.monotonic() - began
    time.sleep(2)
    failures = len(cluster.lines("could not save", ["w1-2"]))
    verdict(
        epochs() != before,
        f"after {took:.0f} s and {failures} failed saves the epochs have gone from {before} to {epochs()}, and left out are {cluster.look()['left_out']}",
    )
