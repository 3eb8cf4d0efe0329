#!/usr/bin/env python3
"""With workers on two machines, a gateway that starts while one clock is behind refuses punctual calls until that clock is mended.

The two have never agreed, so it cannot tell which is right. It goes by the earlier one, or by stream time, and answers 503.
Nothing is lost. If the wrong
clock is ahead, or the stream is live, only inserts without a time and bulk imports are refused. With --control both clocks are right.
"""
from wrong_clock import *

with Machines(workers=2) as cluster:
    cluster.machine("ash")
    cluster.machine("birch", -YEAR)
    cluster.coordinator(0, "--failure-timeout=3m")
    cluster.gateway(0)
    cluster.await_running(limit_s=180)
    cluster.end("gateway-0")
    cluster.gateway(0)
    cluster.await_running(limit_s=180)
    status, answer = cluster.send([f"switch,1,insert,1,2,1,{int(time.time())}\n"], 15)
    assert status == 200 or "clocks do not agree" in answer["detail"], (status, answer)
    verdict(status != 200, f"a punctual call got {status}")
