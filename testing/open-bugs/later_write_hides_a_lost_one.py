#!/usr/bin/env python3
"""A write vanishes unnoticed if, within a second, the update log loses it under a running gateway, another record fills its place, and the gateway writes again.

The later write's receipt replaces the lost one's. A leader that is reading would notice, and so would the next one. Here the leader is frozen, and goes on before it has been missed.
That breaks promises 1 and 5. With --control it is restarted instead, and the cluster halts.
"""
# Its outcome depends on timing.
import signal

from by_hand import *

with ByHand(workers=1) as cluster:
    updates, copy = cluster.log / "updates", cluster.folder / "copy"
    write = lambda row, gateway: until(lambda: (reply := cluster.write([row], gateway=gateway))[0] == 200 and reply[1], 120)["position"]
    cluster.coordinator(0, "--failure-timeout", "3m")
    cluster.gateway(0), cluster.gateway(1), cluster.worker("worker-0")
    cluster.await_running(limit_s=120)
    for gateway in 0, 1:
        assert cluster.status(write(f"switch,{gateway},insert,1,2,1,\n", gateway), 120)
    cluster.processes["worker-0"].send_signal(signal.SIGSTOP)
    time.sleep(3)

    # The gateway notes this one, and then the last.
    write("switch,2,insert,1,2,1,\n", 0)
    shutil.copytree(updates, copy)
    lost = write("analyst,0,flag,100,,,\n", 0)
    for segment in copy.glob("*.log"):
        # The leader's open file must not keep the write.
        (updates / segment.name).write_bytes(segment.read_bytes())
    assert write("switch,3,insert,3,4,1,\n", 1) == lost
    last = write("switch,4,insert,5,6,1,\n", 0)
    time.sleep(5)

    if IS_CONTROL:
        cluster.end("worker-0"), cluster.worker("worker-0")
    else:
        cluster.processes["worker-0"].send_signal(signal.SIGCONT)
    has_halted = lambda: "halted" in cluster.health()
    assert until(lambda: has_halted() or cluster.status(last, 1), 120)
    if has_halted():
        verdict(False, cluster.health())
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={lost}&wait_ms=60000", timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 404, f"a flag was acknowledged at position {lost}, and a read of the flagged number gets {found}")
