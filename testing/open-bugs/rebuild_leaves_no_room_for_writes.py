#!/usr/bin/env python3
# It runs only with --all.
"""If the logs are rebuilt while the witnesses are at their margin, the new cluster refuses every write, for ever.

Each witness sets its records aside as `records.old-1`, which nothing trims. The refusal and the health say to wait for a
checkpoint, which cannot help. With --control the nodes are only restarted.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1, engine='checkpoint_interval = "200ms"') as cluster:
    store = cluster.small_disk(cluster.store, 8)
    disks = [cluster.small_disk(cluster.witness(number), 48) for number in cluster.listed]
    cluster.start_all()
    assert cluster.stream(3, 8) == 3
    cluster.await_checkpoint()
    store.fill()
    large = [
        "".join(f"big,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(10_000))
    ]
    while until(lambda: cluster.write(large)[0] == 200, 3):
        pass
    cluster.end()
    store.free()
    shell("mount", "-o", "remount,size=200m", cluster.store)
    if not IS_CONTROL:
        folders = [word for disk in disks for word in ("--witness", disk.folder)]
        cluster.log = cluster.folder / "new-log"
        assert cluster.run("rebuild", "--config", cluster.settings, "--into", cluster.log, *folders).returncode == 0
        cluster.configure()
    for number in cluster.listed:
        cluster.coordinator(number)
    cluster.start_workers()
    cluster.gateway(0)
    has_resumed = cluster.takes_a_write(30)
    verdict(
        not has_resumed,
        f"a write gets {cluster.one_call()}, with {[round(disk.free_mib()) for disk in disks]} MiB free",
    )
