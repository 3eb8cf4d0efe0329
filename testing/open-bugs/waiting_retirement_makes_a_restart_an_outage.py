#!/usr/bin/env python3
# It runs only with --all.
"""While a retirement waits because the others lack room, one restart of a worker stops all results until an operator acts.

`tidewater retire b` is accepted, and b rightly stays at work, since a alone could not hold the graph. Then a is killed and
restarted at once. Both workers are up and well, but no epoch is ever claimed, because b is never chosen for a new one.
Any of these passes: refusing the retirement, or going on with b until there is room. The control retires nobody.
"""

from core_kit import *

LIMIT = ("--memory-limit", "128MiB")
with Scene(workers=2) as cluster:
    cluster.begin(["a", "b"], *LIMIT)
    cluster.fill_memory(88)
    cluster.await_checkpoint()
    if not IS_CONTROL:
        cluster.spawn("retire", "b", "--url", cluster.url, log="retire.log")
    time.sleep(5)
    assert cluster.now().get("worker_count") == 2 and cluster.shows_an_update(10), "b was not needed"
    cluster.end("a")
    cluster.worker("a", *LIMIT)
    if cluster.shows_an_update(45):
        assert until(lambda: cluster.now().get("worker_count") == 2, 20), "a alone could hold the graph after all"
        verdict(False, "results are fresh again after a's restart")
    health = cluster.health().strip()
    assert all(cluster.processes[name].poll() is None for name in "ab")
    cluster.run("retire", "b", "--undo", "--url", cluster.url)
    after = "they came back" if cluster.shows_an_update(20) else "they still did not come back"
    verdict(True, f"no fresh results for 45 s with both workers up ({health}); after `retire --undo` {after}")
