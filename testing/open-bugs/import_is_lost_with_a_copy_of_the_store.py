#!/usr/bin/env python3
"""If every node is given a copy of the store at once, a bulk import is acknowledged into the copy, and is missing once the original is back.

The copy has the cluster's mark, and the nodes all agree on it. Nothing is reported, then or afterwards, until a recovery needs the import, and halts.
The first promise is that an acknowledged update survives the loss of any one machine. With --control the original stays.
With --old the copy has none of the kept checkpoints, which makes no difference while the log is whole.
"""
import random
from cluster import *

rng, IS_CONTROL = random.Random(1), "--control" in sys.argv
with Cluster("--workers", 2, "--placement", "hash", "--checkpoint-interval", "300ms") as cluster:
    store, original, copy = cluster.dir / "data/store", cluster.folder / "original", cluster.folder / "copy"
    is_saved = lambda: cluster.metric("checkpoint_cutoff") == cluster.metric("cutoff")
    assert cluster.status(cluster.must_write(f"switch,{seq},insert,{seq},{seq + 1},1,\n" for seq in range(1000)))
    assert until(is_saved, 60)
    cluster.stop()
    if not IS_CONTROL:
        store.rename(original), shutil.copytree(original, store)
        if "--old" in sys.argv:
            shutil.rmtree(store / "checkpoints")
    cluster.start()

    (cluster.folder / "calls.csv").write_text("src,dst,weight,time\n" + "".join(f"{rng.getrandbits(40)},{rng.getrandbits(40)},1,1\n" for _ in range(2000)))
    importer = cluster.spawn("import", "--bulk", cluster.folder / "calls.csv", "--url", cluster.url, log="import.log")
    until(lambda: importer.poll() is not None, 90)
    if importer.poll() != 0:
        assert not IS_CONTROL
        verdict(False, "the import was not acknowledged")
    worker = cluster.node("worker-1")
    cluster.stop()
    if not IS_CONTROL:
        store.rename(copy), original.rename(store)
    shutil.rmtree(worker["dir"])
    cluster.start(wait=False)

    has_halted = lambda: "halted" in str(cluster.call("/readyz")[1])
    is_whole = lambda: (cluster.status(wait_s=1) or {}).get("edges") == 3000
    assert until(lambda: has_halted() or is_whole(), 120)
    verdict(has_halted(), f"2000 rows were acknowledged; with the original back and one worker's disk lost: {cluster.call('/readyz')[1]}")
