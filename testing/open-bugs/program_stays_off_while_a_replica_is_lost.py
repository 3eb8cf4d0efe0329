#!/usr/bin/env python3
# It runs only with --all.
"""While one of two replicas is lost, a program that is off cannot be switched on, though the other replica is sound.

The score is switched off, and the one worker of replica 1 is then lost. `tidewater program on` is accepted, prints nothing,
and waits for a shadow in that replica, so every read of the score goes on getting 409 with the advice to run that very command.
With --other replica 0 is lost instead. With --control no worker is lost.
"""

from window_kit import *

with Scene(workers=1, replicas=2, engine='programs = ["fraud", "degrees"]') as cluster:
    cluster.begin("a", "--replica", 0)
    cluster.worker("b", "--replica", 1)
    cluster.await_running(replicas=2)
    assert cluster.status(send(cluster, calls([START] * 1_000))[-1]["position"])
    assert cluster.run("program", "off", "fraud", "--url", cluster.url).returncode == 0
    time.sleep(2)
    cluster.await_running(replicas=2)
    if not IS_CONTROL:
        cluster.end("a" if "--other" in sys.argv else "b")
    time.sleep(3)

    order = cluster.spawn("program", "on", "fraud", "--url", cluster.url, log="order.log")
    is_on = until(lambda: cluster.freshness(2) < 2 and cluster.call("/v1/subscribers/3")[0] == 200, 100, 1)
    is_refused = order.poll() not in (None, 0) and "replica" in cluster.output("order")
    verdict(
        not is_on and not is_refused,
        f"the score is {'on' if is_on else 'still off after 100 s'}, health is {cluster.health().strip()!r}, and the command said {cluster.output('order')!r}",
    )
