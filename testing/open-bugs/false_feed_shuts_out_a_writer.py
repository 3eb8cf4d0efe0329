#!/usr/bin/env python3
"""Any writer that sends the header Tidewater-Feed can stop another token's plain writes under a source whose name begins with `kafka:`.

It makes the topic's `:read` mark, which nobody owns yet, and the topic then counts as a feed's. With --control it sends no header, and is refused.
"""
from cluster import *

with Cluster("--workers", 1, secure=True) as cluster:
    def answer(*arguments, **options):
        """The first that is not a request to try again."""
        return until(lambda: (reply := cluster.call(*arguments, **options))[0] not in (0, 429, 503) and reply, 180)
    write = lambda seq: answer("/v1/updates", HEADER + f"kafka:calls:0,{seq},insert,1,2,1,\n", role="writer")
    cluster.tokens["other"] = cluster.run("token", "other", "--role", "writer", "--tokens", cluster.folder / "secrets/tokens").stdout.strip()
    assert until(lambda: cluster.call("/v1/sources", role="other")[0] not in (0, 401), 180)
    assert cluster.status(write(0)[1]["position"], 180)

    headers = {} if "--control" in sys.argv else {"Tidewater-Feed": "1"}
    marked, mark = answer("/v1/sources/close", {"source": "kafka:calls:0:read", "below": 0}, role="other", headers=headers)
    assert marked == 403 or cluster.status(mark["position"], 180)
    status, words = write(1)
    assert status in (200, 403)
    verdict(status == 403, f"another token's mark got {marked}, and then a write by the source's owner got {status}: {words}")
