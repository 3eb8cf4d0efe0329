#!/usr/bin/env python3
"""One analyst can use up the cluster's budget of marks, and then no other can flag a number until some are removed.

The budget follows from `memory_limit`, and nothing counts whose the marks are. With --control the first analyst sends only one batch.
"""

from cluster import *

with Cluster("--workers", 1, "--memory-limit", "128MiB", secure=True) as cluster:
    for name in ("greedy", "honest"):
        cluster.tokens[name] = cluster.run(
            "token", name, "--role", "analyst", "--tokens", cluster.folder / "secrets/tokens"
        ).stdout.strip()

    def flag(name, first, count):
        """Tries until the flags are taken, or are refused for the budget. Returns whether they were taken."""
        rows = [f"{name},{seq},flag,{seq},,,\n" for seq in range(first, first + count)]
        is_final = lambda reply: (reply[0] == 200 or reply[0] == 429 and "marks that" in reply[1]["detail"]) and reply
        status, answer = until(lambda: is_final(cluster.write(rows, role=name)), 180, 0.5)
        return status == 200 and bool(until(lambda: cluster.status(answer["position"]), 180))

    taken = 0
    for count in (2048, 512, 128, 32, 8, 2, 1):
        while not (taken and "--control" in sys.argv) and flag("greedy", taken, count):
            taken += count
    is_taken = flag("honest", 1 << 40, 1)
    verdict(
        not is_taken,
        f"one analyst flagged {taken} numbers, and another's first flag was {'taken' if is_taken else 'refused'}",
    )
