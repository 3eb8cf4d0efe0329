#!/usr/bin/env python3
# It runs only with --all.
"""A coordinator that was away for a disk's worth of updates copies them all, though checkpoints hold them, and fills its disk.

If another coordinator is lost before it has caught up, it can never trim, so writes stay stopped with two of three running.
With --control the other is lost 20 s later.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1, engine='checkpoint_interval = "300ms"\ntrim_after = "never"') as cluster:
    disks = [cluster.small_disk(cluster.witness(number), size) for number, size in enumerate([100, 100, 200])]
    cluster.start_all()
    assert cluster.stream(3, 8) == 3
    cluster.end("coordinator-2")
    large = [
        "".join(f"big,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(10_000))
    ]
    while mebibytes(cluster.log / "updates") < 280:
        assert until(lambda: cluster.write(large)[0] == 200, 15)
    cluster.await_checkpoint()
    cluster.coordinator(2)
    for _ in range(5 * IS_CONTROL):
        time.sleep(4)
        say(f"it has {disks[2].free_mib():.0f} MiB free")
    cluster.end("coordinator-1")
    has_resumed = cluster.takes_a_write(30)
    last = cluster.output("coordinator-2").splitlines()[-1]
    verdict(
        not has_resumed,
        f"a write gets {cluster.one_call()}; it has {disks[2].free_mib():.0f} MiB free, and says: {last}",
    )
