#!/usr/bin/env python3
"""A write that was taken while the store was out vanishes unnoticed if both logs lose it, and the workers that noted it lose their disks.

Nothing that is left has any trace of it. Its position is given to the next write, and a read at that position is answered without it. That breaks promises 1 and 5.
With --control a worker's disk returns once that has happened, and the cluster halts.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    copy, disk, receipts = cluster.folder / "copy", cluster.folder / "disks" / "worker-0", cluster.store / "receipts"
    start = lambda: (cluster.coordinator(0, "--failure-timeout", "3m"), cluster.gateway(0), cluster.worker("worker-0"))
    start()
    cluster.await_running(limit_s=120)
    assert cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]), 120)
    assert until(lambda: any("#" not in path.name for path in (disk / "milestones").glob("*-*")), 120)
    cluster.end()
    shutil.copytree(cluster.log, copy)
    shutil.copytree(cluster.store, cluster.folder / "store-before")

    # A link to itself gives errors.
    shutil.rmtree(receipts, ignore_errors=True), receipts.symlink_to(receipts)
    start()
    cluster.await_running(limit_s=120)
    answer = until(lambda: (reply := cluster.write(["analyst,0,flag,100,,,\n"]))[0] == 200 and reply[1], 120)
    cluster.end()

    # The store is left as if it had been out since the copy was made.
    for folder, before in (cluster.log, copy), (cluster.store, cluster.folder / "store-before"):
        shutil.rmtree(folder), before.rename(folder)
    disk.rename(cluster.folder / "disk")
    start()
    later = {"position": 0}
    while later["position"] < answer["position"]:
        later = until(lambda: (reply := cluster.write(["switch,1,insert,3,4,1,\n"]))[0] == 200 and reply[1], 120)
    assert cluster.status(later["position"], 120)
    if IS_CONTROL:
        cluster.end("worker-0")
        shutil.rmtree(disk), (cluster.folder / "disk").rename(disk)
        cluster.worker("worker-0")
        verdict(not until(lambda: "--accept-loss" in cluster.health(), 60), cluster.health())
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={answer['position']}&wait_ms=60000", timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}, and a later write at {later['position']}; a read of the flagged number gets {found}")
