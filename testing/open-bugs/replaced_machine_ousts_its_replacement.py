#!/usr/bin/env python3
# It runs only with --all.
"""Promised: a lost coordinator is replaced at any address, writes go on without any two of five, and each
voter's state is told truly.

Machine 1 is lost, and is replaced by machine 6 as the manual says, in every node's `coordinators`. Later machine 1 boots
again. It takes the place back for good, though no other node lists it. The replacement is out of the log, and says that
the disks have lost it and a backup should be restored. If two coordinators are then away and the stray one is switched
off, writes stop, although three of the five listed coordinators are running and sound.

Cause: `Peer::yields_to` in crates/state/quorum/src/node/peers.rs gives a place to any start that is not sure, whatever
the settings list, and `trouble` in crates/serve/node/src/seat/mod.rs takes the ousted voter for one of a lost log.

Right: the listed replacement stays at work, and writes go on with any three listed coordinators.
The control leaves machine 1 off.
"""

import json
import time

from operator_kit import Machines, calls, main, need, until

ROLES, LISTED = ("coordinator", "worker", "gateway"), (6, 2, 3, 4, 5)


def play(scene, is_control):
    cluster = Machines(scene, count=6)
    for line in (
        'listen = "127.0.0.6:7402"',
        'metrics = "127.0.0.6:7502"',
        'advertise = "127.0.0.6"',
        'dir = "data/coordinator"',
    ):
        cluster.set(6, "coordinator", line)
    for number in cluster.numbers:
        cluster.set(number, "coordinator", "workers = 5")
    cluster.numbers.remove(6)
    api = cluster.start_all().api(2)
    api.write(calls("switch", 0, 100))

    cluster.power_off(1)
    for number in LISTED:
        cluster.set(number, "cluster", "coordinators = " + json.dumps([f"{cluster.host(it)}:7402" for it in LISTED]))
        scene.stop(*cluster.names(number))
        for role in ROLES:
            cluster.start(role, number)
        need(
            until(lambda: cluster.probe(number).ask("/readyz").status == 200, 30), f"coordinator {number} is not ready"
        )
    is_whole = lambda: (
        [(it["address"], it["state"]) for it in cluster.voters(2) or []]
        == [(f"{cluster.host(it)}:7402", "at_work") for it in LISTED]
    )
    need(until(is_whole, 30), "the replacement did not join")

    for role in () if is_control else ROLES:
        cluster.start(role, 1)
    time.sleep(15)
    said = cluster.probe(6).ask("/readyz")
    cluster.power_off(4, 5, 1)
    answer = api.insist("/v1/updates", {"updates": calls("switch", 100, 100)}, 30)
    return said.status != 200 or answer.status != 200, (
        f"with three listed coordinators up a write gets {answer.status}; before that, the replacement's /readyz said {said}"
    )


main(play)
