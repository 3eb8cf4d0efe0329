#!/usr/bin/env python3
# It runs only with --all.
"""With `suspicion` and call fields, a store with half as much again as deploy/README.md advises fills under a steady stream,
though the graph does not grow and nothing fails. Every checkpoint is then refused. The control has ten times the room.
If the guide's figure changes, change ADVISED_BYTES_AN_EDGE."""

from store_kit import *

ADVISED_BYTES_AN_EDGE, SUBSCRIBERS, EDGES, REPLICAS = 30, 200_000, 1_750_000, 2
size_mib = int(ADVISED_BYTES_AN_EDGE * EDGES * REPLICAS * (15 if IS_CONTROL else 1.5)) >> 20
isolate()
with OnS3(
    workers=2, replicas=REPLICAS, engine='programs = ["suspicion"]\nwindow = "7d"', store_mib=size_mib
) as cluster:
    cluster.start_nodes()
    bench = cluster.spawn(
        "bench",
        "--url",
        cluster.url,
        "--subscribers",
        SUBSCRIBERS,
        "--fields",
        "--bulk",
        "--rate",
        10_000,
        "--duration",
        110,
        "--reads",
        0,
        "--verify",
        "none",
        log="bench.log",
    )
    peak, is_stuck = {}, False
    while bench.poll() is None and not is_stuck:
        time.sleep(1)
        peak = max(peak, cluster.objects(), key=lambda sizes: sum(sizes.values()))
        is_stuck = cluster.look()["checkpoints_failing"] and cluster.metric("checkpoint_age_seconds") > 40
    edges = cluster.look()["edges"]
    assert EDGES * 0.9 < edges <= EDGES, (edges, cluster.output("bench"))
    each = lambda kind: round(sum(size for key, size in peak.items() if kind in key) / edges / REPLICAS)
    on_disk = shutil.disk_usage(cluster.folder / "weed").used / edges / REPLICAS
    verdict(
        is_stuck,
        f"a store of {size_mib} MiB {'has refused checkpoints for 40 s' if is_stuck else 'took every checkpoint'}. For each edge and replica it held "
        f"{each('')} bytes ({each('base')} of bases, {each('delta')} of deltas, {each('import')} of the import), and its disk {on_disk:.0f}",
    )
