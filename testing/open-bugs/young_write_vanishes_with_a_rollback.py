#!/usr/bin/env python3
"""A write that no superstep has taken, and that is under a second old when every node stops, vanishes unnoticed if the update log then goes back.

Only the update log knew of it. Its position is given to the next write, and a read at that position is answered without it. That breaks
promises 1 and 5. With --control the log is left as it is.
"""
# Its outcome depends on timing.
from by_hand import *

with ByHand(workers=1) as cluster:
    updates, copy = cluster.log / "updates", cluster.folder / "copy"
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running()
    cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    cluster.end("worker-0")

    # A gateway notes a waiting write after a second, so a machine that was slower than that tries again.
    for number in range(100, 120):
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(updates, copy)
        began = time.monotonic()
        status, answer = cluster.write([f"analyst,{number},flag,{number},,,\n"])
        cluster.end("gateway-0")
        if status == 200 and time.monotonic() - began < 0.9:
            break
        cluster.gateway(0)
        assert until(lambda: cluster.write([f"warm,{number},unflag,1,,,\n"])[0] == 200, 60)
    else:
        sys.exit(2)
    cluster.end()

    if not IS_CONTROL:
        shutil.rmtree(updates)
        copy.rename(updates)
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    later = until(lambda: (reply := cluster.write(["switch,1,insert,3,4,1,\n"]))[0] == 200 and reply[1], 60)
    if not later:
        verdict(IS_CONTROL, "no write is taken")
    assert cluster.status(later["position"])
    found = cluster.call(f"/v1/subscribers/{number}?min_cutoff={answer['position']}")[0]
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}, and a later write at {later['position']}; a read of the flagged number gets {found}")
