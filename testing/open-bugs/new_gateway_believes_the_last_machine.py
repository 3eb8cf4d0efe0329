#!/usr/bin/env python3
"""A gateway that starts after a cluster has shrunk to one machine believes that machine's clock, and can empty a windowed graph for good.

Of two machines, one is down, and the other has come back with its clock far ahead. A gateway that had seen both would wait. One that
starts once the epoch has only the one takes it for a cluster of one machine. With --control the clock is right.
"""
from wrong_clock import *

with Machines(workers=2) as cluster:
    def boot(ahead, machines):
        cluster.end()
        cluster.coordinator(0, env=cluster.clock(ahead))
        for name in machines:
            cluster.machine(name, ahead)
        for _ in ("until the epoch is there", "and then anew"):
            if "gateway-0" in cluster.processes:
                cluster.end("gateway-0")
            cluster.gateway(0, env=cluster.clock(ahead))
            cluster.await_running(len(machines), limit_s=180)

    boot(0, ["ash", "birch"])
    before = cluster.punctual_calls(0)
    boot(YEAR, ["ash"])
    reply = cluster.send(["other,1,insert,5000,5001,1,\n"], 60)
    boot(0, ["ash", "birch"])
    after = cluster.punctual_calls(100)
    verdict(after < 200, f"{before} edges; one call with no time ({reply[0]}); the clock was mended, and 100 more calls were acknowledged; now {after} edges")
