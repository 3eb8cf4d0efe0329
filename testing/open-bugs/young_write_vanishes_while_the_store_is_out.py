#!/usr/bin/env python3
"""A write that is acknowledged while the store is out, just before every node stops, vanishes unnoticed if the update log then goes back.

The gateway could leave no receipt, so only the update log knew of it. Its position is given to the next write, and a read at that position is
answered without it. That breaks promises 1 and 5. With --control the store takes the receipt, and the log that went back is refused.
"""
# Its outcome depends on timing.
from by_hand import *

with ByHand(workers=1) as cluster:
    updates, copy, receipts = cluster.log / "updates", cluster.folder / "copy", cluster.store / "receipts"
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running()
    cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    cluster.end("worker-0")
    if not IS_CONTROL:
        # Nothing can be stored under a file.
        shutil.rmtree(receipts, ignore_errors=True)
        receipts.touch()

    # A gateway notes a waiting write in the control log after a second, so a machine that was slower than that tries again.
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

    IS_CONTROL or receipts.unlink()
    shutil.rmtree(updates)
    copy.rename(updates)
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    is_settled = lambda status, words: status == 200 or "not what it was" in str(words)
    status, later = until(lambda: is_settled(*(reply := cluster.write(["switch,1,insert,3,4,1,\n"]))) and reply, 120)
    if status != 200:
        verdict(False, "the log that went back is refused")
    assert cluster.status(later["position"])
    found = cluster.call(f"/v1/subscribers/{number}?min_cutoff={answer['position']}")[0]
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}, and a later write at {later['position']}; a read of the flagged number gets {found}")
