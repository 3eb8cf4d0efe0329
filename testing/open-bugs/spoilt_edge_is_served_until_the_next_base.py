#!/usr/bin/env python3
"""An edge that changes in a worker's memory is exported, and computed with, until the next base of a checkpoint finds it out.

Published results have checksums that every read checks. The graph has one only as a whole, and what programs keep between supersteps has none.
"""
from memory import *

MINUTE = 23_456_789

with Cluster("--workers", 1) as cluster:
    position = cluster.must_write([f"switch,0,insert,1,2,29,{MINUTE * 60}\n"])
    has_weight = lambda weight: f"\n1,2,{weight}," in str(cluster.call(f"/v1/export/edges?min_cutoff={position}&wait_ms=20000")[1])
    assert until(lambda: has_weight(29), 180)
    # The caller's end of the edge, whose neighbour has slot 1.
    packed = lambda weight: (MINUTE << 38 | 1 << 11 | weight << 6).to_bytes(8, "little")
    is_wrong = misleads(lambda: spoil(cluster, "worker-0", packed(29), packed(28)), lambda: has_weight(28))
    verdict(is_wrong, f"after one bit changed in memory, an edge of 29 calls {'was' if is_wrong else 'was never'} exported with 28")
