#!/usr/bin/env python3
"""A cluster whose `memory_limit` is what deploy/README.md advises, with a spare machine, is never protected, so every loss takes
a new epoch. The control triples the limit, since twice is too little as well. If the guide's figure changes, change ADVISED_BYTES_AN_EDGE. It needs 3 GB."""

from store_kit import *

ADVISED_BYTES_AN_EDGE, SUBSCRIBERS, EDGES, WORKERS = 100, 2_400_000, 18_300_000, 4
limit_mib = ADVISED_BYTES_AN_EDGE * (3 if IS_CONTROL else 1) * EDGES // WORKERS >> 20
isolate()
with OnS3(workers=WORKERS, engine='programs = ["fraud"]\nwindow = "7d"') as cluster:
    cluster.start_nodes()
    cluster.load(SUBSCRIBERS, "--bulk")
    cluster.limit_memory(limit_mib)
    cluster.worker("spare", "--spare")
    assert EDGES * 0.97 < cluster.look()["edges"] <= EDGES, cluster.look()["edges"]
    until(lambda: cluster.freshness() and cluster.look()["repairs"]["protected_workers"] == WORKERS, 40, 0.2)
    before = cluster.look()
    say(
        f"{before['edges']} edges take {before['resident_bytes'] / before['edges']:.0f} bytes each; memory_full is {before['memory_full']}"
    )
    cluster.end("w0-2")
    time.sleep(0.5)
    stall = cluster.freshness(90)
    after = cluster.look()
    verdict(
        after["epoch"] != before["epoch"],
        f"under {limit_mib} MiB each, {before['repairs']['protected_workers']} of {WORKERS} workers were protected, and a loss "
        f"stalled results for {stall:.1f} s, with {after['repairs']['completed']} repairs; epoch {after['epoch']} began because {after['epoch_reason']}",
    )
