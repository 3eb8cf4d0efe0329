#!/usr/bin/env python3
# It runs only with --all.
"""After a backup and a restore, `verify` says "exact" again of a cluster that has given up an acknowledged write.

A backup carries skipped records, but not the writes that the log lost. With --control the cluster is only restarted.
"""

import re

from logs_kit import *

with Witnessed(workers=1) as cluster:
    cluster.start_all()
    assert cluster.status(cluster.must_write(["a,0,insert,1,2,1,\n"]))
    cluster.end()
    shutil.copytree(cluster.log / "updates", cluster.folder / "earlier")

    def start_without_workers() -> None:
        for number in cluster.listed:
            cluster.coordinator(number)
        cluster.gateway(0)

    start_without_workers()
    assert cluster.takes_a_write(20)
    cluster.end()
    shutil.rmtree(cluster.log / "updates")
    shutil.copytree(cluster.folder / "earlier", cluster.log / "updates")
    start_without_workers()
    lost = until(lambda: re.search(r"skip (\d+)", cluster.health()), 40)
    assert lost, cluster.health()
    assert until(lambda: cluster.run("skip", lost[1], "--accept-loss", "--url", cluster.url).returncode == 0, 20, 1)
    cluster.start_workers()
    assert cluster.shows_an_update(30)
    before = cluster.run("verify", "--url", cluster.url)
    assert "skipped" in before.stdout + before.stderr, before
    saved = cluster.run("backup", "--url", cluster.url, "--out", cluster.folder / "backup")
    assert saved.returncode == 0, saved.stderr
    say(before.stdout + saved.stdout + saved.stderr)
    cluster.end()
    if IS_CONTROL:
        cluster.start_all()
        after, skipped = cluster.run("verify", "--url", cluster.url), cluster.status().get("skipped")
    else:
        with Cluster("--workers", "1", "--restore", cluster.folder / "backup") as restored:
            after, skipped = restored.run("verify", "--url", restored.url), restored.status().get("skipped")
    verdict(not skipped, f"the status lists {skipped}, and verify says: {after.stdout}{after.stderr}")
