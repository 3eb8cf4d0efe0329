#!/usr/bin/env python3
"""While supersteps stand still, each gateway lets a source open a whole budget of gaps, so the source passes it once for each gateway.

Only the leader knows a source's gaps, and a gateway asks it only when it has itself taken a budget's worth on trust. Nothing that was
acknowledged is lost. The leader keeps more gaps than the setting says. With --control one gateway takes all the writes.
"""

# Its outcome depends on timing.
from cluster import *

BUDGET, BATCH = 20_000, 2_000
with Cluster("--workers", 1, "--gaps-per-source", BUDGET) as cluster:
    for gateway in (0, 1):
        cluster.status(cluster.must_write([f"switch,{gateway},insert,1,2,1,\n"], gateway=gateway))
    worker, taken = cluster.node("worker-0")["pid"], 0
    os.kill(worker, signal.SIGSTOP)
    try:
        for gateway in (0,) if "--control" in sys.argv else (0, 1):
            for _ in range(BUDGET // BATCH):
                rows = [f"switch,{3 + 2 * (taken + n)},insert,1,2,1,\n" for n in range(BATCH)]
                taken += BATCH * (cluster.write(rows, gateway=gateway)[0] == 200)
    finally:
        os.kill(worker, signal.SIGCONT)
    gaps = until(lambda: (reply := cluster.call("/v1/sources?prefix=switch"))[0] == 200 and reply[1], 60)["sources"][0][
        "gaps"
    ]
    assert gaps == taken > 0, (gaps, taken)
    verdict(gaps > BUDGET + BATCH, f"with a budget of {BUDGET} gaps and batches of {BATCH}, the source has {gaps}")
