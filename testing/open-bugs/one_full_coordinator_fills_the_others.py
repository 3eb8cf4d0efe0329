#!/usr/bin/env python3
# It runs only with --all.
"""If the active coordinator's disk is full, nothing is collected any more, so the other coordinators' disks fill too, and writes stop.

Its witness stops reading once 64 MiB are unsynced. The collector waits, with no limit, for that witness to have compared the log
with every anchor, and the coordinator stays the active one. So no checkpoint is deleted, no log is trimmed, and the control log
gets no snapshot, without which the other witnesses can delete nothing.

With --control a standby's disk is filled instead.
"""

import urllib.request
from logs_kit import *

isolate()
with Witnessed(engine='checkpoint_interval = "10ms"\ntrim_after = "1s"') as cluster:

    def gauge(number, name):
        lines = (
            urllib.request.build_opener(urllib.request.ProxyHandler({}))
            .open(f"http://127.0.0.1:{cluster.port + 6 + number}/metrics")
            .read()
            .decode()
            .splitlines()
        )
        return next(int(line.split()[1]) for line in lines if line.startswith(f"tidewater_coordinator_{name} "))

    for folder in (cluster.log, cluster.store):
        cluster.small_disk(folder, 1000)
    witnesses = [cluster.small_disk(cluster.witness(number), 128) for number in cluster.listed]
    for number in cluster.listed:
        cluster.coordinator(number, "--metrics", f"127.0.0.1:{cluster.port + 6 + number}")
    cluster.start_workers()
    cluster.gateway(0)
    cluster.await_running()
    assert cluster.stream(10, 8) == 10
    victim = next(number for number in cluster.listed if gauge(number, "active") != IS_CONTROL)
    witnesses[victim].fill()
    taken = cluster.stream(1100, 30)
    say(
        f"coordinator {victim} has active={gauge(victim, 'active')} and collection_failing={gauge(victim, 'collection_failing')}; "
        f"the update log has {mebibytes(cluster.log / 'updates'):.0f} MiB, and the store {len(list(cluster.store.rglob('*')))} files"
    )
    held = [round(mebibytes(disk.folder)) for number, disk in enumerate(witnesses) if number != victim]
    verdict(
        taken < 1100,
        f"{taken} of 1100 batches were acknowledged, a write now gets {cluster.one_call()[0]}, and the other coordinators hold {held} MiB of 128",
    )
