#!/usr/bin/env python3
"""With one of three S3 endpoints down, no backup can be made to a new prefix, though the cluster itself goes on.
The control leaves all three up."""

from store_kit import *

isolate()
with OnS3(workers=2, endpoints=3) as cluster:
    cluster.start_nodes()
    place = cluster.store_of("operator").replace("/cluster", "/monday")
    time.sleep(0.5)
    for proxy in [] if IS_CONTROL else cluster.ways(endpoint=2):
        proxy.kill()
    cluster.load(5_000)
    done = cluster.run("backup", "--url", cluster.url, "--out", place)
    verdict(done.returncode, f"backup exits {done.returncode}: {(done.stderr + done.stdout).splitlines()[-1]}")
