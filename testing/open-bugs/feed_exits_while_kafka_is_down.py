#!/usr/bin/env python3
"""A feed that starts while Kafka is down ends after 30 s, though a feed "waits out outages".

Kafka is away for 50 s. A `feed calls` and a `feed alerts` are restarted meanwhile, as when their machine is the first to boot after
a power cut. Both should go on once Kafka is back, as they do if it is the cluster that is away.

With --control Kafka stays up.
"""

from feeds_kit import *

with OwnKafka() as kafka, Fed() as cluster:
    start = lambda: {
        "calls": cluster.feed("calls", kafka, "calls", log="calls"),
        "alerts": cluster.feed("alerts", kafka, "alerts", "--threshold", 500, log="alerts"),
    }
    kafka.create("calls")
    kafka.produce("calls", 0, [{"src": 1, "dst": 2}])
    feeds = start()
    assert cluster.await_calls(1) and until(lambda: "sending the alerts" in cluster.said("alerts"), 40)
    for feed in feeds.values():
        feed.kill()
    if not IS_CONTROL:
        kafka.kill()
    feeds = start()
    if not IS_CONTROL:
        until(lambda: all(feed.poll() is not None for feed in feeds.values()), 50)
        kafka.start()
    kafka.produce("calls", 0, [{"src": 3, "dst": 4}])
    cluster.must_write(["desk,0,flag,9,,,\n"])
    until(
        lambda: (
            any(feed.poll() is not None for feed in feeds.values())
            or (cluster.weights().total() == 2 and kafka.alerts("alerts"))
        ),
        60,
        1,
    )
    ended = [name for name, feed in feeds.items() if feed.poll() is not None]
    for name in ended:
        print(f"feed {name}: exit {feeds[name].returncode}: {cluster.said(name).splitlines()[-1]}")
    count, alerts = cluster.weights().total(), len(kafka.alerts("alerts"))
    verdict(
        ended or count != 2 or not alerts,
        f"feeds that ended: {ended}; the cluster has {count} of 2 calls, and the topic {alerts} of 1 alert",
    )
