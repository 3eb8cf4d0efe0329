#!/usr/bin/env python3
"""An edge that changes in a worker's memory is computed with, and those results are served, until the worker's scrub comes to it.

Reads check the edges that they show, but programs do not check those that they use. What programs keep between supersteps has no checksum at all.
"""
# Its outcome depends on timing.
import itertools
from memory import *

MINUTE, MEMBERS = 23_456_789, range(1, 7)

with Cluster("--workers", 1) as cluster:
    seqs = itertools.count()
    calls = lambda src, dst, weight: f"switch,{next(seqs)},insert,{src},{dst},{weight},{MINUTE * 60}\n"
    cluster.must_write([calls(1, 2, 17)])
    others = [calls(*pair, 3) for pair in itertools.permutations(MEMBERS, 2) if set(pair) != {1, 2}]
    position = cluster.must_write(others + ["analyst,0,flag,1,,,\n"])

    def inside(position):
        status, answer = cluster.call(f"/v1/rings?raw=true&min_cutoff={position}&wait_ms=20000")
        return answer["rings"][0]["inside"] if status == 200 else None

    right = until(lambda: inside(position), 180) and inside(position)
    assert right
    # The caller's end of the edge, whose neighbour has slot 1.
    packed = lambda weight: (MINUTE << 38 | 1 << 11 | weight << 6).to_bytes(8, "little")

    def is_wrong():
        # Another of that caller's edges goes and comes back, so that its results are computed again.
        cluster.status(cluster.must_write([f"switch,{next(seqs)},expire,1,3,,\n"]))
        return inside(cluster.must_write([calls(1, 3, 3)])) not in (right, None)

    assert not is_wrong(), "a sound worker gives another figure"
    is_misled = misleads(lambda: spoil(cluster, "worker-0", packed(17), packed(1)), is_wrong)
    verdict(is_misled, f"after one bit of an edge changed in memory, a ring's weight {'was' if is_misled else 'was never'} given wrongly")
