#!/usr/bin/env python3
"""A gateway on an old copy of the logs answers reads from a worker that has since been replaced, and so from an older superstep than another gateway has shown.

It refuses writes, but takes the floor of a read that brings none from its own control log. That breaks promise 4 for a client that sends
no `min_superstep`. With --control it has the cluster's logs.
"""
# Its outcome depends on timing.
from by_hand import *

with ByHand(workers=1) as cluster:
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running()
    cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    copy = shutil.copytree(cluster.log, cluster.folder / "copy")
    # The worker must have finished every superstep that the copy knows of.
    assert cluster.status(cluster.must_write(["switch,2,insert,3,4,1,\n"]))
    cluster.await_checkpoint()

    cluster.processes["worker-0"].send_signal(signal.SIGSTOP)
    cluster.worker("worker-1")
    assert until(lambda: (cluster.status(0, 0.5) or {}).get("epoch", 0) > 1, 120)
    position = cluster.must_write(["switch,1,insert,1,2,1,\n"])
    assert cluster.status(position)
    # Or it would be given its place back.
    cluster.end("coordinator-0")
    cluster.processes["worker-0"].send_signal(signal.SIGCONT)
    cluster.gateway(1, "--log", cluster.log if IS_CONTROL else copy)

    status, newer = cluster.call(f"/v1/subscribers/1?min_cutoff={position}")
    assert status == 200
    older = until(lambda: (reply := cluster.call("/v1/subscribers/1", gateway=1))[0] == 200 and reply[1], 30)
    if not older:
        verdict(IS_CONTROL, f"that gateway answers no read: {cluster.health(1)}")
    verdict(older["superstep"] < newer["superstep"], f"one gateway answered from superstep {newer['superstep']}, and then the other from {older['superstep']}")
