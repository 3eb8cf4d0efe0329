#!/usr/bin/env python3
"""A new cluster whose `coordinators` were wrong at its very first start does not start once they have been corrected.

The logs keep the wrong list, and no worker has yet left a mark in the store by which the cluster could know its own. The advice, to list
an old address for one start, is then followed, and must work. With --control the list is right from the first.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    right, wrong = cluster.settings.read_text(), '"misspelt.invalid:7402"'
    listed = next(line for line in right.splitlines() if line.startswith("coordinators"))
    if not IS_CONTROL:
        cluster.settings.write_text(right.replace(listed, f"coordinators = [{wrong}]"))
    cluster.coordinator(0)
    assert until(lambda: "taking over as the active coordinator" in cluster.output("coordinator-0"), 120)
    cluster.end()

    cluster.settings.write_text(right)
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
    is_held_up = lambda: "waiting for the store to show otherwise" in cluster.output("coordinator-0")
    assert until(lambda: is_held_up() or cluster.status(0, 0.5), 120)
    if cluster.status(0, 0.5):
        verdict(False, "the cluster starts")

    for settings in (right.replace(listed, listed.replace("]", f", {wrong}]")), right):
        cluster.end()
        cluster.settings.write_text(settings)
        cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0")
        cluster.await_running(limit_s=120)
    verdict(True, "the corrected coordinator waited until the wrong address was listed again for one start")
