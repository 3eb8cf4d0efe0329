#!/usr/bin/env python3
"""Another writer's update, which is on its way while a topic's first feed starts, takes one of that feed's ids.

It was judged before the feed had left its mark, and is logged after the feed has looked for used ids. Here it waits for the audit file's
lock, and this script makes the feed's requests. With --control it is sent after the feed has started, and is refused.
"""
# Its outcome depends on timing.
import fcntl, threading, time, urllib.request
from cluster import *

with Cluster("--workers", 1) as cluster:
    def as_feed(path, body):
        headers = {"Content-Type": "application/json", "Tidewater-Feed": "1"}
        with urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{cluster.port + 1}{path}", json.dumps(body).encode(), headers)) as reply:
            return json.load(reply)["position"]
    other = threading.Thread(target=lambda: cluster.write(["kafka:calls:0,0,unflag,1,,,\n"]))
    cluster.status(cluster.must_write(["switch,0,unflag,1,,,\n"]))
    with open(cluster.dir / "data/gateway-0.audit") as audit:
        fcntl.flock(audit, fcntl.LOCK_EX)
        if "--control" not in sys.argv:
            other.start(), time.sleep(2)
        assert cluster.call("/v1/sources?prefix=kafka:calls", gateway=1)[1]["sources"] == []
        cluster.status(as_feed("/v1/sources/close", {"source": "kafka:calls:0:read", "below": 0}))
    if "--control" in sys.argv:
        other.start()
    other.join()
    position = as_feed("/v1/updates", {"updates": [{"source": "kafka:calls:0", "seq": 0, "op": "insert", "src": 1, "dst": 2}]})
    edges = cluster.status(position)["edges"]
    verdict(edges == 0, f"the feed's first call was acknowledged, and the graph has {edges} edges")
