#!/usr/bin/env python3
# It runs only with --all.
"""A broker whose disk is full for half a minute never comes back, though room is made.

Kafka ends when it cannot write. After three such ends its keeper blames the disk, moves the sound data aside to `damaged`, and
formats the same full disk. Kafka's tool reports success, and leaves an empty `meta.properties`. As soon as there is room,
`tidewater kafka node` exits with 78. The script starts the node again after any other exit, as the shipped systemd unit does.

With --control the broker is killed for as long, and its disk is left alone.
"""

from logs_kit import *

isolate()
kafka = Kafka()
VICTIM = kafka.brokers[-1]
disk = SmallDisk(kafka.disk(VICTIM), 100)
with kafka, Witnessed(log=kafka.url) as cluster:
    cluster.disks.append(disk)
    cluster.start_all()
    whole(kafka.ports)
    exits = []

    def run_as_a_service():
        code = kafka.running[VICTIM].poll()
        if code is not None and 78 not in exits:
            exits.append(code)
            if code != 78:
                kafka.start(VICTIM)
        cluster.one_call(timeout=5)

    if IS_CONTROL:
        kafka.kill(VICTIM)
        until(lambda: cluster.one_call() and False, 30, 0.3)
        kafka.start(VICTIM)
    else:
        disk.fill()
        say("the broker's disk is full")
        until(lambda: run_as_a_service() or exits or (kafka.disk(VICTIM) / "damaged").exists(), 60, 0.3)
        until(run_as_a_service, 8, 0.3)
        disk.free()
        say(f"it has {disk.free_mib():.0f} MiB free again")

    def is_back():
        run_as_a_service()
        topics = (view(kafka.ports) or ({}, {}))[1]
        return all(VICTIM in topics.get(name, {}).get("in_sync", []) for name in (UPDATES, CONTROL))

    has_returned = until(is_back, 45, 1)
    lines = kafka.output(VICTIM).splitlines()
    verdict(
        not has_returned,
        "the broker is in sync again"
        if has_returned
        else f"45 s after room was made the broker is still out; its node exited {len(exits)} times, last with {exits[-1:]}: {lines[-1][:110]}",
    )
