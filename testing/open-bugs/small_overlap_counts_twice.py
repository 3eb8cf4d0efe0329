#!/usr/bin/env python3
"""An export that begins a few rows before the last one ended has those rows applied twice, with exit 0 and no warning.

Files are compared by samples, which find a shared end only from 64 rows. With --control the overlap has 100 rows, and is refused.
"""
from cluster import *

shared = 100 if "--control" in sys.argv else 30
rows = [f"{n},{n + 50_000},1,{1_700_000_000 + n}\n" for n in range(1, 20_001)]
with Cluster("--workers", 1) as cluster:
    codes = []
    for name, part in [("monday.csv", rows[:10_000]), ("tuesday.csv", rows[10_000 - shared:])]:
        (cluster.folder / name).write_text("src,dst,weight,time\n" + "".join(part))
        codes.append(cluster.run("import", cluster.folder / name, "--url", cluster.url).returncode)
    assert codes[0] == 0 and cluster.freshness()
    weights = [int(line.split(",")[2]) for line in cluster.call("/v1/export/edges")[1].splitlines()[1:]]
    verdict(2 in weights, f"exit codes {codes}, and {weights.count(2)} calls count twice")
