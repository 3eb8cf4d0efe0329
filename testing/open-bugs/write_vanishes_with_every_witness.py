#!/usr/bin/env python3
"""A write that is acknowledged while the store and every worker are away vanishes unnoticed if both logs go back before either returns.

Only the logs knew of it. Its position is given to the next write, and a read at that position is answered without it. That breaks promises 1 and 5.
With --control the update log goes back alone, and is refused.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    copy, notes = cluster.folder / "copy", [cluster.store / "receipts", cluster.store / "milestones"]
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    cluster.await_running(limit_s=120)
    assert cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]), 120)
    cluster.end()
    shutil.copytree(cluster.log, copy)

    cluster.coordinator(0), cluster.gateway(0)
    assert until(lambda: cluster.write(["switch,0,insert,1,2,1,\n"])[0] == 200, 120)
    cluster.end("coordinator-0")
    # Nothing can be stored under a file.
    for folder in notes:
        def is_blocked():
            shutil.rmtree(folder, ignore_errors=True)
            with suppress(OSError):
                folder.touch()
            return folder.is_file()
        assert until(is_blocked, 60)
    answer = until(lambda: (reply := cluster.write(["analyst,0,flag,100,,,\n"]))[0] == 200 and reply[1], 120)
    cluster.end()

    for folder in notes:
        folder.unlink()
    for log in ["updates"] if IS_CONTROL else ["updates", "control"]:
        shutil.rmtree(cluster.log / log)
        (copy / log).rename(cluster.log / log)
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    is_settled = lambda status, words: status == 200 or "not what it was" in str(words)
    later = {"position": 0}
    while later["position"] < answer["position"]:
        status, later = until(lambda: is_settled(*(reply := cluster.write(["switch,1,insert,3,4,1,\n"]))) and reply, 120)
        if status != 200:
            verdict(False, "the log that went back is refused")
    assert cluster.status(later["position"], 120)
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={answer['position']}&wait_ms=60000", timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}, and a later write at {later['position']}; a read of the flagged number gets {found}")
