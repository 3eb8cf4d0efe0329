#!/usr/bin/env python3
# It runs only with --all.
"""The store fails the machines of replica 1, which stays in step and saves nothing. `checkpoints_failing` is that of whichever replica
happens to answer, and `checkpoint_age_seconds` that of the best. So the metrics and the status disagree, and no alert can fire.
In the control the store fails both replicas."""

from store_kit import *

isolate()
with OnS3(workers=3, replicas=2) as cluster:
    cluster.start_nodes()
    cluster.load(5_000)
    cluster.trickle()
    time.sleep(5)
    cluster.freeze(cluster.names if IS_CONTROL else cluster.names[3:])
    assert until(lambda: cluster.lines("could not save", cluster.names[3:]), 60)
    time.sleep(20)
    looks = [
        time.sleep(0.3) or (cluster.metric("checkpoints_failing"), cluster.look()["checkpoints_failing"])
        for _ in range(100)
    ]
    in_metrics, in_status = (int(sum(column)) for column in zip(*looks))
    verdict(
        min(in_metrics, in_status) < 95,
        f"in 100 looks, refused checkpoints showed {in_metrics} times in the metrics and {in_status} times in the status; "
        f"checkpoint_age_seconds is {cluster.metric('checkpoint_age_seconds'):.0f}",
    )
