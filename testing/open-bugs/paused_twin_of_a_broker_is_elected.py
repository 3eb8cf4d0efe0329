#!/usr/bin/env python3
"""Two machines are given one new broker's id, and one is paused at its very first start, before Kafka has registered.

The other is the last leader at a full stop. If the first one's Kafka wakes before its keeper, it is elected, and the others erase their logs to match.
"""

# Its outcome depends on timing.
from brokers import *

BROKER, OTHERS = 14, [11, 12, 13]


def await_start(output, count):
    assert until(lambda: output().count("is starting on") >= count, 90, 0.01), output()


with Kafka(brokers=3) as kafka:
    twin_disk, twin_port = kafka.folder / "twin", kafka.port + 8
    voters = ",".join(f"{id}@127.0.0.1:{kafka.places[id]}" for id in kafka.controllers)
    command = [kafka.binary, "kafka", "node", "--new", "--controllers", voters, "--dir", twin_disk, "--id", BROKER, "--host", "127.0.0.1", "--port", twin_port]
    with open(kafka.folder / "twin.log", "wb") as log:
        twin = kafka.running["twin"] = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, start_new_session=True)
    await_start((kafka.folder / "twin.log").read_text, 1)
    os.killpg(twin.pid, signal.SIGSTOP)
    kafka.places[BROKER] = kafka.port + 7
    kafka.start(BROKER, "--new")
    assert until(lambda: BROKER in view(kafka.ports)[0], 90)
    with Cluster("--workers", 1, "--log", kafka.url) as cluster:
        acknowledged = write_surely(cluster, calls(0))
        whole(kafka.ports)

    kafka.kill(*OTHERS)
    await_alone(kafka.places[BROKER], BROKER)
    kafka.kill(BROKER)
    for id in OTHERS:
        kafka.start(id)
    # Their keepers would soon elect one of them, so the twin must be back before that.
    for id in OTHERS:
        await_start(lambda: kafka.output(id), 2)
        os.kill(kafka.running[id].pid, signal.SIGSTOP)
    for child in subprocess.check_output(["ps", "-o", "pid=", "--ppid", str(twin.pid)]).split():
        os.kill(int(child), signal.SIGCONT)
    until(lambda: (seen := view([twin_port])) and seen[1][UPDATES]["leader"] == BROKER, 30)
    for id in OTHERS:
        os.kill(kafka.running[id].pid, signal.SIGCONT)
    whole([twin_port])
    kept = ends(twin_disk, UPDATES) + [ends(kafka.disk(id), UPDATES)[0] for id in OTHERS]
    verdict(max(kept) < acknowledged, f"position {acknowledged} was acknowledged, and the replicas in sync end at {kept}")
