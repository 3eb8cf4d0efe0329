#!/usr/bin/env python3
"""One follower loses the first file of its log while it is down. When it later leads, the others trim their logs to match."""
# Its outcome depends on timing.
from brokers import *


def order(port, key, version, body):
    request = struct.pack(">hhih", key, version, 1, -1) + body
    with socket.create_connection(("127.0.0.1", port), 10) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        return stream.read(int.from_bytes(stream.read(4), "big"))


def start_of_log(port):
    """None unless this broker leads."""
    topic = struct.pack(">iih", -1, 1, len(UPDATES)) + UPDATES.encode() + struct.pack(">iiq", 1, 0, -2)
    error, _, start = struct.unpack(">hqq", order(port, 2, 1, topic)[-18:])
    return None if error else start


class SmallSegments(Kafka):
    def start(self, id, *options):
        super().start(id, *options, "--set", "log.roll.ms=1000")


with SmallSegments() as kafka:
    with Cluster("--log", kafka.url, "--workers", "1") as cluster:
        for call in range(20):
            write_surely(cluster, calls(call))
            time.sleep(0.2)
    topic = whole(kafka.ports)[UPDATES]
    leader = topic["leader"]
    heir = next(id for id in topic["replicas"] if id != leader)
    files = lambda id: sorted((kafka.disk(id) / f"data/{UPDATES}-0").glob("*.log"))
    assert start_of_log(kafka.places[leader]) == 0 and len(files(heir)) > 1
    in_sync = lambda: view([kafka.places[leader]])[1][UPDATES]["in_sync"]
    kafka.kill(heir)
    assert until(lambda: heir not in in_sync(), 30)
    if "--control" not in sys.argv:
        files(heir)[0].unlink()
    kafka.start(heir)
    assert until(lambda: heir in in_sync(), 120)
    kafka.kill(leader)
    assert until(lambda: start_of_log(kafka.places[heir]) is not None, 60)
    start = start_of_log(kafka.places[heir])
    kafka.start(leader)
    others = [id for id in kafka.brokers if id != heir]
    until(lambda: start and all(int(files(id)[0].stem) for id in others), 60)
    verdict(start > 0, f"nothing was trimmed, and the log starts at {start}; the others' first files start at {[int(files(id)[0].stem) for id in others]}")
