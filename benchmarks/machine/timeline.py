#!/usr/bin/env python3
"""Prints how long each link of the leader's supersteps took during a benchmark's stream, in milliseconds.

RUST_LOG=info,tidewater_worker::timing=debug tidewater bench --dir DIR --out REPORT ...
timeline.py DIR REPORT
"""

import json
import re
import statistics
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path

MILLISECONDS = {"s": 1e3, "ms": 1.0, "µs": 1e-3, "ns": 1e-6}


def main(folder: Path, report_path: Path) -> None:
    report = json.loads(report_path.read_text(encoding="utf-8"))
    logs = [path.read_text(encoding="utf-8") for path in folder.rglob("worker-*.log")]
    leader = max(logs, key=lambda text: text.count("logged: "))
    links: dict[str, list[float]] = defaultdict(list)
    for time, line in re.findall(r"^(\S+Z) (.*)$", leader, re.MULTILINE):
        if 0 <= datetime.fromisoformat(time).timestamp() - report["began_s"] <= report["duration_s"] and "slow" not in line:
            for name, number, unit in re.findall(r'\("([a-z ]+)", ([0-9.]+)(\w+)\)', line):
                links[name].append(float(number) * MILLISECONDS[unit])
            for name, micros in re.findall(r"(\w+)=(\d+)/\d+/\d+", line):
                links[name].append(int(micros) / 1e3)
    print(f"{'':20} median   mean    max")
    for name, times in links.items():
        print(f"{name:20} {statistics.median(times):6.1f} {statistics.mean(times):6.1f} {max(times):6.1f}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
