#!/usr/bin/env python3
"""phases.py REPORT LOG...: where the time of a run's supersteps went, as tables in Markdown.

The logs are the workers', written with RUST_LOG=info,tidewater_worker::timing=debug, and the report is a sender's.
Each worker times a superstep from when its first updates arrive, so no clock is compared with another. The phases end
at barriers, so a worker has *finished* one once it has done its own computing and sending, and only waits.
"""

import gzip
import json
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

LINE = re.compile(r"^(\S+Z) .*phases: (.*) superstep=(\d+) rank=(\d+) updates=(\d+)", re.MULTILINE)
PHASE = re.compile(r"(\w+)=(\d+)/(\d+)/(\d+)")
WHOLE = "whole superstep"


class Times(NamedTuple):
    """One worker's, for one phase, in milliseconds."""

    wall: float
    waiting: float
    sending: float

    @property
    def busy(self) -> float:
        return self.wall - self.waiting


ByRank = dict[int, Times]


def read(paths: list[Path], began: float, seconds: float) -> tuple[dict[str, dict[int, ByRank]], dict[int, int]]:
    """By phase and superstep, every worker's times; and each superstep's updates."""
    phases: dict[str, dict[int, ByRank]] = defaultdict(lambda: defaultdict(dict))
    updates = {}
    for path in paths:
        text = gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text(encoding="utf-8")
        for time, figures, superstep, rank, count in LINE.findall(text):
            if 0 <= datetime.fromisoformat(time).timestamp() - began <= seconds:
                own = {name: Times(*(int(it) / 1e3 for it in rest)) for name, *rest in PHASE.findall(figures)}
                own[WHOLE] = Times(*map(sum, zip(*own.values())))
                updates[int(superstep)] = int(count)
                for name, times in own.items():
                    phases[name][int(superstep)][int(rank)] = times
    return phases, updates


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def row(name: str, supersteps: list[ByRank]) -> str:
    finished = [fmean(quantile([it.busy for it in step.values()], share) for step in supersteps) for share in (0.5, 0.9, 1)]
    walls = [fmean(it.wall for it in step.values()) for step in supersteps]
    wall, waiting, sending = map(sum, zip(*(times for step in supersteps for times in step.values())))
    shares = [f"{100 * part / max(wall, 1e-9):.0f}%" for part in (wall - waiting - sending, sending, waiting)]
    cells = [f"{it:.1f}" for it in (*finished, quantile(walls, 0.5), quantile(walls, 0.99))]
    return "| " + " | ".join([name, *cells, *shares]) + " |"


def main(report_path: Path, *paths: Path) -> None:
    report = json.loads(report_path.read_text(encoding="utf-8"))
    phases, updates = read(list(paths), report["began_s"], report["duration_s"])
    workers = max(map(len, phases[WHOLE].values()))
    whole = [step for step in phases[WHOLE].values() if len(step) == workers]
    print(f"{len(whole)} supersteps of {workers} workers, with {fmean(updates.values()):,.0f} updates on average.\n")
    print("| Phase, in ms | Half finished | 90% | The last | Wall, median | Wall, p99 | Computing | Sending | Waiting |")
    print("|---|" + "--:|" * 8)
    for name in sorted(phases, key=lambda name: name == WHOLE):
        print(row(name.replace("_", " "), list(phases[name].values())))
    last = Counter(max(step, key=lambda rank: step[rank].busy) for step in whole)
    print("\n| Rank | Busy, ms a superstep | The busiest, in % of supersteps |\n|--:|--:|--:|")
    for rank in sorted(whole[0]):
        print(f"| {rank} | {fmean(step[rank].busy for step in whole):.1f} | {100 * last[rank] / len(whole):.0f} |")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
