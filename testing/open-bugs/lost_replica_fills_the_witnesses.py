#!/usr/bin/env python3
# It runs only with --all.
"""The loss of one of two replicas stops all writes in the end, since the coordinators keep the log for it until their disks are full.

A witness keeps the log back to the oldest checkpoint of any replica. A replica that is down saves no more, and gives its old ones
up only after `trim_after`, which on Kafka is `never` by default unless the store is Amazon's. The other replica and the store
are sound throughout.

With --control as much is written, and both replicas stay.
"""

from logs_kit import *

isolate()
with Witnessed(replicas=2, engine='checkpoint_interval = "10ms"\ntrim_after = "never"') as cluster:
    for folder in (cluster.log, cluster.store):
        cluster.small_disk(folder, 1000)
    witnesses = [cluster.small_disk(cluster.witness(number), 128) for number in cluster.listed]
    cluster.start_all()

    assert cluster.stream(10, 8) == 10
    if not IS_CONTROL:
        cluster.end("worker-1-0", "worker-1-1")
    taken = cluster.stream(700, 40)
    held = [round(mebibytes(disk.folder)) for disk in witnesses]
    say(
        f"the cutoff is {cluster.metric('cutoff'):.0f}, and the newest checkpoint's {cluster.metric('checkpoint_cutoff'):.0f}"
    )
    verdict(
        taken < 700,
        f"{taken} of 700 batches were acknowledged, a write now gets {cluster.one_call()[0]}, and the coordinators hold {held} MiB of 128",
    )
