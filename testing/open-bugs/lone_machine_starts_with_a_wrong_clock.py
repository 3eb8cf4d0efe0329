#!/usr/bin/env python3
"""A cluster on one machine that is started while its clock is far ahead empties its windowed graph for good.

Every node has the same wrong time and remembers no other, which is just what a start after a long outage looks like. One insert
without a time then moves the window. With --control the clock is right.
"""
from wrong_clock import *

with Machines(workers=1) as cluster:
    def boot(ahead):
        cluster.end()
        cluster.coordinator(0, env=cluster.clock(ahead))
        cluster.machine("ash", ahead)
        cluster.gateway(0, env=cluster.clock(ahead))
        cluster.await_running(limit_s=180)

    boot(0)
    before = cluster.punctual_calls(0)
    boot(YEAR)
    reply = cluster.send(["other,1,insert,5000,5001,1,\n"], 60)
    boot(0)
    after = cluster.punctual_calls(100)
    verdict(after < 200, f"{before} edges; one call with no time ({reply[0]}); the clock was mended, and 100 more calls were acknowledged; now {after} edges")
