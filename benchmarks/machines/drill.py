#!/usr/bin/env python3
"""Runs a small drill on this machine, with namespaces for machines, and judges it. It fails if a target is missed."""

import argparse
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import namespaces
import schedule
from namespaces import Host
from schedule import Fault, Machine

HERE = Path(__file__).resolve().parent
TARGET = HERE.parents[1] / "target"
READY_LIMIT_S = 600
# The senders get this long to prepare their streams.
LEAD_S = 10


def options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the graph and the faults")
    parser.add_argument("--subscribers", type=int, default=500_000, help="the size of the graph")
    parser.add_argument("--rate", type=int, default=10_000, help="updates a second, outside the surge")
    parser.add_argument("--reads", type=int, default=10_000, help="screenings a second")
    parser.add_argument("--seconds", type=int, default=360, help="the length of the run before its overtime")
    parser.add_argument("--faults", type=int, default=8, help="how many machines are lost in that time")
    parser.add_argument("--down", type=int, default=10, help="for how many seconds each is lost")
    parser.add_argument("--overtime", type=int, default=45, help="the seconds in which both replicas are struck")
    parser.add_argument("--workers-each", type=int, default=1, help="processes on a machine of workers")
    parser.add_argument("--layout", type=Path, default=HERE / "small.layout", help="the machines")
    parser.add_argument("--schedule", type=Path, help="faults as schedule.py prints them, instead of drawn ones")
    parser.add_argument("--results", type=Path, default=TARGET / "benchmarks", help="where the run's folder is made")
    return parser.parse_args()


def program(variable: str, default: str) -> str:
    """Finds a program, and names it to machine.sh."""
    found = shutil.which(os.environ.get(variable, default)) or sys.exit(f"{default} is missing; name it in {variable}")
    os.environ[variable] = os.path.abspath(found)
    return os.environ[variable]


def await_ready(host: Host) -> None:
    deadline = time.monotonic() + READY_LIMIT_S
    while host.step("ready").wait():
        if time.monotonic() > deadline:
            sys.exit(f"the cluster did not get ready; see {host.logs}/ready.txt")
        time.sleep(1)


def inflict(fault: Fault, victims: list[Host], start_s: int) -> Fault:
    """Carries out a line of the schedule, and returns its line for the log."""
    time.sleep(max(0, start_s + fault.began_s - time.time()))
    began_s = time.time()
    namespaces.lose(victims, fault.loss)
    print(f"At {fault.began_s:.0f} s: {fault.role} {fault.machine} {fault.loss}.", file=sys.stderr)
    time.sleep(max(0, start_s + fault.ended_s - time.time()))
    namespaces.restore(victims, fault.loss)
    return fault._replace(began_s=began_s, ended_s=time.time())


def run(given: argparse.Namespace, layout: list[Machine], faults: list[Fault], folder: Path) -> list[Fault]:
    """Starts and loads the cluster, and sends the stream through the faults. Returns the log of those."""
    hosts = namespaces.network([machine.name for machine in layout], folder)
    senders = [hosts[machine.name] for machine in layout if machine.role == "load"]
    zones = {machine.zone: [hosts[it.name] for it in layout if it.zone == machine.zone] for machine in layout}
    victims = [zones[fault.machine] if fault.role == "zone" else [hosts[fault.machine]] for fault in faults]
    for host in hosts.values():
        host.boot()
    await_ready(senders[0])

    print("Loading.", file=sys.stderr)
    workload = [f"--subscribers={given.subscribers}", f"--seed={given.seed}", "--fields"]
    if any(loading.wait() for loading in [sender.step("load", *workload) for sender in senders]):
        sys.exit(f"the graph was not loaded; see load.txt under {folder}/logs")
    await_ready(senders[0])

    start_s = int(time.time()) + LEAD_S
    stream = (
        f"--rate={given.rate} --reads={given.reads} --surge=5@{given.seconds // 3}+{given.seconds // 6} "
        f"--start-at={start_s} --overtime-from={given.seconds} --duration={given.seconds + given.overtime} "
        "--screenings=1 --floorless-reads=0.5"
    )
    sending = [sender.step("send", *workload, *stream.split(), "--verify=sampled") for sender in senders]
    with ThreadPoolExecutor(len(faults) + 1) as pool:
        log = list(pool.map(inflict, faults, victims, [start_s] * len(faults)))
    for sender, process in zip(senders, sending, strict=True):
        if process.wait():
            print(f"{sender.name} failed; see {sender.logs}/send.txt", file=sys.stderr)
    namespaces.lose(list(hosts.values()), "powered-off")
    return log


def main() -> int:
    given = options()
    tidewater = program("TIDEWATER", str(TARGET / "release/tidewater"))
    program("WEED", "weed")
    namespaces.isolate()
    os.environ.update(LAYOUT=str(given.layout.resolve()), WORKERS_EACH=str(given.workers_each), STORE_COPIES="2")
    os.environ.update(TIDEWATER_WINDOW="7d", TIDEWATER_TRIM_AFTER="2m")

    layout = schedule.read_layout(given.layout)
    drawn = schedule.draw(layout, given.seed, given.seconds, given.faults, given.down)
    faults = schedule.read_faults(given.schedule) if given.schedule else list(drawn)
    folder = given.results.resolve() / f"drill-{int(time.time())}"
    print(f"Starting {len(layout)} machines in {folder}, with seed {given.seed}.", file=sys.stderr)
    try:
        log = run(given, layout, faults, folder)
    finally:
        shutil.rmtree(folder / "disks", ignore_errors=True)
    with (folder / "faults.csv").open("w") as file:
        schedule.write_faults(log, file)
    reports = folder.glob("logs/*/report.json")
    usage = folder.glob("logs/*/watch.csv")
    return subprocess.call([tidewater, "judge", *reports, "--faults", folder / "faults.csv", "--usage", *usage])


if __name__ == "__main__":
    sys.exit(main())
