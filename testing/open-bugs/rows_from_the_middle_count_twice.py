#!/usr/bin/env python3
"""A few rows from the middle of an imported file, which come again in another, are applied twice, with exit 0 and no warning.

The cluster keeps only samples of a file, and equal rows may be different calls. With --control the rows are the first file's last,
with which the second begins, and it is refused.
"""
from cluster import *

first = 9_970 if "--control" in sys.argv else 5_000
rows = [f"{n},{n + 50_000},1,{1_700_000_000 + n}\n" for n in range(1, 20_001)]
with Cluster("--workers", 1) as cluster:
    codes = []
    for name, part in [("monday.csv", rows[:10_000]), ("tuesday.csv", rows[first:first + 30] + rows[10_000:])]:
        (cluster.folder / name).write_text("src,dst,weight,time\n" + "".join(part))
        codes.append(cluster.run("import", cluster.folder / name, "--url", cluster.url).returncode)
    assert codes[0] == 0
    answer = lambda path: until(lambda: (reply := cluster.call(path))[0] == 200 and reply[1], 600)
    edges = answer(f"/v1/export/edges?min_cutoff={answer('/v1/log/end')['position']}")
    weights = [int(line.split(",")[2]) for line in edges.splitlines()[1:]]
    verdict(2 in weights, f"exit codes {codes}, and {weights.count(2)} calls count twice")
