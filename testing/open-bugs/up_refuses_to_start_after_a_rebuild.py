#!/usr/bin/env python3
"""After `up --log kafka` has lost its brokers' disks, `rebuild --dir` succeeds and says to run `up`, which still refuses to start.

With --control all of `DIR/kafka` is lost instead.
"""

from logs_kit import *

isolate()
with Cluster("--workers", 2, "--log", "kafka") as cluster:
    position = write_surely(cluster, calls(0, 10))
    cluster.stop()
    for folder in cluster.dir.glob("kafka" if IS_CONTROL else "kafka/broker-*"):
        shutil.rmtree(folder)
    rebuild = cluster.run("rebuild", "--dir", cluster.dir)
    assert rebuild.returncode == 0, rebuild.stderr
    say(rebuild.stdout.splitlines()[-1])
    with suppress(AssertionError):
        cluster.start()
    edges = (cluster.status(position, 30) or {}).get("edges")
    verdict(
        edges != 10,
        f"the cluster has {edges} edges"
        if edges is not None
        else f"`up` exits {cluster.up.poll()}: {(cluster.folder / 'up.log').read_text().splitlines()[-1]}",
    )
