#!/usr/bin/env python3
# It runs only with --all.
"""Promised: writes are taken through a machine's loss, and the disks stay within their allowances.

A worker is restarted more often than a paced base is saved. Every loss is refilled in the same epoch, but no checkpoint is ever
logged again, so the log is not trimmed, the coordinators' disks fill, and all writes get 503. The store is slowed, so that a base of
this small graph takes as long as a large worker's would.

Cause: `Driver::repair` in crates/engine/worker/src/superstep/repair.rs drops the uploads and makes a new leader, whose
`Planner::new` in checkpoint/plan.rs commits nothing until a whole new base has been saved, though every worker's chain of deltas goes on.

The right result: writes go on, as they do with --control, which restarts no worker.
"""

from limits_kit import *

SUBSCRIBERS, RATE, LOSS_PAUSE_S, LIMIT_S = 300_000, 36_000, 11, 200


def scene():
    store = Store()
    cluster = Cluster(3, engine='programs = ["fraud"]', worker="threads = 1", store=store, log_disk_mib=128).start()
    fill(SUBSCRIBERS)
    store.put_s.value = 1.3
    stream, began, losses, epoch = (
        Stream(repeated_calls(SUBSCRIBERS), RATE, batch=2500),
        time.monotonic(),
        0,
        status()["epoch"],
    )
    while time.monotonic() < began + LIMIT_S:
        if not IS_CONTROL:
            cluster.restart(f"r0w{1 + losses % 2}")
            losses += 1
        time.sleep(LOSS_PAUSE_S)
        now, refused_s = status(), time.monotonic() - stream.taken_at.value
        say(
            f"cutoff {now.get('cutoff')}, checkpoint {metric('checkpoint_cutoff')}, repairs {now.get('repairs')}, {free_log_mib()} MiB free, store {store.bytes.value // MIB} MiB"
        )
        if refused_s > 15:
            code, answer = probe()
            need(code == 503 and free_log_mib() < 25, f"writes stopped for another reason: {code} {answer}")
            return True, (
                f"after {losses} restarts of single workers, of which {now['repairs']['completed']} were refilled and {now['epoch'] - epoch} took a recovery, "
                f"the newest checkpoint is {metric('checkpoint_age_seconds'):.0f} s old and writes have got 503 for {refused_s:.0f} s: {answer['detail']}"
            )
    need(stream.taken.value * 25 > 112 * MIB, "too few calls were sent to fill a disk")
    return (
        False,
        f"{stream.taken.value:,} calls were taken through {losses} restarts, and {free_log_mib()} MiB are free",
    )


run(scene)
