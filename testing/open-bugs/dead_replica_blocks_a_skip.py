#!/usr/bin/env python3
"""While one of two replicas is down, the other cannot get past a stray record. `tidewater skip` is refused, and results stand still.

The silent replica might have read something else there. With --control it is given a new worker, and the skip is taken.
"""

# Its outcome depends on timing.
import struct
from by_hand import *


def stray(position):
    """A record of the local log whose payload is one zero byte, with its XXH3."""
    value = 0x100 ^ ((0x396CFEB8 ^ 0xBE4BA423) + position)
    for shift, factor in (33, 0xC2B2AE3D27D4EB4F), (29, 0x165667B19E3779F9), (32, 1):
        value = (value ^ value >> shift) * factor % 2**64
    return struct.pack("<IQIx", 1, value, 0)


with ByHand(workers=1, replicas=2) as cluster:
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("a", "--replica", 0), cluster.worker("b", "--replica", 1)
    assert until(lambda: cluster.write(["switch,0,insert,1,2,1,\n"])[0] == 200, 120)
    cluster.await_running(replicas=2, limit_s=180)
    cluster.end("coordinator-0", "a", "b")
    position = until(lambda: (reply := cluster.write(["switch,1,unflag,1,,,\n"]))[0] == 200 and reply[1], 120)["position"] + 1
    cluster.end()
    with open(max((cluster.log / "updates").glob("*.log")), "ab") as segment:
        segment.write(stray(position))

    cluster.coordinator(0), cluster.gateway(0), cluster.worker("a", "--replica", 0)
    if IS_CONTROL:
        cluster.worker("c", "--replica", 1)
    assert until(lambda: f"position {position} of the update log cannot be read" in cluster.output("a"), 180), cluster.output("a")
    skips = []
    is_skipped = until(lambda: skips.append(cluster.run("skip", position, "--url", cluster.url)) or skips[-1].returncode == 0, 20, 1)
    verdict(not (is_skipped and cluster.shows_an_update(60)), f"the skip was taken: {is_skipped}; {skips[-1].stderr.strip()}")
