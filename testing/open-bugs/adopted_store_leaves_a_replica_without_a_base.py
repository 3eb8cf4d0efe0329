#!/usr/bin/env python3
# It runs only with --all.
"""With two replicas, the manual's remedy for a lost store leaves one replica saving checkpoints that have no base. No backup
or `verify` can then be made, though the other replica's checkpoint is whole and the status shows nothing wrong.

docs/troubleshooting.md says to create `clusters/ID.adopted` and "restart one worker". The control restarts one of each
replica. The cluster is a restored one, which is the quickest way to a log that counts as trimmed.
"""

import os
import signal
import sys
import time

from cluster import Cluster, until, verdict

with Cluster("--workers", 1, "--replicas", 2) as c:

    def await_both_in_step(above_epoch: int) -> None:
        def is_done() -> bool:
            replicas = c.freshness(2) and (c.status() or {}).get("replicas")
            return bool(replicas) and all(it["in_step"] for it in replicas) and replicas[0]["epoch"] > above_epoch

        assert until(is_done, 60, 0.5)
        time.sleep(6)  # for each to save a checkpoint

    assert c.status(c.must_write([f"a,{n},insert,{n},{n + 1},1,\n" for n in range(10_000)]))
    assert until(lambda: c.metric("checkpoint_cutoff") >= c.metric("cutoff"), 30)
    assert c.run("backup", "--out", c.folder / "first", "--url", c.url).returncode == 0
    c.stop()
    c.dir, c.options = c.folder / "restored", [*c.options, "--restore", c.folder / "first"]
    c.start()
    await_both_in_step(0)

    store, status = c.dir / "data/store", c.status()
    store.rename(c.folder / "gone")
    (store / "clusters").mkdir(parents=True, exist_ok=True)
    (store / "clusters" / f"{status['cluster']}.adopted").touch()
    for name in ["worker-0", "worker-1"] if "--control" in sys.argv else ["worker-0"]:
        os.kill(c.node(name)["pid"], signal.SIGTERM)
    await_both_in_step(max(it["epoch"] for it in status["replicas"]))

    attempts = []
    until(
        lambda: (
            attempts.append(c.run("backup", "--out", c.folder / "second", "--url", c.url))
            or attempts[-1].returncode == 0
        ),
        20,
        10,
    )
    status = c.status()
    print(attempts[-1].stderr.strip())
    print(
        f"state {status['health']['state']}, checkpoints_failing {status['checkpoints_failing']}, warning {status['replicas_warning']}"
    )
    verdict(attempts[0].returncode != 0, f"backups after the remedy exited {[it.returncode for it in attempts]}")
