#!/usr/bin/env python3
"""A feed that is cut off from one broker reads nothing, yet stays ready, and drops the metrics that the alerts' rules watch.

The broker keeps the feed's group, so the feed loses all its partitions. A round over no partitions counts as well. It then has
neither `feed_lag_records` nor `feed_newest_call_age_seconds`, so none of FeedDown, FeedBehind and FeedSilent can ever fire.
A second feed is cut off from its partition's leader instead. It is ready too, with a lag of 0.

With --control nothing is cut. Needs root, `unshare` and `nft`.
"""

from feeds_kit import *

enter_own_network()
with OwnKafka() as keeper, OwnKafka(2) as leader, Fed() as cluster:
    keeper.create("__consumer_offsets")
    scenes = {"group": (ZONE_GROUP, keeper, cluster.port + 18), "leader": (ZONE_GROUP + 1, leader, cluster.port + 19)}
    for topic, (group, _, port) in scenes.items():
        leader.create(topic)
        leader.produce(topic, 0, [{"src": 1, "dst": port}])
        own = os.getgid()
        os.setgid(group)
        cluster.feed("calls", keeper, topic, "--metrics", f"127.0.0.1:{port}", log=topic)
        os.setgid(own)
    assert cluster.await_calls(2)
    time.sleep(6)
    if not IS_CONTROL:
        rules = "".join(
            f"meta skgid {group} tcp dport {broker.port} reject with tcp reset\n"
            for group, broker, _ in scenes.values()
        )
        subprocess.run(
            ["nft", "-f", "-"],
            check=True,
            text=True,
            input=f"table inet cut {{ chain out {{\ntype filter hook output priority 0\n{rules}}}\n}}",
        )
    time.sleep(15)
    for topic, (*_, port) in scenes.items():
        leader.produce(topic, 0, [{"src": 2 + n, "dst": port} for n in range(5000)])
    cluster.await_calls(10_002, 75)

    silent = []
    for topic, (*_, port) in scenes.items():
        applied = sum(weight for (_, dst), weight in cluster.weights().items() if dst == port) - 1
        figures = dict(
            line.split()
            for line in page(port, "/metrics")[1].splitlines()
            if line.startswith(("tidewater_feed_lag", "tidewater_feed_newest", "tidewater_ready"))
        )
        ready, lag = page(port, "/readyz")[0], sum(int(value) for name, value in figures.items() if "lag" in name)
        print(f"the feed of `{topic}`: {applied} of 5000 applied, /readyz {ready}, {figures}")
        silent += [topic] * (applied == 0 and ready == 200 and lag == 0)
    verdict(
        silent, f"feeds that have read nothing for 90 s, with 5,000 calls waiting, and are ready with no lag: {silent}"
    )
