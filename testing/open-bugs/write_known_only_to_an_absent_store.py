#!/usr/bin/env python3
"""A write that no superstep has taken vanishes if the logs lose it, and the cluster then starts while the store is down.

Only the store has its receipt. Its position is given to the next write, and a read at that position is answered without it. That breaks promises 1 and 5.
With --control the store answers at the start, and the logs are refused.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    copy = cluster.folder / "copy"
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running(limit_s=120)
    assert cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]), 120)
    cluster.end()
    shutil.copytree(cluster.log, copy)

    cluster.coordinator(0), cluster.gateway(0)
    answer = until(lambda: (reply := cluster.write(["analyst,0,flag,100,,,\n"]))[0] == 200 and reply[1], 120)
    cluster.end()

    shutil.rmtree(cluster.log)
    copy.rename(cluster.log)
    for folder in [] if IS_CONTROL else [cluster.store / "receipts", cluster.store / "milestones"]:
        # A link to itself gives errors, where an empty folder would say that the objects are gone.
        folder.mkdir(exist_ok=True), folder.rename(cluster.folder / folder.name), folder.symlink_to(folder)
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    is_settled = lambda status, words: status == 200 or "not what it was" in str(words) or "rolled back" in cluster.output("coordinator-0")
    later = {"position": 0}
    while later["position"] < answer["position"]:
        status, later = until(lambda: is_settled(*(reply := cluster.write(["switch,1,insert,3,4,1,\n"]))) and reply, 120)
        if status != 200:
            verdict(False, "the logs that went back are refused")
    assert cluster.status(later["position"], 120)
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={answer['position']}&wait_ms=60000", timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}, and a later write at {later['position']}; a read of the flagged number gets {found}")
