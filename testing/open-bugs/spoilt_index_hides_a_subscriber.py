#!/usr/bin/env python3
"""Even with two replicas, a worker says that a subscriber does not exist once its id has changed in the index in memory.

Checksums guard the rows, and a lookup that finds no row checks none. Both replicas are harmed, since a read may go to either.
"""
from memory import *

IDS = [447_700_900_123, 447_700_900_456]

with Cluster("--workers", 1, "--replicas", 2) as cluster:
    position = cluster.must_write([f"analyst,{seq},flag,{id},,,\n" for seq, id in enumerate(IDS)])
    statuses = lambda: [cluster.call(f"/v1/subscribers/{id}?min_cutoff={position}&wait_ms=20000")[0] for id in IDS]
    assert until(lambda: statuses() == [200, 200], 180)
    # The index keeps these ids side by side in five bytes each, in either order.
    packed = lambda *ids: b"".join(id.to_bytes(5, "little") for id in ids)
    changes = [(packed(first, second), packed(first ^ 1, second)) for first, second in (IDS, IDS[::-1])]
    harm = lambda: sum(spoil(cluster, f"worker-{replica}", *change) for replica in range(2) for change in changes)
    is_wrong = misleads(harm, lambda: 404 in statuses())
    verdict(is_wrong, f"after one bit of an id changed in memory, a flagged subscriber {'was' if is_wrong else 'was never'} said not to exist")
