#!/usr/bin/env python3
# It runs only with --all.
"""While two of six endpoints are frozen, as with the loss of a zone, checkpoints are saved through the other four. But every worker
reports that it has no store, so a worker that restarts is not taken back. The control freezes only one."""

from store_kit import *

isolate()
with OnS3(workers=3, replicas=2, endpoints=6) as cluster:
    cluster.start_nodes()
    cluster.load(10_000)
    cluster.trickle()
    for endpoint in [5] if IS_CONTROL else [4, 5]:
        cluster.freeze(endpoint=endpoint)
    time.sleep(12)
    has = lambda workers: (it := cluster.look()["replicas"][1])["in_step"] and it["worker_count"] == workers
    cluster.end("w1-1")
    assert until(lambda: has(2), 40)
    time.sleep(8)
    cluster.worker("w1-1")
    began = time.monotonic()
    is_back = until(lambda: has(3), 90)
    state, age = (
        {it["name"]: it["state"] for it in cluster.look()["roster"]}["w1-1"],
        cluster.metric("checkpoint_age_seconds"),
    )
    assert age < 15, "the store does not work"
    verdict(
        not is_back,
        f"{time.monotonic() - began:.0f} s after its restart the worker is {state}, and the newest checkpoint is {age:.0f} s old",
    )
