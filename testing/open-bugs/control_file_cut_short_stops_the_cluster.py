#!/usr/bin/env python3
# It runs only with --all.
"""If the first of the local control log's two files loses its end, no node starts, though the mirror is whole.

docs/fault-model.md lists damage to one of the two files as tolerated: "The other is read". That holds for changed bytes, and not
for a file that is cut short.

With --control the mirror is cut short instead.
"""

from logs_kit import *

isolate()
with Witnessed() as cluster:
    cluster.start_all()
    position = [cluster.one_call() for _ in range(50)][-1][1]["position"]
    edges = cluster.status(position)["edges"]
    cluster.end()
    damaged = max((cluster.log / "control").glob("*.mirror" if IS_CONTROL else "*.log"))
    os.truncate(damaged, damaged.stat().st_size - 10)
    with suppress(AssertionError):
        cluster.start_all(30)
    is_whole = cluster.takes_a_write(5) and cluster.status(position)["edges"] >= edges
    ended = {name: process.poll() for name, process in cluster.processes.items() if process.poll() is not None}
    verdict(
        not is_whole,
        "the cluster goes on"
        if is_whole
        else f"these nodes ended: {ended}: {cluster.output('coordinator-0').splitlines()[-1][-110:]}",
    )
