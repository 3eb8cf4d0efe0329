#!/usr/bin/env python3
"""If `min.insync.replicas` is lowered in the very second in which two brokers drop out, a write is acknowledged with two copies.

A gateway looks at the topic once a second, and Kafka's answer does not say how many copies it made. With --control the setting is lowered five seconds later.
"""

# Its outcome depends on timing.
from plain_kafka import *


def weaken(port):
    text = lambda words: struct.pack(">h", len(words)) + words.encode()
    change = text("min.insync.replicas") + b"\0" + text("1")
    request = struct.pack(">hhihib", 44, 0, 1, -1, 1, 2) + text(UPDATES) + struct.pack(">i", 1) + change + b"\0"
    with socket.create_connection(("127.0.0.1", port), 30) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        assert connection.makefile("rb").read(18)[-2:] == b"\0\0", "Kafka refused the setting"


with PlainKafka() as kafka, Cluster("--workers", 1, "--log", kafka.url) as cluster:
    write_surely(cluster, calls(0))
    leader = whole(kafka.ports)[UPDATES]["leader"]
    port = kafka.places[leader]
    kafka.kill(*[id for id in kafka.brokers if id != leader][:2])
    assert until(lambda: len(view([port])[1][UPDATES]["in_sync"]) == 2, 60, 0.01)
    time.sleep(5 * IS_CONTROL)
    weaken(port)
    status, answer = cluster.write(calls(1))
    copies = status == 200 and sum(end >= answer["position"] for end in ends(kafka.folder, UPDATES))
    verdict(status == 200 and copies < 3, f"a write got {status} {answer}" + f", and is on {copies} disks" * (status == 200))
