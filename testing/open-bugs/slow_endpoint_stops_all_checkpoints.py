#!/usr/bin/env python3
# It runs only with --all.
"""Every node keeps to the first endpoint for as long as it answers within 5 s. A vote on a saved object takes three requests, and is
given 10 s. So while the first of three endpoints takes 3.5 to 4.5 s to answer, no checkpoint counts, though the other two are sound.
The control slows the second endpoint instead."""

from store_kit import *

isolate()
with OnS3(workers=3, replicas=2, endpoints=3) as cluster:
    cluster.start_nodes()
    cluster.load(10_000)
    cluster.trickle()
    assert until(lambda: cluster.metric("checkpoint_cutoff") > 0, 30)
    for proxy in cluster.ways(endpoint=int(IS_CONTROL)):
        proxy.hook = lambda *_: time.sleep(random.uniform(3.5, 4.5))
    time.sleep(2)
    position, began = cluster.look()["cutoff"], time.monotonic()
    is_saved = until(lambda: cluster.metric("checkpoint_cutoff") > position, 120, 0.5)
    reasons = cluster.lines("could not save", cluster.names)
    verdict(
        not is_saved,
        f"{'a' if is_saved else 'no'} checkpoint was saved in {time.monotonic() - began:.0f} s. "
        + (reasons[-1].split("WARN ")[-1] if reasons else ""),
    )
