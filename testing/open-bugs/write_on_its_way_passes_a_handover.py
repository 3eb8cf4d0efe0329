#!/usr/bin/env python3
"""A write that a gateway is already appending can be logged after a handover has been acknowledged, and take the new owner's ids.

Ownership is judged before the append, and a record names no token. Here a gateway is frozen while the old owner writes through it. The
new owner goes on above the source's highest id, as the list gives it after the handover. Both writers get 200, and one's calls are
dropped as repeats. With --control the old owner has had all its answers before the handover.
"""
# Its outcome depends on timing.
import itertools, threading
from cluster import *

with Cluster("--workers", 1, secure=True) as cluster:
    gateway = cluster.node("gateway-0")["pid"]
    for attempt in range(1 if "--control" in sys.argv else 20):
        source, seqs, is_over = f"switch{attempt}", itertools.count(1), threading.Event()
        cluster.status(cluster.must_write([f"{source},0,insert,1,2,1,\n"], role="writer"))

        def write():
            while not is_over.is_set():
                cluster.write([f"{source},{next(seqs)},insert,1,2,1,\n"], role="writer")
        listed = lambda: until(lambda: (reply := cluster.call(f"/v1/sources?prefix={source}", gateway=1))[0] == 200 and reply[1], 60)["sources"][0]
        writers = [threading.Thread(target=write) for _ in range(16)]
        [writer.start() for writer in writers]
        try:
            assert until(lambda: listed()["highest"] > 30, 60, 0.01)
            if "--control" in sys.argv:
                is_over.set(), [writer.join() for writer in writers]
            os.kill(gateway, signal.SIGSTOP)
            is_over.set()
            assert until(lambda: cluster.call("/v1/admin/hand-over", {"source": source, "token": "admin"}, gateway=1)[0] == 200, 60)
            first = listed()["highest"] + 1
        finally:
            is_over.set(), os.kill(gateway, signal.SIGCONT)
        [writer.join() for writer in writers]
        before = cluster.status()["edges"]
        position = cluster.must_write((f"{source},{first + n},insert,{1000 * attempt + n + 10},3,1,\n" for n in range(100)), gateway=1)
        applied = cluster.status(position)["edges"] - before
        if applied < 100:
            break
    verdict(applied < 100, f"of the new owner's 100 acknowledged calls, numbered from above the highest id after the handover, {applied} applied")
