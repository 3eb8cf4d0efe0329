#!/usr/bin/env python3
"""A new cluster whose machines all have a clock that is far ahead, as from one bad time server, empties its windowed graph for good.

It knows no earlier time to hold them against, and a punctual sender's calls look like history. One insert without a time then moves the
window. With --control the clocks are right.
"""
from wrong_clock import *

with Machines(workers=3) as cluster:
    def edges_after(rows):
        status, answer = cluster.send(rows, 300)
        assert status == 200, (status, answer)
        return until(lambda: cluster.status(answer["position"]), 300)["edges"]

    cluster.coordinator(0, "--failure-timeout", "3m", env=cluster.clock(YEAR))
    for name in ("ash", "birch", "cedar"):
        cluster.machine(name, YEAR)
    cluster.gateway(0, env=cluster.clock(YEAR))
    cluster.await_running(limit_s=300)
    before = edges_after([f"switch,{seq},insert,{seq},{seq + 1},1,{int(time.time())}\n" for seq in range(100)])
    after = edges_after(["other,1,insert,5000,5001,1,\n"])
    verdict(after < before, f"{before} punctual calls, of which one call with no time left {after - 1}")
