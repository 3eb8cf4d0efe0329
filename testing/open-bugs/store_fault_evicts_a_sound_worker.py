#!/usr/bin/env python3
# It runs only with --all.
"""A store that freezes for one machine gets that machine's worker left out, although the worker saves every checkpoint
through a peer. Its whole replica is then loaded again. The control freezes nothing."""

from store_kit import *

isolate()
with OnS3(workers=4, replicas=2) as cluster:
    cluster.start_nodes()
    cluster.load(20_000)
    cluster.trickle()
    time.sleep(5)
    epochs = lambda: [replica["epoch"] for replica in cluster.look()["replicas"]]
    before, saved, began = epochs(), cluster.metric("checkpoint_cutoff"), time.monotonic()
    if not IS_CONTROL:
        cluster.freeze(["w1-2"])
    until(lambda: epochs() != before, 60, 0.5)
    took = time.monotonic() - began
    time.sleep(2)
    verdict(
        epochs() != before,
        f"after {took:.0f} s the replicas' epochs have gone from {before} to {epochs()}, and left out are {cluster.look()['left_out']}",
    )
