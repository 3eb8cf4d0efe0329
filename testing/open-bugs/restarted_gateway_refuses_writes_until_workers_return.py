#!/usr/bin/env python3
"""Promised: writes are taken through any one machine's loss and through a recovery, 429 has three stated causes, and marks meet none of
them here. One fault: the machine with the workers is away, and a gateway restarts meanwhile, as when it shares that machine and is back first.

A gateway that has heard of no superstep takes 10,000 inserts and marks "on trust", and then holds every write for 5 s and gives it 429
(`await_first_figures` in crates/serve/gateway/src/writes/mod.rs). It does so even though no worker has a `memory_limit`, which the control log
could tell it (`Need`), and the manual has no word of it. After a restart of everything, streams and analysts are refused for the whole recovery.

The right result: without a `memory_limit`, the restarted gateway takes five batches and a flag while the worker is away, as the old one would.
With --control the gateway is not restarted.
"""

import sys
import time

from limits_kit import IS_CONTROL, NUMBERS, Cluster, insist, need, run, shows, until, write


def scene() -> tuple[bool, str]:
    cluster = Cluster(1).start()
    calls = lambda batch: [
        f"calls{batch},{row},insert,{NUMBERS + row},{NUMBERS + row + 1},1,{int(time.time())}\n" for row in range(5000)
    ]
    need(shows(insist(calls(0)), 30), "the first calls did not show")
    cluster.kill("r0w0")
    if not IS_CONTROL:
        cluster.restart("gateway-0")
    insist(calls(1), 30)
    for rows in [*map(calls, range(2, 6)), [f"desk,0,flag,{NUMBERS},,,\n"]]:
        if not until(lambda: write(rows)[0] == 200, 20):
            return (
                True,
                f"a batch was refused for 20 s with {write(rows)}, and a flag gets {write([f'desk,0,flag,{NUMBERS},,,'])[0]}",
            )
    return False, "all writes were taken while the worker was away"


run(scene)
