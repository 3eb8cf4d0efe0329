#!/usr/bin/env python3
"""In a Kafka that neither `up` nor `kafka node` runs, one broker that returns from a full stop on an old copy of its disk erases the other three replicas.

Kafka elects the broker that it missed last, whatever its log holds, and no client has a say in that. With --control the broker keeps its disk.
"""

# Its outcome depends on timing.
from plain_kafka import *

with PlainKafka() as kafka, Cluster("--workers", 1, "--log", kafka.url) as cluster:
    victim, copy = kafka.brokers[-1], kafka.folder / "snapshot"
    write_surely(cluster, calls(0))
    whole(kafka.ports)
    shutil.copytree(kafka.disk(victim), copy)
    position = [write_surely(cluster, calls(seq)) for seq in range(1, 10)][-1]
    sound_ends = lambda: [max(ends(kafka.disk(id), UPDATES) or [0]) for id in kafka.brokers if id != victim]
    assert until(lambda: min(sound_ends()) >= position, 60)
    cluster.stop()
    kafka.stop_all(last=victim)

    if not IS_CONTROL:
        shutil.rmtree(kafka.disk(victim))
        copy.rename(kafka.disk(victim))
    kafka.start_all()
    is_erased = until(lambda: max(sound_ends()) < position, 45, 0.5)
    verdict(is_erased, f"position {position} was acknowledged, and the three sound replicas now end at {sound_ends()}")
