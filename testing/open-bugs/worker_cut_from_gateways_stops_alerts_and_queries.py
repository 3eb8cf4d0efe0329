#!/usr/bin/env python3
# It runs only with --all.
"""Promised: the rest carry on while a worker stays lost, and a worker that is `unreachable` is left out. One fault.

One worker is cut off from the gateways alone, while a spare stands by. Only workers and coordinators check whether a worker can be reached
(crates/engine/worker/src/checks.rs and `Diagnosis` in crates/serve/coordinator/src/diagnosis.rs). A gateway's probes (`Monitor` in
crates/serve/frontend/src/health/mod.rs) make it say `degraded`, and tell no coordinator. So the worker keeps its share, and everything that needs every
worker stops on all gateways for as long as the cut lasts: streams and feeds of alerts, SQL, suspects, explanations and exports.

The right result: within 90 s, while the cut lasts, some gateway answers a query and tells of a number that then begins to match a rule.
With --control the worker is cut off from every node, which the cluster mends in seconds.
"""

import socket
import sys
import time

from record_kit import IS_CONTROL, call, main, need, until


def hears_an_alert(scene, gateway):
    number, heard = 1_000_000 + scene.seq, b""
    try:
        with socket.create_connection((gateway.host, 7400), 5) as stream:
            stream.sendall(b"GET /v1/alerts?where=flagged HTTP/1.1\r\nHost: gateway\r\n\r\n")
            if b" 200 " not in stream.recv(4096) or scene.write(gateway.address, [("flag", number)])[0] != 200:
                return False
            deadline = time.monotonic() + 5
            while time.monotonic() < deadline and str(number).encode() not in heard and (more := stream.recv(65536)):
                heard += more
    except OSError:
        pass
    return str(number).encode() in heard


def play(scene):
    scene.cluster(spares=1)
    need(
        scene.write(scene.gateways[0].address, [("insert", number, number + 1, 1) for number in range(1000)])[0] == 200,
        "the first write failed",
    )
    query = lambda gateway: call(gateway.address, "/v1/query?wait_ms=1000", {"sql": "SELECT count(*) FROM edges"}, 6)
    works = lambda: any(query(gateway)[0] == 200 and hears_an_alert(scene, gateway) for gateway in scene.gateways)
    need(
        until(works, 30)
        and until(lambda: (scene.status() or {"repairs": {}})["repairs"].get("protected_workers") == 3, 30),
        "the cluster was not well before the cut",
    )
    victim = scene.named(scene.status()["workers"][-1]["name"])
    others = [node for node in scene.nodes if node is not victim] if IS_CONTROL else scene.gateways
    victim.deafen_to(others)
    [node.deafen_to([victim]) for node in others]
    began = time.monotonic()
    if until(works, 90):
        return False, f"queries and alerts went on {time.monotonic() - began:.1f} s after {victim.name} was cut off"
    status = scene.status() or {}
    return True, (
        f"no gateway answered a query and told an alert for {time.monotonic() - began:.0f} s while {victim.name} was cut off from the gateways alone; a query gets "
        f"{query(scene.gateways[0])[0]}, an alert is heard: {hears_an_alert(scene, scene.gateways[0])}, left out: {status.get('left_out')}, health: {status.get('health')}"
    )


main(play)
