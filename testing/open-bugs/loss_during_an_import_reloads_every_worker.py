#!/usr/bin/env python3
# It runs only with --all.
# Its outcome depends on timing.
"""Promised: a protected worker's loss is refilled in the same epoch, and the status truly counts protected workers.

One worker restarts while a file is being imported. The status counts every worker as protected, yet all of them load a checkpoint and compute anew.
The manual lists this among the exceptions.

Cause: an import's undo records outgrow 3% of `memory_limit` (`Shard::settle` in crates/engine/shard/src/apply/undo.rs), so `Driver::refill` in
crates/engine/worker/src/superstep/refill.rs cannot take the survivors back to the stable superstep.

The right result: only the lost share is loaded again, as with --control, where the worker restarts just before the import.
"""

from limits_kit import *

SUBSCRIBERS, ROWS = 100_000, 3_000_000


def scene():
    cluster = Cluster(3, engine='programs = ["fraud"]', worker='threads = 1\nmemory_limit = "1GiB"').start()
    fill(SUBSCRIBERS)
    file, epoch = cluster.folder / "calls.csv", status()["epoch"]
    with open(file, "w") as rows:
        rows.write("src,dst,time\n")
        rows.writelines(
            ",".join(first_calls(None, index).split(",")[1:3]) + f",{1_700_000_000 + index // 100}\n"
            for index in range(8 * SUBSCRIBERS, 8 * SUBSCRIBERS + ROWS)
        )
    if IS_CONTROL:
        cluster.restart("r0w1")
        need(shows(insist(["own,0,flag,1,,,\n"]), 60), "the loss was not made good")
    outcome = []
    importer = threading.Thread(target=lambda: outcome.append(cluster.command("import", file)), daemon=True)
    importer.start()
    memory = cluster.memory("r0w0", "VmRSS")
    need(
        until(lambda: cluster.memory("r0w0", "VmRSS") > memory + 50 * MIB, 60, 0.01),
        "the workers did not take up the import",
    )
    before = status()
    if not IS_CONTROL:
        need(before["edges"] < 8 * SUBSCRIBERS + ROWS, "the import was over too soon")
        cluster.restart("r0w1")
    importer.join(200)
    need(
        outcome and outcome[0][0] == 0 and until(lambda: status().get("edges") == 8 * SUBSCRIBERS + ROWS, 60),
        f"the import failed: {outcome}",
    )
    now = status()
    if now["epoch"] > epoch:
        return (
            True,
            f"{before['repairs']['protected_workers']} of 3 workers counted as protected, and the loss took a recovery: {now['epoch_reason']}",
        )
    return False, "the loss was refilled in the same epoch"


run(scene)
