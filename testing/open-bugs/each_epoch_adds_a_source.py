#!/usr/bin/env python3
"""A token that reserves ids, as `tidewater flag` does, takes a new source in each epoch, and none is ever forgotten.

So the leader's memory and every checkpoint grow with the cluster's age, though the graph is the same. With --control there are no new epochs.
"""

from cluster import *

with Cluster("--workers", 1) as cluster:

    def sources_after_a_flag():
        assert until(lambda: cluster.run("flag", 7, "--url", cluster.url).returncode == 0, 300), "no flag was taken"
        position = until(lambda: (reply := cluster.write([]))[0] == 200 and reply[1], 120)["position"]
        listed = until(
            lambda: (reply := cluster.call(f"/v1/sources?min_cutoff={position}"))[0] == 200 and reply[1], 120
        )
        return len(listed["sources"])

    counts = [sources_after_a_flag()]
    for _ in range(2):
        if "--control" not in sys.argv:
            epoch = until(cluster.status, 300)["epoch"]
            cluster.stop(), cluster.start()
            assert until(lambda: (cluster.status(wait_s=1) or {}).get("epoch", 0) > epoch, 120)
        counts.append(sources_after_a_flag())
    verdict(counts[-1] > counts[0], f"the sources after flagging the same number three times: {counts}")
