#!/usr/bin/env python3
"""The index of an imported file is kept for good, even when all its calls have left the window.

So the store and every backup grow with the cluster's age, though the graph does not. With --control all the files are within the window.
"""
from cluster import *

FILES, WINDOW = 4, 1_000
with Cluster("--workers", 1, "--window", f"{WINDOW}s") as cluster:
    answer = lambda path: until(lambda: (reply := cluster.call(path))[0] == 200 and reply, 600)[1]
    for file in range(FILES):
        first = 1_700_000_000 + file * (100 if "--control" in sys.argv else 10 * WINDOW)
        (cluster.folder / "calls.csv").write_text("src,dst,time\n" + "".join(f"{n},{n + 1},{n}\n" for n in range(first, first + 100)))
        assert cluster.run("import", cluster.folder / "calls.csv", "--url", cluster.url).returncode == 0
    edges = answer(f"/v1/status?min_cutoff={answer('/v1/log/end')['position']}")["edges"]
    indexes = len(answer("/v1/admin/indexes"))
    verdict(indexes > edges // 100, f"the graph has the calls of {edges // 100} of {FILES} files, and the store the indexes of {indexes}")
