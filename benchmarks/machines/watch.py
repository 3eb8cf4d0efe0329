"""watch.py OUT.csv METRICS_URL MACHINE ROLE FOLDER...: notes every second what this machine uses.

`tidewater judge` adds that up to a run's cost. A slow second in a benchmark's timeline can also be laid to the log,
the disk, the network, the processor or the host."""

import csv
import mmap
import os
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

COLUMNS = ["time", "machine", "role", "cores", "late_ms", "busy_ms", "stolen_ms", "disk_writes", "disk_write_ms"]
COLUMNS += ["disk_kib", "sent_kib", "received_kib", "appends", "append_ms", "workers_mib", "resident_mib", "stored_mib"]
TICK_MS = 10
NAP_S = 0.01
DISK_SURVEY_S = 10
# A machine that is only a namespace has no cores of its own, and the kernel's count of CPU time is not its own either.
SHARES_KERNEL = "SHARES_KERNEL" in os.environ


def rows_of(path: str | Path) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine_totals() -> Counter[str]:
    totals = Counter[str]()
    user, nice, system, _idle, _waiting, hard, soft, stolen = map(int, rows_of("/proc/stat")[0][1:9])
    totals.update(busy_ms=(user + nice + system + hard + soft) * TICK_MS, stolen_ms=stolen * TICK_MS)
    for disk in Path("/sys/block").glob("*/device"):
        figures = list(map(int, rows_of(disk.parent / "stat")[0]))
        totals.update(disk_writes=figures[4], disk_kib=figures[6] // 2, disk_write_ms=figures[7])
    for name, *counts in rows_of("/proc/net/dev")[2:]:
        if name != "lo":
            totals.update(received_kib=int(counts[0]) // 1024, sent_kib=int(counts[8]) // 1024)
    return totals


def gateway_totals(url: str) -> dict[str, float]:
    try:
        with urllib.request.urlopen(url, timeout=0.5) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    prefix = "tidewater_gateway_append_seconds_"
    figures = dict(line.removeprefix(prefix).split() for line in lines if line.startswith(prefix))
    return {"appends": float(figures["count"]), "append_ms": float(figures["sum"]) * 1000}


def processes(ticks: dict[str, int]) -> dict[str, int]:
    """Returns their memory, and brings each one's CPU time in `ticks` up to date."""
    pages = Counter(workers_mib=0, resident_mib=0)
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            ticks[process.name] = sum(map(int, (process / "stat").read_text().rpartition(")")[2].split()[11:13]))
            _size, resident, shared, *_ = map(int, rows_of(process / "statm")[0])
            pages["resident_mib"] += resident - shared
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"worker"]:
                pages["workers_mib"] += resident - shared
    return {name: count * mmap.PAGESIZE >> 20 for name, count in pages.items()}


def stored_mib(folders: list[str]) -> int:
    # `du` fails if a file vanishes under it, and still prints the total.
    listing = subprocess.run(["du", "-smc", *folders], capture_output=True, text=True, check=False)
    return int(listing.stdout.split()[-2])


def nap_until(deadline: float) -> float:
    """Returns the most by which a nap overran, which shows a stopped machine even if it reports no stolen time."""
    late = 0.0
    while (began := time.time()) < deadline:
        time.sleep(NAP_S)
        late = max(late, time.time() - began - NAP_S)
    return late


def main(path: str, url: str, machine: str, role: str, *folders: str) -> None:
    labels = {"machine": machine, "role": role, "cores": 0 if SHARES_KERNEL else os.cpu_count()}
    before: dict[str, float] = {}
    ticks: dict[str, int] = {}
    with open(path, "a", buffering=1) as file:
        out = csv.DictWriter(file, COLUMNS)
        if file.tell() == 0:
            out.writeheader()
        while True:
            second = int(time.time())
            late = nap_until(second + 1)
            totals = {**machine_totals(), **gateway_totals(url)}
            memory = processes(ticks)
            if SHARES_KERNEL:
                totals["busy_ms"] = sum(ticks.values()) * TICK_MS
            if not before or second % DISK_SURVEY_S == 0:
                labels["stored_mib"] = stored_mib(list(folders))
            changes = {name: round(total - before[name]) for name, total in totals.items() if name in before}
            if before:
                out.writerow({"time": second, "late_ms": round(late * 1000), **memory, **changes, **labels})
            before = totals


if __name__ == "__main__":
    main(*sys.argv[1:])
