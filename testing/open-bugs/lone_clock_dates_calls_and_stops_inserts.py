#!/usr/bin/env python3
"""A cluster's only machine dates a call by a clock that is behind. When two machines with right clocks have joined, punctual calls get 503 until `confirm-time`.

The newcomers' time would empty the graph, and they may share a bad time server. Nothing is lost. With --control every clock is right.
"""
from wrong_clock import *

with Machines(workers=1) as cluster:
    cluster.coordinator(0, "--failure-timeout=3m", env=cluster.clock(-YEAR))
    cluster.machine("ash", -YEAR)
    cluster.gateway(0, env=cluster.clock(-YEAR))
    cluster.await_running(limit_s=180)
    status, answer = cluster.send(["switch,0,insert,1,2,1,\n"], 180)
    assert status == 200 and cluster.status(answer["position"], 180), (status, answer)
    # This leaves the note of the time that the gateway would leave by itself, in a moment that nothing shows.
    assert until(lambda: cluster.run("confirm-time", "--url", cluster.url).returncode == 0, 120)
    cluster.end()

    cluster.workers = 3
    cluster.configure(1)
    cluster.machine("ash", -YEAR), cluster.machine("birch"), cluster.machine("cedar")
    cluster.coordinator(0, "--failure-timeout=3m")
    cluster.gateway(0)
    cluster.await_running(limit_s=300)
    call = lambda: [f"switch,1,insert,3,4,1,{int(time.time())}\n"]
    status, answer = cluster.send(call(), 15)
    if status != 200:
        assert until(lambda: cluster.run("confirm-time", "--url", cluster.url).returncode == 0, 120)
        assert cluster.send(call(), 180)[0] == 200
    verdict(status != 200, f"a punctual call got {status}: {answer}")
