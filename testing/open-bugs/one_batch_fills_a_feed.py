#!/usr/bin/env python3
"""One batch of a few hundred kilobytes of gzip makes a feed take a thousand times that, and nothing limits it.

Kafka's library unpacks a batch whole before the feed sees any of it. Needs Java and Kafka's jars. With --control the records are empty.
"""

# Its outcome depends on timing.
import zlib
from brokers import *

RECORDS, LIMIT_MIB = 400, 300


def varint(number):
    number, digits = 2 * number if number >= 0 else -2 * number - 1, []
    while number > 127:
        number, digits = number >> 7, digits + [number & 127 | 128]
    return bytes(digits + [number])


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def packed_batch(value):
    bodies = (
        b"\0" + varint(0) + varint(offset) + varint(-1) + varint(len(value)) + value + varint(0)
        for offset in range(RECORDS)
    )
    now, packer = int(time.time() * 1000), zlib.compressobj(wbits=31)
    records = b"".join(packer.compress(varint(len(body)) + body) for body in bodies) + packer.flush()
    checked = struct.pack(">hiqqqhii", 1, RECORDS - 1, now, now, -1, -1, -1, RECORDS) + records
    return struct.pack(">qiibI", 0, len(checked) + 9, -1, 2, crc32c(checked)) + checked


def ask(port, key, version, body):
    request = struct.pack(">hhih", key, version, 1, -1) + body
    with suppress(OSError), socket.create_connection(("127.0.0.1", port), 60) as connection:
        connection.sendall(struct.pack(">i", len(request)) + request)
        stream = connection.makefile("rb")
        return stream.read(int.from_bytes(stream.read(4), "big"))


with Cluster("--workers", 1) as cluster:
    port, batch = cluster.port + 11, packed_batch(b" " * (0 if IS_CONTROL else 1 << 20))
    single = [
        f"--set={name}=1"
        for name in (
            "default.replication.factor",
            "min.insync.replicas",
            "offsets.topic.replication.factor",
            "offsets.topic.num.partitions",
        )
    ]
    for id in (10, 11):
        cluster.spawn(
            "kafka",
            "node",
            "--controllers",
            f"10@127.0.0.1:{cluster.port + 10}",
            "--dir",
            cluster.folder / f"kafka-{id}",
            "--id",
            id,
            "--host",
            "127.0.0.1",
            "--port",
            cluster.port + id,
            "--new",
            *single,
            log=f"kafka-{id}.log",
        )
    topic = struct.pack(">ih", 1, 5) + b"calls"
    create = lambda: ask(port, 19, 2, topic + struct.pack(">ihiiib", 1, 1, 0, 0, 10_000, 0))
    produce = lambda: ask(
        port, 0, 3, struct.pack(">hhi", -1, 1, 30_000) + topic + struct.pack(">iii", 1, 0, len(batch)) + batch
    )
    assert until(lambda: create() and (produce() or b"")[23:25] == b"\0\0", 180, 1), "Kafka took no batch"

    feed = cluster.spawn(
        "feed",
        "calls",
        "--kafka",
        f"kafka://127.0.0.1:{port}",
        "--topic",
        "calls",
        "--url",
        cluster.url,
        log="feed.log",
    )
    peak_mib = lambda: next(
        int(line.split()[1]) >> 10 for line in open(f"/proc/{feed.pid}/status") if line.startswith("VmHWM")
    )
    until(lambda: peak_mib() > LIMIT_MIB, 60)
    verdict(peak_mib() > LIMIT_MIB, f"after one batch of {len(batch) >> 10} kB the feed had taken {peak_mib()} MiB")
