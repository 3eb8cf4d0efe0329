#!/usr/bin/env python3
# Its outcome depends on timing.
"""Promised: scores are served, and screenings go on, through any one machine's loss and through a recovery.
One fault: a machine with a worker and a gateway restarts, and the gateway is back first.

A starting gateway takes the last superstep that was *declared* as its floor (`ReplicaSelector::new` in crates/serve/frontend/src/read/selector.rs),
though none is shown before the control log has it as *complete* (`common_floor.rs`), so that would be floor enough. When a worker is lost under a
stream, the declared superstep does not complete. The new gateway then answers no screening, score or ring list, even with `min_superstep=0`, for
the whole outage, while the other gateway serves them from the same workers. Here the outage lasts because the graph needs both workers.

The right result: within 15 s of its start, while the worker is still away, the gateway screens a number as the other one does.
With --control the gateway is not restarted.
"""

import signal
import sys
import time

from limits_kit import (
    IS_CONTROL,
    NUMBERS,
    Cluster,
    Stream,
    await_protection,
    call,
    first_calls,
    need,
    run,
    shows,
    status,
    until,
    write,
)


def scene() -> tuple[bool, str]:
    cluster = Cluster(2, worker='memory_limit = "128MiB"\nthreads = 1').start(gateways=2)
    stream = Stream(first_calls, 1e9, batch=8000)
    need(until(lambda: status().get("memory_full"), 120), "memory did not fill")
    need(shows(stream.stop(), 30), "the graph did not show")
    await_protection()
    victim = status()["workers"][-1][
        "name"
    ]  # Not the leader. Freezing it first makes sure that it dies within a superstep.
    cluster.processes[victim].send_signal(signal.SIGSTOP)
    need(write(["marks,0,unflag,1,,,\n"])[0] == 200, "a mark was refused")
    time.sleep(0.2)
    cluster.kill(victim)
    if not IS_CONTROL:
        cluster.restart("gateway-0")
    need(until(lambda: status(1)["health"]["state"] != "running", 15), "the loss was not noticed")
    screen = lambda gateway: call(f"/v1/screen/id:{NUMBERS + 1}?min_superstep=0&wait_ms=1000", gateway=gateway)
    is_served = until(lambda: screen(0)[0] == 200, 15)
    need(
        (other := screen(1))[0] == 200 and status(1)["health"]["state"] != "running",
        "the other gateway does not screen, or the outage is over",
    )
    return not is_served, f"this gateway answers {screen(0)}, and the other {other}"


run(scene)
