#!/usr/bin/env python3
"""If the update log loses a write that is waiting for a superstep while a gateway runs, the next write takes its place and hides the loss.

The gateway learns that the log is short only from the position that this next write is given. It refuses that once, but the record is in
the log, which now reaches the noted position. Nothing has the lost record's checksum. A node's trial append can fill the place too.
That breaks promises 1 and 5. With --control the log is left as it is.
"""
# Its outcome depends on timing.
from by_hand import *

with ByHand(workers=1) as cluster:
    updates, copy = cluster.log / "updates", cluster.folder / "copy"
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running()
    cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    cluster.end("worker-0")
    shutil.copytree(updates, copy)
    position = cluster.must_write(["analyst,0,flag,100,,,\n"])
    assert until(lambda: list(cluster.store.glob(f"milestones/*-{position}")), 60), "the write was never noted"

    if not IS_CONTROL:
        for file in copy.iterdir():
            file.replace(updates / file.name)
    later = until(lambda: (reply := cluster.write(["switch,1,insert,3,4,1,\n"]))[0] == 200 and reply[1], 30)
    if not later:
        verdict(IS_CONTROL, "no write is taken")
    cluster.worker("worker-0")
    assert cluster.status(later["position"])
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={position}")[0]
    verdict(found == 404, f"a flag was acknowledged at position {position} and noted; a read of the flagged number at that position gets {found}")
