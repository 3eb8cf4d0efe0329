#!/usr/bin/env python3
# It runs only with --all.
"""Promised: once the log takes half of a voter's room, a replica that is 30 s down or behind stops holding it, and clients do
not notice while another replica is in step.

One of two replicas has to recover, which takes it over half a minute, and it loses a worker every 20 s meanwhile. It is out of step all the
time, yet it is never given up. The log is not trimmed, the coordinators' disks fill, and all writes get 503, though the other replica is
well. Downloads from the store are slowed, so that this small graph loads as a large one would.

Cause: `GarbageCollector::release_replicas` in crates/serve/coordinator/src/garbage_collector.rs counts the 30 s by epoch (`down`), and each
loss during a recovery begins a new epoch.

The right result: the log is trimmed in time, and writes go on. With --control the replica begins the same recovery, and loses no further worker.
"""

from limits_kit import *

SUBSCRIBERS, RATE, LOSS_PAUSE_S, LIMIT_S = 100_000, 40_000, 20, 200


def scene():
    store = Store()
    cluster = Cluster(
        4, replicas=2, engine='programs = ["fraud"]', worker="threads = 1", store=store, log_disk_mib=128
    ).start()
    fill(SUBSCRIBERS)
    stream = Stream(repeated_calls(SUBSCRIBERS), RATE, batch=2500)
    time.sleep(8)
    store.get_rate.value = cluster.saved_bytes("r1w1", "base") / 11
    cluster.replace("r1w0", "r1w1", "r1w2", "r1w3")
    began, losses, least_free = time.monotonic(), 0, free_log_mib()
    while time.monotonic() < began + LIMIT_S:
        time.sleep(LOSS_PAUSE_S)
        first, second, refused_s = replica(0), replica(1), time.monotonic() - stream.taken_at.value
        say(
            f"replica 0 in step: {first.get('in_step')}; replica 1: epoch {second.get('epoch')}, in step: {second.get('in_step')}; {free_log_mib()} MiB free"
        )
        if refused_s > 15:
            code, answer = probe()
            need(
                code == 503 and free_log_mib() < 25 and first["cutoff"] >= stream.position.value,
                f"writes stopped for another reason: {code} {answer}",
            )
            return True, (
                f"replica 1 has been out of step for {time.monotonic() - began:.0f} s with {losses} further losses, and was given up "
                f"{len(cluster.lines('no longer keeping the log'))} times; replica 0 is up to date, yet writes have got 503 for {refused_s:.0f} s"
            )
        if least_free < 70 and free_log_mib() > least_free + 10:
            return (
                False,
                f"after {losses} further losses the log was trimmed, with {least_free} MiB free or so, and writes went on",
            )
        least_free = min(least_free, free_log_mib())
        if not IS_CONTROL:
            cluster.replace(f"r1w{(1 + losses) % 4}")
            losses += 1
    need(stream.taken.value * 25 > 112 * MIB, "too few calls were sent to fill a disk")
    return (
        False,
        f"{stream.taken.value:,} calls were taken through {losses} further losses, and {free_log_mib()} MiB are free",
    )


run(scene)
