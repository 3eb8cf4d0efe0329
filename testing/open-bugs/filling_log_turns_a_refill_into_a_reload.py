#!/usr/bin/env python3
# It runs only with --all.
"""Promised: a protected worker's loss is refilled in the same epoch, with any replicas, except in the listed cases.

One worker of one of two replicas is replaced by an empty one, whose refill takes over a minute, since downloads from the store are slowed. The log has about
half of a voter's room, as it does in the end wherever the default `trim_after` is more than the disks hold. After 30 s the replica is given up, with its
refill and its survivors' graphs, though the disks have room for all that comes until the refill's end.

Cause: `GarbageCollector::release_replicas` in crates/serve/coordinator/src/garbage_collector.rs takes a replica that is being refilled for one that is in the way.

The right result: the refill ends in the same epoch, as it does with --control, where the coordinators' disks are large.
"""

from limits_kit import *

SUBSCRIBERS, DISK_MIB, REFILL_S = 100_000, 256, 110


def scene():
    store = Store()
    cluster = Cluster(
        3,
        replicas=2,
        engine='programs = ["fraud"]',
        worker="threads = 1",
        store=store,
        log_disk_mib=1024 if IS_CONTROL else DISK_MIB,
    ).start()
    fill(SUBSCRIBERS)
    stream = Stream(repeated_calls(SUBSCRIBERS), 100_000, batch=2500)

    def grow_log(share):
        stream.rate.value = 100_000
        need(
            until(lambda: shutil.disk_usage(cluster.mounts[0]).used > share * DISK_MIB * MIB, 120),
            "the log did not grow",
        )
        stream.rate.value = 10_000

    grow_log(0.35)
    time.sleep(5)
    await_protection()
    epoch, began = replica(1)["epoch"], time.monotonic()
    store.get_rate.value = cluster.saved_bytes("r1w1", "base") / REFILL_S
    easing = threading.Timer(REFILL_S, lambda: setattr(store.get_rate, "value", 0))
    easing.daemon = True
    easing.start()
    cluster.replace("r1w1")
    need(until(lambda: not replica(1).get("in_step", True), 20), "the replica stayed in step")
    grow_log(0.46)
    need(
        until(
            lambda: (
                (it := replica(1))
                and (it["in_step"] or it["epoch"] != epoch)
                or cluster.lines("no longer keeping the log")
            ),
            200,
            0.5,
        ),
        "the refill did not end",
    )
    took, free = time.monotonic() - began, free_log_mib()
    time.sleep(5)
    if replica(1)["epoch"] != epoch:
        need(
            cluster.lines("no longer keeping the log") and free > DISK_MIB / 3,
            f"the epoch ended for another reason, with {free} MiB free",
        )
        return (
            True,
            f"{took:.0f} s into its refill, replica 1 was given up and began to reload whole, with {free} of {DISK_MIB} MiB free on each coordinator's disk",
        )
    need(took > 80, f"the refill took only {took:.0f} s")
    return False, f"the refill ended in the same epoch after {took:.0f} s, with {free} MiB free"


run(scene)
