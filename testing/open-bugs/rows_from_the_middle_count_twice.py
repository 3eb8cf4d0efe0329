#!/usr/bin/env python3
"""A few rows from the middle of an imported file, which come again in another, are applied twice, with exit 0 and no warning.

Three equal rows may be different calls. With --large they are 30, but lie between the samples of a file of 100,000. With --old they are much
of a file, whose samples a thousand later ones have pushed out. With --control they are 30 of 10,000, and the second file is refused.
"""
from cluster import *

total, shared = next((it for flag, it in {"--large": (100_000, 30), "--old": (10_000, 4_000), "--control": (10_000, 30)}.items() if flag in sys.argv), (10_000, 3))
rows = [f"{n},{n + 500_000},1,{1_700_000_000 + n}\n" for n in range(1, total + 11_001)]
with Cluster("--workers", 1) as cluster:
    def imported(files):
        for name, part in files.items():
            (cluster.folder / name).write_text("src,dst,weight,time\n" + "".join(part))
        return cluster.run("import", *(cluster.folder / name for name in files), "--url", cluster.url).returncode

    assert imported({"monday.csv": rows[:total]}) == 0
    assert "--old" not in sys.argv or imported({f"{n}.csv": [row] for n, row in enumerate(rows[-1000:])}) == 0
    code = imported({"tuesday.csv": rows[5_000:5_000 + shared] + rows[total:-1000]})
    answer = lambda path: until(lambda: (reply := cluster.call(path))[0] == 200 and reply[1], 600)
    edges = answer(f"/v1/export/edges?min_cutoff={answer('/v1/log/end')['position']}")
    weights = [int(line.split(",")[2]) for line in edges.splitlines()[1:]]
    verdict(2 in weights, f"exit code {code}, and {weights.count(2)} calls count twice")
