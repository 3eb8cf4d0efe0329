#!/usr/bin/env python3
"""If every node is given a copy of the store at once, the log is trimmed on the word of the copy, and the original lacks what was trimmed.

The copy has the cluster's mark and checkpoints, just as a store that has been moved for good. With the original back, the first recovery
that needs the store halts. With --control the original stays.
"""
from cluster import *

IS_CONTROL = "--control" in sys.argv
with Cluster("--workers", 2, "--placement", "hash", "--checkpoint-interval", "300ms", "--trim-after", "10ms") as cluster:
    store, original, copy = cluster.dir / "data/store", cluster.folder / "original", cluster.folder / "copy"
    sent = []

    def send():
        status, answer = cluster.write([f"switch,{len(sent)},insert,{len(sent)},{len(sent) + 1},1,\n"])
        sent.extend([answer["position"]] if status == 200 else [])
        return status == 200

    assert until(send, 300) and until(lambda: cluster.metric("checkpoint_cutoff") >= sent[0], 300)
    cluster.stop()
    if not IS_CONTROL:
        store.rename(original), shutil.copytree(original, store)
    cluster.start()
    assert until(send, 300)
    first = sent[-1]
    # The local log is trimmed a file at a time, and these repeats fill one.
    filler = [f"filler,{2**63 + seq},expire,{2**63},{2**63 + 1},,\n" for seq in range(10_000)]
    assert until(lambda: cluster.write(filler) and send() and cluster.call(f"/v1/log?after={first - 1}&cutoff={first}")[0] == 410, 600, 0.01)
    disks = [cluster.node(name)["dir"] for name in ("worker-0", "worker-1")]
    cluster.stop()
    if not IS_CONTROL:
        store.rename(copy), original.rename(store)
    for disk in disks:
        shutil.rmtree(disk)
    cluster.start(wait=False)

    is_whole = lambda: cluster.status(sent[-1], wait_s=1)
    is_stopped = lambda: "halted" in str(cluster.call("/readyz")[1])
    assert until(lambda: is_stopped() or is_whole(), 300), cluster.call("/readyz")
    verdict(not is_whole(), f"{len(sent)} calls were acknowledged; with the original back and the workers' disks lost: {cluster.call('/readyz')[1]}")
