#!/usr/bin/env python3
"""A few rows from the middle of an imported file, which come again in another, are applied twice, with exit 0 and no warning.

Three equal rows may be different calls. With --scattered they are 30, no two of them together, in a file
that has earlier and later calls of its own. With --control those 30 are together, and the second file is refused.
"""
from cluster import *

total, shared = 10_000, next((it for flag, it in {"--scattered": slice(5_000, 5_060, 2), "--control": slice(5_000, 5_030)}.items() if flag in sys.argv), slice(5_000, 5_003))
rows = [f"{n},{n + 500_000},1,{1_700_000_000 + n}\n" for n in range(1, total + 10_001)]
with Cluster("--workers", 1) as cluster:
    def imported(files):
        for name, part in files.items():
            (cluster.folder / name).write_text("src,dst,weight,time\n" + "".join(part))
        return cluster.run("import", *(cluster.folder / name for name in files), "--url", cluster.url).returncode

    assert imported({"monday.csv": rows[100:total]}) == 0
    code = imported({"tuesday.csv": rows[:100] + rows[shared] + rows[total:]})
    answer = lambda path: until(lambda: (reply := cluster.call(path))[0] == 200 and reply[1], 600)
    edges = answer(f"/v1/export/edges?min_cutoff={answer('/v1/log/end')['position']}")
    weights = [int(line.split(",")[2]) for line in edges.splitlines()[1:]]
    verdict(2 in weights, f"exit code {code}, and {weights.count(2)} calls count twice")
