#!/usr/bin/env python3
"""Supersteps go back if the control log and the workers' disks go back to one moment, and the store has taken no puts since.

The leader then remembers the control log's last superstep, so it has no doubt, and counts on from there.
With --control its disk is empty instead, and it leaps past what was shown.
"""
from by_hand import *
from faulty_s3 import Endpoint, error, store_option

with ByHand(workers=1) as cluster:
    store, control, disks = Endpoint(cluster.port + 10), cluster.log / "control", cluster.folder / "disks"
    copy = lambda folder: cluster.folder / f"copy-of-{folder.name}"
    cluster.store = store_option(store)[1]
    cluster.configure(replicas=1)

    def start():
        cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
        return until(lambda: cluster.status(0, 1), 300)["superstep"]

    def pin():
        cluster.call("/v1/export/edges")
        return until(lambda: cluster.status(0, 1), 300)["superstep"]

    start()
    store.harm = lambda method, _, serve: error(503, "SlowDown") if method == "PUT" else serve()
    cluster.end()
    for folder in control, disks:
        shutil.copytree(folder, copy(folder))
    first = last = start()
    while last < first + 50:
        last = pin()
    cluster.end()
    for folder in control, disks:
        shutil.rmtree(folder)
    for folder in [control] if IS_CONTROL else [control, disks]:
        shutil.copytree(copy(folder), folder)
    second = start()
    verdict(second < last, f"a gateway showed superstep {last}, and after its restart {second}")
