#!/usr/bin/env python3
# Its outcome depends on timing.
"""Promised: a coordinator is not ready until it has caught up. The manual's rolling restart waits for that.

A coordinator is stopped while a million calls arrive, and is started again behind a link of 2 MB/s. Its `/readyz` says
200 within a second, while it lacks nearly all of those records and `tidewater status` says "catching up". An operator who
restarts the next one on that word has fewer voters at work than the probe says, and writes wait for the stragglers.

Cause: `trouble` in crates/serve/node/src/seat/mod.rs asks only whether the voter knows a leader and is "sure". After a
restart of the process alone it is sure at once, by its note in /dev/shm, however far behind it is.

Right: `/readyz` fails until the voter has what was acknowledged before it started.
The control also empties /dev/shm, as a restart of the machine does.
"""

import re
import shutil
import time

from operator_kit import Link, Machines, bulk, main, need, until


def play(scene, is_control):
    cluster = Machines(scene).start_all()
    api, voters = cluster.api(), need(cluster.voters(), "no status")
    late = next(number for number in (2, 3, 4, 5) if not voters[number - 1]["leads"])
    host, probe = cluster.host(late), cluster.probe(late)
    scene.stop(f"coordinator-{late}")
    if is_control:
        shutil.rmtree(cluster.folder(late) / "shm")
    for first in range(0, 1_000_000, 10_000):
        position = api.get("/v1/updates", bulk("switch", first, 10_000)).json()["position"]

    Link((host, 7402), (host, 7403), 2_000_000)
    cluster.start("coordinator", late, options=["--listen", f"{host}:7403", "--advertise", f"{host}:7402"])
    began = time.monotonic()
    need(until(lambda: probe.ask("/readyz").status == 200, 120, 0.05), "it never became ready")
    waited = time.monotonic() - began
    has = int(re.search(r"^tidewater_coordinator_log_position (\d+)", probe.get("/metrics").body.decode(), re.M)[1])
    state = need(cluster.voters(), "no status")[late - 1]["state"]
    return (
        has < position - 10,
        f"ready after {waited:.1f} s, with {has} of {position} records, while the status calls it {state}",
    )


main(play)
