#!/usr/bin/env python3
"""Damage to more than one bit of a record in the local control log keeps `up` from starting, though the update log and the checkpoints are whole.

The local log has one copy, and every node needs each control record since the last snapshot. No backup can be taken either, since that needs a gateway.
docs/checker.md promises that after a fault the cluster carries on. With --control nothing is damaged.
"""
from brokers import *

with Cluster("--workers", 2, "--checkpoint-interval", "300ms") as cluster:
    position = write_surely(cluster, calls(0, 100))
    assert cluster.status(position) and until(lambda: cluster.metric("checkpoint_cutoff") == position, 60)
    cluster.stop()
    segment = next(path for path in sorted((cluster.dir / "data/log/control").glob("*.log")) if b"worker-1" in path.read_bytes())
    IS_CONTROL or invert_byte(segment, segment.read_bytes().index(b"worker-1"))
    cluster.start(wait=False)
    until(lambda: cluster.up.poll() is not None or cluster.status(position, 1), 120)
    status = cluster.status(position, 1)
    verdict(not status or status["edges"] != 100, "all edges are served" if status else f"nothing is served; up said: {(cluster.folder / 'up.log').read_text()[-400:]}")
