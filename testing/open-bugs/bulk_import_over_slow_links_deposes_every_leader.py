#!/usr/bin/env python3
# It runs only with --all.
"""Over links of 50 Mbit/s, a bulk import has every leader of the log deposed in turn, and does not end.

Promised in docs/fault-model.md, which assumes of progress only that voters sync within a fifth of a second.
Cause: a chunk's copy is logged in pieces of 1 MiB (`log_first_pieces`, crates/state/cluster/src/chunk_copy.rs). Heartbeats of both logs
wait behind such a record on a voter's one connection (`Group::send`, crates/state/quorum/src/group.rs), and a follower that is still
receiving it stands after 150 ms (`ElectionTimer`, node/timer.rs). Each new leader sends the same records again, as does the gateway
(`send_until_committed`, client/mod.rs), whose appends time out. Nothing lengthens the wait, since every term has had a leader.
Right result: the import ends within 180 s, with two elections at most. Its 19 MiB take 13 s to go to four followers over such a link.
No node is harmed. The control has gigabit links.
"""

import random

from log_kit import Cluster, Sender, main, need, threading, time

ROWS = 2_000_000


def scene(binary, folder, is_control):
    draw = random.Random(1)
    with open(folder / "calls.csv", "w") as file:
        file.write("src,dst,time\n")
        file.writelines(
            f"{447000000000 + draw.randrange(3000) * 7919},{447000000001 + draw.randrange(3000) * 7919},{1700000000 + row}\n"
            for row in range(ROWS)
        )
    cluster = Cluster(binary, folder, ["--programs=degrees"], disk="1g").start()
    for node in cluster.coordinators:
        node.limit_link("1gbit" if is_control else "50mbit")
    elections = lambda: max(node.metric("coordinator_log_terms") or 0 for node in cluster.coordinators)
    stream, waits = Sender("switch", 5), [0]

    def send():
        while True:
            began = time.monotonic()
            while not stream.send(cluster.gateways[0]):
                time.sleep(0.1)
            waits.append(time.monotonic() - began)
            time.sleep(0.2)

    threading.Thread(target=send, daemon=True).start()
    before, began = elections(), time.monotonic()
    code, output = cluster.command("import", "calls.csv", "--bulk", timeout=180)
    need(code in (0, None), f"the import gave {code}: {output[-300:]}")
    outcome = "had not ended after" if code is None else "took"
    took, elected = time.monotonic() - began, elections() - before
    return code is None or elected > 2, (
        f"the import of {ROWS} rows {outcome} {took:.0f} s, with {elected:.0f} elections and "
        f"{cluster.coordinators[0].log_bytes('updates') >> 20} MiB logged; a stream's write waited up to {max(waits):.1f} s"
    )


main(scene)
