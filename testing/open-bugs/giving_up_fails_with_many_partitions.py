#!/usr/bin/env python3
"""With the manual's `--give-up-after 50000`, other records still stop the feed of a topic that has over 20 partitions.

The limit is for each partition, but a token may have a million gaps in all. Here every other record of 24 partitions is no call.
The feed exits with 78, and advises the option that it already has.

With --control the same records are in 8 partitions.
"""

from feeds_kit import *

PARTITIONS, CALLS = 8 if IS_CONTROL else 24, 1_080_000

with OwnKafka() as kafka, Fed() as cluster:
    kafka.create("calls", PARTITIONS)
    for batch in range(CALLS // 500):
        kafka.produce("calls", batch % PARTITIONS, ["1,2", "x"] * 500)
    feed = cluster.feed("calls", kafka, "calls", "--csv", "src,dst", "--give-up-after", 50_000)
    count = lambda: cluster.query("SELECT sum(weight) FROM edges")["rows"][0][0]
    assert until(lambda: feed.poll() is not None or count() == CALLS, 240, 2), cluster.said()
    print(cluster.said().splitlines()[-1])
    verdict(
        feed.poll() is not None,
        f"the cluster has {count()} of {CALLS} calls, and the feed's exit code is {feed.poll()}",
    )
