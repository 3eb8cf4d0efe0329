#!/usr/bin/env python3
"""A gateway that is left running while the rest of the cluster moves to new addresses, with copies of the logs and of the store, acknowledges writes that are never applied.

Nothing that it can reach differs from an outage. That breaks promise 1. With --control the new coordinator is one that the gateway was told of.
"""
from by_hand import *

with ByHand(workers=1) as cluster:
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0", "--listen", f"127.0.0.1:{cluster.port + 10}")
    cluster.await_running()
    cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    cluster.end("coordinator-0", "worker-0")

    cluster.log = shutil.copytree(cluster.log, cluster.folder / "new-log")
    cluster.store = shutil.copytree(cluster.store, cluster.folder / "new-store")
    cluster.configure(replicas=1)
    # The first address stays in the list, by which the new nodes are let in however young the cluster is.
    number = 1 if IS_CONTROL else 2
    cluster.settings.write_text(cluster.settings.read_text().replace(f':{cluster.port + 3}"', f':{cluster.port + 2 + number}"'))
    cluster.coordinator(number), cluster.gateway(1), cluster.worker("worker-0", "--listen", f"127.0.0.1:{cluster.port + 11}")
    assert until(lambda: cluster.write(["switch,1,insert,3,4,1,\n"], gateway=1)[0] == 200, 60)
    # Longer than a gateway takes to ask again.
    time.sleep(10)

    is_settled = lambda status, words: status == 200 or "logs are not the cluster's" in str(words)
    status, answer = until(lambda: is_settled(*(reply := cluster.write(["analyst,0,flag,100,,,\n"]))) and reply, 120)
    if status != 200:
        verdict(False, f"the gateway that was left behind answers {status}")
    position = max(cluster.must_write([f"switch,{seq},insert,3,4,1,\n"], gateway=1) for seq in range(2, 5))
    found = cluster.call(f"/v1/subscribers/100?min_cutoff={position}&wait_ms=60000", gateway=1, timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 404, f"a flag was acknowledged at position {answer['position']}; at position {position} a read of the flagged number gets {found}")
