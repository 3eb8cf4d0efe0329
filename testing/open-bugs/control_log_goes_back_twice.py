#!/usr/bin/env python3
"""Supersteps go back if the control log goes back twice to one state, with no witness either time, and no write in between.

The store takes no puts throughout, and the worker loses its disk at each restart. The first restart leaps past what was shown, and the second, which finds everything as the first did, leaps to the same number.
With --control there is a write in between.
"""
from by_hand import *
from faulty_s3 import Endpoint, error, store_option

with ByHand(workers=1) as cluster:
    store, control, copy = Endpoint(cluster.port + 10), cluster.log / "control", cluster.folder / "copy"
    cluster.store = store_option(store)[1]
    cluster.configure(replicas=1)

    def start():
        cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
        return until(lambda: cluster.status(0, 1), 300)["superstep"]

    def go_back():
        cluster.end()
        shutil.rmtree(control), shutil.rmtree(cluster.folder / "disks")
        shutil.copytree(copy, control)
        return start()

    def pin():
        cluster.call("/v1/export/edges")
        return until(lambda: cluster.status(0, 1), 300)["superstep"]

    start()
    store.harm = lambda method, _, serve: error(503, "SlowDown") if method == "PUT" else serve()
    cluster.end()
    shutil.copytree(control, copy)
    first = last = go_back()
    if IS_CONTROL:
        assert until(lambda: cluster.write(["switch,0,insert,1,2,1,\n"])[0] == 200, 120)
    while last < first + 10:
        last = pin()
    second = go_back()
    verdict(second < last, f"a gateway showed superstep {last}, and after its restart {second}")
