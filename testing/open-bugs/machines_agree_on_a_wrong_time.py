#!/usr/bin/env python3
"""Several machines that all start with a clock that is far ahead, as from one bad time server, empty a windowed graph for good.

That looks just like a start after a long outage, and a new gateway doubts only a lone machine. One insert without a time then moves the
window. The clocks here differ by seconds, so that the machines seem to have booted apart. With --control the clocks are right.
"""
from wrong_clock import *

with Machines(workers=3) as cluster:
    def boot(*aheads):
        cluster.end()
        cluster.coordinator(0, "--failure-timeout", "3m", env=cluster.clock(aheads[1]))
        for name, ahead in zip(("ash", "birch", "cedar"), aheads):
            cluster.machine(name, ahead)
        cluster.gateway(0, env=cluster.clock(aheads[1]))
        cluster.await_running(limit_s=300)

    def edges_after(rows):
        status, answer = cluster.send(rows, 300)
        assert status == 200, (status, answer)
        return until(lambda: cluster.status(answer["position"]), 300)["edges"]

    boot(0, 0, 0)
    before = edges_after([f"switch,{seq},insert,{seq},{seq + 1},1,\n" for seq in range(100)])
    boot(YEAR - 5, YEAR, YEAR + 5)
    after = edges_after(["other,1,insert,5000,5001,1,\n"])
    verdict(after < before, f"{before} edges; the machines started again, and one call with no time left {after}")
