#!/usr/bin/env python3
"""A worker that is two thirds full can run out of memory, and lose its epoch, just after half of its edges have ended at once.

A week of history is imported, and one call comes that is dated four days later. With --control it is dated a minute later.
"""

# Its outcome depends on timing.
from cluster import *

LIMIT_MIB, LATER_S = 150, 60 if "--control" in sys.argv else 4 * 86_400


def peak_mib(pid: int) -> float:
    return next(int(line.split()[1]) for line in open(f"/proc/{pid}/status") if line.startswith("VmHWM")) / 1024


cluster = Cluster("--workers", 2, "--window", "7d")
cluster.options[1] = "suspicion"  # the default score
with cluster:
    assert (
        cluster.run("simulate", "--subscribers", 400_000, "--duration", 1, "--out", cluster.folder / "calls").returncode
        == 0
    )
    assert cluster.run("import", cluster.folder / "calls" / "base.csv", "--url", cluster.url).returncode == 0
    position = cluster.must_write(["analyst,0,flag,1,,,\n"])
    assert cluster.status(position, 180)
    time.sleep(8)  # for a checkpoint
    cluster.stop()
    cluster.options += ["--memory-limit", f"{LIMIT_MIB}MiB"]
    cluster.start()
    time.sleep(3)
    before = cluster.status(position)
    settled = max(worker["resident_bytes"] for worker in before["workers"]) >> 20
    pids = [cluster.node(f"worker-{rank}")["pid"] for rank in (0, 1)]
    assert not before["memory_full"] and max(map(peak_mib, pids)) < LIMIT_MIB, "the graph does not fit to begin with"
    after = cluster.status(cluster.must_write([f"switch,0,insert,1,2,1,{before['stream_time'] + LATER_S}\n"]), 120)
    if after and after["stream_time"] == before["stream_time"]:
        # A lone call that would end much of an imported graph waits, until an operator vouches for its date.
        assert cluster.run("confirm-time", "--url", cluster.url).returncode == 0
        after = cluster.status(cluster.must_write(["analyst,1,flag,2,,,\n"]), 120)
    if after:
        assert after["stream_time"] == before["stream_time"] + LATER_S, "stream time did not move"
        assert "--control" in sys.argv or after["edges"] < 0.8 * before["edges"], "few calls ended"
        time.sleep(8)  # for the checkpoint of all those changes
        after = cluster.status(cluster.must_write(["analyst,2,flag,3,,,\n"]), 120)
    peak = max(map(peak_mib, pids))
    reasons = [
        line
        for path in cluster.dir.glob("logs/worker-*")
        for line in path.read_text().splitlines()
        if "out of memory" in line
    ]
    print(*reasons, sep="\n")
    verdict(
        peak > 1.25 * LIMIT_MIB or not after or (reasons and after["epoch"] > before["epoch"]),
        f"a worker of {settled} MiB peaked at {peak:.0f} MiB, {peak / LIMIT_MIB:.2f} times its limit, after one call; "
        + (
            f"{before['edges']} edges became {after['edges']}, and {after['epoch'] - before['epoch']} epochs were lost"
            if after
            else "it was not shown in 120 s"
        ),
    )
