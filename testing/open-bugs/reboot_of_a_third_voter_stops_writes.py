#!/usr/bin/env python3
# It runs only with --all.
"""While two of five coordinators are away, a third's reboot stops writes even once it is back with all its data.

Promised: writes go on without any two of five voters, and resume with no operator once a restart is over.
Cause: `is_quorum` (crates/state/quorum/src/rules.rs) needs three sure voters or any four. A voter is sure after a start only by
a note in /dev/shm (`Store::open`, crates/state/quorum/src/store/opening.rs), which a reboot clears, and it can become sure again only
by a marker that a quorum commits (`give_marker`, node/leading.rs). Neither the two sure voters nor the store's anchor can vouch for it.
Right result: within 75 s of the third's return a write is acknowledged, and every acknowledged call is in the graph.
The control restarts only the third's process, which keeps the note.
"""

from log_kit import Cluster, Sender, main, need, time, until


def scene(binary, folder, is_control):
    cluster = Cluster(binary, folder, gateways=1).start()
    gateway, sender = cluster.gateways[0], Sender("switch", 10)
    need(until(lambda: sender.send(gateway), 20), "the first write was not taken")
    leaders = [cluster.leader("updates"), cluster.leader("control")]
    *lost, third = [node for node in cluster.coordinators if node not in leaders][:3]
    for node in lost:
        node.lose_power()
    time.sleep(3)
    need(until(lambda: sender.send(gateway), 30), f"no write was taken without two voters: {sender.last}")
    time.sleep(3)
    third.kill() if is_control else third.lose_power()
    third.start()
    began, how = time.monotonic(), "a restart of its process" if is_control else "a reboot"
    if not until(lambda: sender.send(gateway), 75):
        return (
            True,
            f"75 s after the third voter was back from {how}, with its disk whole, a write gets `{sender.last}`",
        )
    took, calls = time.monotonic() - began, sum((until(lambda: cluster.edges(sender.position), 60) or {}).values())
    return (
        calls != sender.seq,
        f"writes resumed {took:.0f} s after {how}, and the graph has {calls} of {sender.seq} calls",
    )


main(scene)
