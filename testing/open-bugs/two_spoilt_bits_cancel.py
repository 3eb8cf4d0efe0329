#!/usr/bin/env python3
"""Two bits that change together in a worker's memory can cancel in its parity, and are then computed with.

Here they are in a source's name, so an update that is sent again counts again. No scrub reads names, so there is no race to win.
"""
from memory import *

ROW = "noticed-aa,0,insert,1,2,1,\n"

with Cluster("--workers", 1) as cluster:
    cluster.must_write([ROW])
    cluster.must_write(["other,0,expire,1,2,,\n"])

    def counts_again():
        position = cluster.must_write([ROW])
        return until(lambda: cluster.status(position), 180)["edges"] > 0

    assert not counts_again(), "a sound worker counts it again"
    is_misled = misleads(lambda: spoil(cluster, "worker-0", b"noticed-aa", b"noticed-cc"), counts_again)
    verdict(is_misled, f"after two bits of its source's name changed in memory, a repeated update {'counted' if is_misled else 'never counted'} again")
