#!/usr/bin/env python3
# It runs only with --all.
"""A rebuild does not back up the graph from before the leap that the status names, if an earlier leap is still held.

With --control the time is confirmed after the first leap.
"""

from leap_kit import *

with Trimming() as cluster:
    date = START
    for days in 1, 20:
        for step in range(days):
            date += DAY // 2
            cluster.calls(range(step * 500, (step + 1) * 500), date)
        for _ in range(3):
            cluster.outgrow_base()
        cluster.calls(range(50_000, 50_010), date)
        date += 30 * DAY
        leap = cluster.calls(range(60_000, 62_000), date)
        assert cluster.status(leap)["position_before_leap"] == leap - 1
        if IS_CONTROL and days == 1:
            assert until(lambda: cluster.run("confirm-time", "--url", cluster.url).returncode == 0, 20)
        cluster.trim(12)
    named = cluster.status(leap)["position_before_leap"]
    done = cluster.run("backup", "--out", cluster.folder / "early", "--up-to", named, "--url", cluster.url)
    assert done.returncode == 0, done.stderr
    cluster.stop()
    done = cluster.run("rebuild", "--dir", cluster.dir)
    assert done.returncode == 0, done.stderr
    print(done.stdout, done.stderr)
    kept = [path.name for path in (cluster.dir / "data/store/before-leaps").iterdir()]
    cluster.start()
    after = cluster.status(cluster.calls(range(5), date)).get("position_before_leap")
    done = cluster.run("backup", "--out", cluster.folder / "late", "--up-to", named, "--url", cluster.url)
    verdict(
        done.returncode and not any(name.endswith(f"-{named}") for name in kept),
        f"the status named {named}, and now {after}. The rebuild kept {kept}. A backup up to it said: {done.stdout}{done.stderr}",
    )
