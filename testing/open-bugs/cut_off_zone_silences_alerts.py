#!/usr/bin/env python3
# It runs only with --all.
"""A gateway that is cut off together with its zone's replica stays ready, and its feeds of alerts do not move on.

Two `tidewater feed alerts` have both gateways in `--url`, in either order, and a third client follows gateway 1 over HTTP.
The zone is cut off, and scores then cross the threshold in the replica that goes on. Both feeds must deliver that, and
the cut-off gateway must not go on saying `progress` without it. With --control nothing is cut.
Needs root, `unshare`, `nft`, Java and Kafka's jars.
"""

import threading
from clients_kit import *
from brokers import Kafka, ends, write_surely

LIMIT_S = 45

enter_own_network()
with Kafka() as kafka, TwoZones(kafka, ["fraud"]) as cluster:
    assert cluster.status(
        write_surely(cluster, [f"switch,{n},insert,{1 + n // 8},{1 + n % 8},5,\n" for n in range(64)])
    )
    topics = {"first": cluster.urls, "second": cluster.urls[::-1]}
    for topic, urls in topics.items():
        cluster.spawn(
            "feed",
            "alerts",
            "--kafka",
            kafka.url,
            "--topic",
            topic,
            "--threshold",
            500,
            "--url",
            ",".join(urls),
            log=f"{topic}.log",
        )
    assert until(lambda: all("sending the alerts" in cluster.output(topic) for topic in topics), 60), cluster.output(
        "first"
    )
    events = []

    def follow():
        with suppress(OSError, http.client.HTTPException):
            for line in cluster.ask("/v1/alerts?threshold=500", gateway=1).getresponse():
                events.extend([(time.monotonic(), line[6:].strip().decode())] * line.startswith(b"event:"))

    threading.Thread(target=follow, daemon=True).start()
    assert until(lambda: events, 10)
    time.sleep(2)
    if not IS_CONTROL:
        cluster.cut()
    began = time.monotonic()
    assert "scores include it" in cluster.run("flag", 1, 2, 3, 4, "--url", cluster.urls[0]).stdout
    delivered = lambda: {topic: max(ends(kafka.folder, topic)) for topic in topics}
    until(lambda: all(delivered().values()), LIMIT_S, 1)
    time.sleep(max(0, began + 15 - time.monotonic()))
    later = collections.Counter(name for at, name in events if at > began + 10)
    is_misled = later["progress"] and not any(name in ("alerts", "gap") for _, name in events)
    verdict(
        is_misled or not all(delivered().values()),
        f"after {time.monotonic() - began:.0f} s the feeds had sent {delivered()} records; from 10 s on gateway 1 told {dict(later)}, "
        f"and its /readyz is {cluster.call('/readyz', gateway=1)}",
    )
