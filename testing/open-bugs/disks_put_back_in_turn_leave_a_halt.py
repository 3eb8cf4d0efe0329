#!/usr/bin/env python3
# It runs only with --all.
"""Promised, and troubleshooting.md: "The cluster goes on by itself once what it lacked is back."

All three coordinators' disks go back, and are started with --accept-loss for a backup, as lost-logs.md says. The operator then
puts all newer disks back, one machine at a time. The log is whole, every voter is at work, and the workers have a new epoch.
But the gateway stays halted, until the first coordinator is restarted once more. Only the halt's own text hints at that.

Cause: that coordinator read the old logs from the two that still ran on them, and `Known::control_loss` in
crates/serve/coordinator/src/anchors/mod.rs is cleared only by a restart. Gateways go by its word, though the others confirm.

Right: the cluster takes writes again, and has every call.
The control stops all three before it puts the disks back.
"""

import shutil
import signal
import time
from pathlib import Path

from log_kit import Cluster, Node, Sender, main, need, until


def scene(binary: str, folder: Path, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, folder, coordinators=3, gateways=1).start()
    coordinators, gateway, sender = cluster.coordinators, cluster.gateways[0], Sender("switch", 20)

    def run_and_save(name: str) -> None:
        for _ in range(30):
            need(until(lambda: sender.send(gateway), 30), "no write was taken")
        need(cluster.edges(sender.position), "the calls did not show")
        time.sleep(3)
        for node in cluster.nodes:
            node.send_signal(signal.SIGSTOP)
        for node in coordinators:
            shutil.copytree(node.dir, folder / name / node.name)

    def put_back(name: str, node: Node) -> None:
        node.lose_power()
        shutil.rmtree(node.dir)
        shutil.copytree(folder / name / node.name, node.dir)

    def revive() -> None:
        for node in cluster.nodes:
            if not node.runs():
                node.start()

    run_and_save("older")
    for node in cluster.nodes:
        node.send_signal(signal.SIGCONT)
    run_and_save("newer")
    for node in cluster.nodes:
        node.lose_power()
    for node in coordinators:
        put_back("older", node)
        node.start("--accept-loss")
    revive()
    time.sleep(5)
    need(until(lambda: b"halted" in gateway.get("/readyz").body, 20), "the cluster did not halt")

    for node in coordinators if is_control else ():
        node.lose_power()
    for node in coordinators:
        put_back("newer", node)
        node.start()
        time.sleep(4)
    goes_on = lambda: revive() or sender.send(gateway, timeout=5)
    if until(goes_on, 35, 0.5):
        found = sum(cluster.edges(sender.position).values())
        return found != sender.seq, f"the cluster goes on, with {found} of {sender.seq} calls"
    refusal, states = str(sender.last)[:120], [voter["state"] for voter in cluster.voters()]
    coordinators[0].kill(signal.SIGTERM)
    return (
        True,
        f"the voters are {states}, and writes get {refusal}. Restarting the first {'mends' if until(goes_on, 15, 0.5) else 'does not mend'} it",
    )


main(scene)
