#!/usr/bin/env python3
"""While one of two replicas is down, the other cannot get past an import that the store has lost. `tidewater skip` is refused, and results stand still.

The silent workers might have had the object, or have applied it. With --control the dead replica is given a new worker, and the skip is taken.
"""
import re
from by_hand import *

with ByHand(workers=1, replicas=2, engine='checkpoint_interval = "1h"') as cluster:
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("a", "--replica", 0), cluster.worker("b", "--replica", 1)
    assert until(lambda: cluster.write(["switch,0,insert,1,2,1,\n"])[0] == 200, 120)
    (cluster.folder / "calls.csv").write_text("src,dst,weight,time\n5,6,1,1\n")
    imported = cluster.run("import", "--bulk", cluster.folder / "calls.csv", "--url", cluster.url)
    position = re.search(r"position (\d+)", imported.stdout + imported.stderr)[1]
    cluster.await_running(replicas=2, limit_s=180)

    cluster.end("a", "b")
    for lost in cluster.store / "log", cluster.store / "checkpoints", cluster.folder / "disks":
        shutil.rmtree(lost, ignore_errors=True)
    cluster.worker("a", "--replica", 0)
    if IS_CONTROL:
        cluster.worker("c", "--replica", 1)
    is_skipped = until(lambda: cluster.run("skip", position, "--accept-loss", "--url", cluster.url).returncode == 0, 40, 1)
    verdict(not (is_skipped and cluster.shows_an_update(60)), f"the skip was taken: {is_skipped}; {cluster.health().strip()}")
