#!/usr/bin/env python3
"""With one replica, a score that changes in a worker's memory is served as exact. Only several replicas keep checksums of their rows."""
import struct
from memory import *

ID = 447_700_900_123

with Cluster("--workers", 1) as cluster:
    position = cluster.must_write([f"analyst,0,flag,{ID},,,\n"])
    read = lambda: cluster.call(f"/v1/subscribers/{ID}?min_cutoff={position}&wait_ms=20000")
    has_score = lambda score: (reply := read())[0] == 200 and reply[1]["score"] == score
    assert until(lambda: has_score(1000), 180)
    row = lambda score: struct.pack("<QHHB", ID, 1000, score, 1)
    is_wrong = misleads(lambda: spoil(cluster, "worker-0", row(1000), row(1000 ^ 512)), lambda: has_score(1000 ^ 512))
    verdict(is_wrong, f"after one bit changed in memory, a flagged subscriber's score {'was' if is_wrong else 'was never'} given as 488")
