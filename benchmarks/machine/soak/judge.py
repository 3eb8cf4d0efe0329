"""judge.py RESULTS WARM_UP_SECONDS: the verdict on a soak, and its plot.

A figure has drifted if it is higher in the last third of the run than in the first, by more than its allowance.
The thirds are of what follows the warm-up, and each is taken by its median, so that no single fault decides.
"""

import json
import sys
from pathlib import Path
from statistics import median, quantiles
from typing import NamedTuple

from matplotlib import rcParams
from matplotlib.figure import Figure

results, warm_up_s = Path(sys.argv[1]), int(sys.argv[2])
run = json.loads((results / "soak.json").read_text())
events = [json.loads(line) for line in (results / "soak.jsonl").read_text().splitlines()]
faults = [event for event in events if "fault" in event]


class Series(NamedTuple):
    title: str
    points: list[tuple[float, float]]
    allowance: float | None  # None for what is only reported.
    scale: str = "linear"

    def thirds(self):
        length = (run["duration_s"] - warm_up_s) / 3
        starts = (warm_up_s, warm_up_s + 2 * length)
        return [median(value for at, value in self.points if start <= at < start + length) for start in starts]


def sampled(kind, name):
    return [(event["at_s"], event[kind][name]) for event in events if kind in event]


def each_second(key):
    return [(second["second"], second[key]) for second in run["timeline"] if second["second"] >= 0 and second[key]]


def tail(points, length=20):
    """The ninth decile of each stretch of `length` points."""
    stretches = (points[start : start + length] for start in range(0, len(points) - length + 1, length))
    return [(stretch[0][0], quantiles((value for _, value in stretch), n=10)[-1]) for stretch in stretches]


SERIES = [
    Series("Edges", each_second("edges"), None),
    Series("Cut", each_second("cut"), 0.10),
    Series("Worst freshness in a second, ms", each_second("freshness_max_ms"), 0.25, "log"),
    Series("The same, ninth decile of 20 s", tail(each_second("freshness_max_ms")), 0.25, "log"),
    Series("Workers' memory, MiB", sampled("memory_mib", "workers"), 0.10),
    Series("A worker that is never killed, MiB", sampled("memory_mib", "worker-1"), 0.10),
    Series("Gateways' memory, MiB", sampled("memory_mib", "gateways"), 0.25),
    Series("A gateway that is never killed, MiB", sampled("memory_mib", "gateway-1"), 0.25),
    Series("A coordinator that is never killed, MiB", sampled("memory_mib", "coordinator-1"), 0.25),
    Series("Coordinators' memory, MiB", sampled("memory_mib", "coordinators"), None),
    Series("The store, MiB", sampled("disk_mib", "data/store"), 0.25),
    Series("Workers' disks, MiB", sampled("disk_mib", "nodes"), 0.25),
    Series("A seat's disk, never trimmed, MiB", sampled("disk_mib", "data/coordinator-1"), None),
    Series("The machine's load average", sampled("machine", "load"), None),
]


def differences():
    verdicts = [event["verdict"] for event in events if "verdict" in event]
    unfinished = [event["unfinished"] for event in events if "unfinished" in event]
    print(f"{len(faults)} faults; {len(verdicts)} verifications among them, and {len(unfinished)} more cut short")
    for reason in unfinished:
        print(f"  {reason}")
    yield from (difference for verdict in verdicts for difference in verdict["differences"])
    if not verdicts:
        yield "no verification finished during the stream"
    if run["failure"]:
        yield run["failure"]


def drifts():
    print(f"{'':42}{'first third':>14}{'last third':>14}{'change':>9}{'allowed':>9}")
    for series in SERIES:
        first, last = series.thirds()
        allowed = "" if series.allowance is None else f"{series.allowance:+.0%}"
        print(f"{series.title:42}{first:14,.2f}{last:14,.2f}{last / first - 1:+9.1%}{allowed:>9}")
        if allowed and last > first * (1 + series.allowance):
            yield f"drift: {series.title}"


def verifying():
    """`verify` takes ever longer, and slows the cluster meanwhile. A median can hide that, or pass it off as ageing."""
    spans = [(event["at_s"] - event["took_s"], event["at_s"]) for event in events if "took_s" in event]
    length = (run["duration_s"] - warm_up_s) / 3
    print(f"{'Worst freshness in a second, by thirds':42}{'verifying':>14}{'ms meanwhile':>14}{'ms otherwise':>14}")
    for start in (warm_up_s + third * length for third in range(3)):
        during, between = [], []
        for at, value in each_second("freshness_max_ms"):
            if start <= at < start + length:
                (during if any(began <= at < ended for began, ended in spans) else between).append(value)
        medians = "".join(f"{median(values):14.1f}" if values else " " * 14 for values in (during, between))
        print(f"{f'  from minute {start / 60:.0f}':42}{len(during) / (len(during) + len(between)):14.0%}{medians}")


def plot():
    rcParams.update({"svg.fonttype": "none", "font.size": 9})
    figure = Figure(figsize=(11, 12), layout="constrained")
    figure.suptitle(f"A soak of {run['subscribers']:,} subscribers. Grey is the warm-up, and each red line a fault.")
    figure.supxlabel("minutes")
    for panel, series in zip(figure.subplots(len(SERIES) // 2, 2, sharex=True).flat, SERIES):
        panel.axvspan(0, warm_up_s / 60, color="#eee")
        for fault in faults:
            panel.axvline(fault["at_s"] / 60, color="#d9482b", linewidth=0.4, alpha=0.5)
        panel.plot(*zip(*((at / 60, value) for at, value in series.points)), color="#0b5cad", linewidth=0.9)
        panel.set(title=series.title, xmargin=0, yscale=series.scale, ylim=(0 if series.scale == "linear" else None, None))
        panel.spines[["top", "right"]].set_visible(False)
    figure.savefig(results / "soak.svg", metadata={"Date": None})


plot()
failures = [*differences(), *drifts()]
verifying()
print("\n".join(f"FAILED: {failure}" for failure in failures) or "No difference, and no drift.")
sys.exit(bool(failures))
