#!/usr/bin/env python3
"""With nodes on two machines, one that has a copy of the store is not left out, and no checkpoint is saved until an operator mends it.

Each machine has one vote, and each store has the cluster's mark. Supersteps go on. With --control a third machine has the original too, and the copy is outvoted.
"""

# Its outcome depends on timing.
from by_hand import *

machines = ["a", "b", "c"] if IS_CONTROL else ["a", "b"]
with ByHand(workers=len(machines), engine='checkpoint_interval = "300ms"') as cluster:
    cluster.coordinator(0, "--machine", "a"), cluster.gateway(0)
    for name in machines:
        cluster.worker(name)
    cluster.await_running()
    assert cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    cluster.await_checkpoint()

    cluster.end()
    shutil.copytree(cluster.store, cluster.folder / "copy")
    cluster.coordinator(0, "--machine", "a"), cluster.gateway(0)
    for name in machines:
        cluster.worker(name, *(["--store", cluster.folder / "copy"] if name == "b" else []))
    written = until(lambda: (reply := cluster.write(["switch,1,insert,2,3,1,\n"]))[0] == 200 and reply[1], 120)
    assert written and cluster.status(written["position"], 120), cluster.health()

    is_saved = until(lambda: cluster.metric("checkpoint_cutoff") >= written["position"], 45, 0.5)
    left_out = (cluster.status(wait_s=1) or {}).get("left_out")
    verdict(not is_saved, f"a checkpoint held the new write within 45 s: {is_saved}; left out: {left_out}")
