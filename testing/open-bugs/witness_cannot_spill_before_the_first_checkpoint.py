#!/usr/bin/env python3
# It runs only with --all.
# Its outcome depends on timing.
"""A returning witness fills its disk and spills nothing, if the worker went down before the first checkpoint.

It knows the cluster's store only by a checkpoint, and none can come until it votes. Its disk has 40 MiB, the others'
200, and the backlog 55. With --control the worker saves a checkpoint first.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1) as cluster:
    disks: list[SmallDisk] = [cluster.small_disk(cluster.witness(n), size) for n, size in enumerate([200, 200, 40])]
    cluster.start_all()
    assert cluster.takes_a_write(20)
    if IS_CONTROL:
        assert until(lambda: cluster.metric("checkpoint_cutoff"), 60)
    large: list[str] = [
        f"large,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(10_000)
    ]
    cluster.end("coordinator-2", "worker-0-0")
    for _ in range(260):
        assert until(lambda: cluster.write(large)[0] == 200, 20)
    cluster.end("coordinator-1")
    cluster.coordinator(2)
    cluster.start_workers()
    is_taken: bool = cluster.takes_a_write(120)
    spilled: float = mebibytes(cluster.store / "spilled")
    verdict(
        not is_taken,
        f"a write is taken: {is_taken}; {disks[2].free_mib():.0f} MiB free, {spilled:.0f} spilled; {cluster.health()}",
    )
