"""watch.py OUT.csv METRICS_URL: notes every second what might be slowing this machine, and its gateway if it has one.

A slow second in a benchmark's timeline can then be laid to the log, the disk, the network, the processor or the host."""

import csv
import mmap
import sys
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

COLUMNS = "time late_ms busy_ms stolen_ms disk_writes disk_write_ms disk_kib sent_kib received_kib".split()
COLUMNS += ["appends", "append_ms", "workers_mib"]
TICK_MS = 10
NAP_S = 0.01


def rows_of(path):
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine_totals():
    totals = Counter()
    user, nice, system, _idle, _waiting, hard, soft, stolen = map(int, rows_of("/proc/stat")[0][1:9])
    totals.update(busy_ms=(user + nice + system + hard + soft) * TICK_MS, stolen_ms=stolen * TICK_MS)
    for disk in Path("/sys/block").glob("*/device"):
        figures = list(map(int, rows_of(disk.parent / "stat")[0]))
        totals.update(disk_writes=figures[4], disk_kib=figures[6] / 2, disk_write_ms=figures[7])
    for name, *figures in rows_of("/proc/net/dev")[2:]:
        if name != "lo":
            totals.update(received_kib=int(figures[0]) / 1024, sent_kib=int(figures[8]) / 1024)
    return totals


def gateway_totals(url):
    try:
        with urllib.request.urlopen(url, timeout=0.5) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    prefix = "tidewater_gateway_append_seconds_"
    figures = dict(line.removeprefix(prefix).split() for line in lines if line.startswith(prefix))
    return {"appends": float(figures["count"]), "append_ms": float(figures["sum"]) * 1000}


def workers_mib():
    pages = 0
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"worker"]:
                _size, resident, shared, *_ = map(int, rows_of(process / "statm")[0])
                pages += resident - shared
    return pages * mmap.PAGESIZE >> 20


def nap_until(deadline):
    """Returns the most by which a nap overran, which shows a machine that was stopped even if it reports no stolen time."""
    late = 0
    while (began := time.time()) < deadline:
        time.sleep(NAP_S)
        late = max(late, time.time() - began - NAP_S)
    return late


with open(sys.argv[1], "w", buffering=1) as file:
    out = csv.DictWriter(file, COLUMNS)
    out.writeheader()
    before = {}
    while True:
        second = int(time.time())
        late = nap_until(second + 1)
        totals = {**machine_totals(), **gateway_totals(sys.argv[2])}
        changes = {name: round(total - before[name]) for name, total in totals.items() if name in before}
        out.writerow({"time": second, "late_ms": round(late * 1000), "workers_mib": workers_mib(), **changes})
        before = totals
