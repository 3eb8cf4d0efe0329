#!/usr/bin/env python3
# It runs only with --all.
"""Once an outage of the store has filled the coordinators' disks, writes stay refused for ever, though the store is back.

A witness makes room only once the oldest of three kept checkpoints has been displaced. That takes supersteps and further
updates, and both wait for the witnesses to have room.

With --control as much is written, with no outage.
"""

from logs_kit import *

isolate()
with Witnessed(engine='checkpoint_interval = "10ms"') as cluster:
    store = cluster.small_disk(cluster.store, 64)
    cluster.small_disk(cluster.log, 1000)
    witnesses = [cluster.small_disk(cluster.witness(number), 128) for number in cluster.listed]
    cluster.start_all()

    assert cluster.stream(10, 8) == 10
    cluster.await_checkpoint()
    if not IS_CONTROL:
        store.fill()
    say(
        f"{cluster.stream(700, 8)} of 700 batches were acknowledged; the coordinators have {[round(disk.free_mib()) for disk in witnesses]} MiB free"
    )
    store.free()
    say("the store has room")
    has_resumed = until(lambda: cluster.many_calls()[0] == 200, 60)
    verdict(
        not has_resumed,
        "writes are taken"
        if has_resumed
        else f"60 s after the store came back, writes still get {cluster.one_call()[0]}, and the coordinators "
        f"still hold {[round(mebibytes(disk.folder)) for disk in witnesses]} MiB of 128",
    )
