#!/usr/bin/env python3
# It runs only with --all.
"""While the store is down, a worker whose loss was repaired is not taken back, though joining needs no store.
The control leaves the store up."""

from store_kit import *

isolate()
with OnS3(workers=4) as cluster:
    cluster.start_nodes()
    cluster.load(20_000)
    cluster.trickle()
    assert until(
        lambda: cluster.look()["repairs"]["protected_workers"] == 4 and cluster.metric("checkpoint_cutoff") > 0, 60
    )
    if not IS_CONTROL:
        cluster.weed.send_signal(signal.SIGSTOP)
    time.sleep(12)
    cluster.end("w0-2")
    assert until(lambda: cluster.look()["repairs"]["completed"] == 1, 20), "no repair"
    cluster.worker("w0-2")
    began = time.monotonic()
    is_back = until(lambda: cluster.look()["worker_count"] == 4, 75)
    took, roster = time.monotonic() - began, {it["name"]: it["state"] for it in cluster.look()["roster"]}
    cluster.weed.send_signal(signal.SIGCONT)
    assert until(lambda: cluster.look()["worker_count"] == 4, 60), "it stays out even with the store"
    verdict(
        not is_back,
        f"{took:.0f} s after its restart the worker was {roster['w0-2']}"
        + ("" if is_back else ", and it joined only once the store was back"),
    )
