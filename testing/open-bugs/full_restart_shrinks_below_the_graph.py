#!/usr/bin/env python3
"""After a restart of every node, a replica shrinks to fewer workers than can hold the graph.

The graph's need is known only from the heartbeats of workers that have completed a superstep, so it is forgotten when
all nodes restart. If one machine is late, the rest claim an epoch and run out of memory, where they should wait.
The control restarts the same workers, but leaves the coordinators running.
"""

from core_kit import *

LIMIT = ("--memory-limit", "128MiB")
with Scene(workers=4) as cluster:
    cluster.begin("abcd", *LIMIT)
    cluster.fill_until(
        lambda status: (
            status["memory_full"] or min(it["resident_bytes"] for it in status["workers"]) > 0.76 * (128 << 20)
        )
    )
    cluster.await_checkpoint()
    cluster.end(*"abcd", *([] if IS_CONTROL else ["coordinator-0", "coordinator-1"]))
    for number in [] if IS_CONTROL else (0, 1):
        cluster.coordinator(number, "--dir", cluster.folder / f"witness-{number}")
    cluster.worker("a", *LIMIT)
    has_run_out = until(lambda: "out of memory" in cluster.output("a"), 40, 0.5)
    print(cluster.output("a")[-400:], cluster.health(), flush=True)
    for name in "bcd":
        cluster.worker(name, *LIMIT)
    began = time.monotonic()
    is_back = cluster.shows_an_update(40)
    words = (
        f"results were {'back' if is_back else 'not back'} {time.monotonic() - began:.0f} s after the others returned"
    )
    verdict(
        has_run_out or not is_back,
        f"one worker of four {'was given the whole graph and ran' if has_run_out else 'did not run'} out of memory; {words}",
    )
