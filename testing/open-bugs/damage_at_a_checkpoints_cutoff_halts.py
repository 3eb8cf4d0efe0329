#!/usr/bin/env python3
"""In the local log, damage to more than one bit of the record at the newest checkpoint's cutoff halts the next recovery, though the checkpoint holds that record.

A recovery reads that record again to see whether the log has been replaced, and takes damage for a replacement. `skip` refuses the position.
docs/checker.md promises that after a fault the cluster carries on. With --control nothing is damaged.
"""
from brokers import *

with Cluster("--workers", 2, "--checkpoint-interval", "300ms") as cluster:
    position = write_surely(cluster, [f"marked-source,{seq},insert,{2 * seq + 1},{2 * seq + 2},1,\n" for seq in range(100)])
    assert cluster.status(position) and until(lambda: cluster.metric("checkpoint_cutoff") == position, 60)
    cluster.stop()
    segment = next(path for path in (cluster.dir / "data/log/updates").glob("*.log") if b"marked-source" in path.read_bytes())
    IS_CONTROL or invert_byte(segment, segment.read_bytes().index(b"marked-source"))
    cluster.start(wait=False)
    has_halted = lambda: "halted" in str(cluster.call("/readyz")[1])
    assert until(lambda: has_halted() or cluster.status(position, 1), 120)
    if not has_halted():
        verdict(cluster.status()["edges"] != 100, f"{cluster.status()['edges']} of 100 edges are served")
    skip = cluster.run("skip", position, "--accept-loss", "--url", cluster.url)
    verdict(True, f"{cluster.call('/readyz')[1]}; skip said: {skip.stderr or skip.stdout}")
