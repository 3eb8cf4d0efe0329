#!/usr/bin/env python3
"""A cluster that has halted on a changed update log stays halted after the log is put back, until a worker is restarted.

Workers look again for objects of the store that they lacked, but never at the log. Every other halt ends with its cause.
With --control a worker is restarted, as docs/operations.md says.
"""
# Its outcome depends on timing.
from brokers import *

LIMIT_S = 40
with Cluster("--workers", 2, "--checkpoint-interval", "300ms") as cluster:
    position = write_surely(cluster, [f"marked-source,{seq},insert,{2 * seq + 1},{2 * seq + 2},1,\n" for seq in range(100)])
    assert cluster.status(position) and until(lambda: cluster.metric("checkpoint_cutoff") == position, 60)
    segment = next(path for path in (cluster.dir / "data/log/updates").glob("*.log") if b"marked-source" in path.read_bytes())
    offset, restart = segment.read_bytes().index(b"marked-source"), lambda: os.kill(cluster.node("worker-1")["pid"], signal.SIGKILL)
    flip_bit(segment, offset), restart()
    assert until(lambda: "halted" in str(cluster.call("/readyz")[1]), 60)
    assert until(lambda: time.sleep(5) or "halted" in str(cluster.call("/readyz")[1]), 60)
    flip_bit(segment, offset)
    IS_CONTROL and restart()
    goes_on = until(lambda: cluster.freshness(5) < 5, LIMIT_S, 1)
    verdict(not goes_on, "it went on" if goes_on else f"{LIMIT_S} s after the log was put back: {cluster.call('/readyz')[1]}")
