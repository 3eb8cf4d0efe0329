"""Grows and drains a running cluster under load. Prints how late updates were, and the cut beside a fresh placement's.

Usage: resize.py BINARY WORKERS SUBSCRIBERS RATE SEED
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster, finish

PORT = 7300
CALM_S = 20
DURATION_S = 130
OPTIONS = ["--programs", "suspicion", "--window", "7d", "--take-old-calls"]


def fresh_cut(binary: str, workers: int, stream: list[str]) -> float:
    """The cut that an import of the same graph gets on so many workers."""
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(binary, folder, PORT, [*OPTIONS, "--workers", str(workers)]) as cluster:
            cluster.status()
            cluster.run("bench", *stream, "--bulk", "--duration", 1, "--verify", "none")
            cluster.wait_until_idle()
            return float(cluster.status()["cut"])


def resize(cluster: Cluster, folder: Path, workers: int, stream: list[str]) -> None:
    epoch = cluster.status()["epoch"]
    cluster.run("bench", *stream, "--bulk", "--load-only", "0/1")
    cluster.wait_until_idle()
    bench = cluster.start("bench", *stream, "--loaded", "--duration", DURATION_S, "--verify", "sampled", "--json")
    marks = [("start", time.time(), cluster.status())]

    def mark(phase: str, count: int, until_placed: bool = False) -> None:
        status = cluster.wait_until(
            lambda it: it["worker_count"] == count and not it["resizing"] and not (until_placed and it["placing"])
        )
        marks.append((phase, time.time(), status))

    time.sleep(CALM_S)
    mark("calm", workers)
    options = ["--name", "added", "--dir", folder / "added", "--config", folder / "tidewater.toml"]
    with subprocess.Popen([cluster.binary, "worker", *options], stderr=subprocess.DEVNULL) as added:
        try:
            mark("buckets join", workers + 1)
            mark("vertices follow", workers + 1, until_placed=True)
            cluster.run("retire", "worker-1")
            mark("drain", workers)
            mark("refine", workers, until_placed=True)
            report = json.loads(finish(bench))
        finally:
            added.terminate()
    for (_, began, _), (phase, ended, status) in zip(marks, marks[1:]):
        seconds = [it for it in report["timeline"] if began - 1 < report["began_s"] + it["second"] < ended]
        worst_ms = max((it["freshness_max_ms"] or 0 for it in seconds), default=float("nan"))
        print(
            f"{phase:16}{ended - began:6.1f} s, {len(seconds)} under load; worst freshness {worst_ms:4.0f} ms, "
            f"{sum(it['refused_reads'] for it in seconds)} reads refused; cut {status['cut']:.4f}, "
            f"imbalance {status['imbalance']:.2f}, term {status['term']}, {status['epoch'] - epoch} new epochs"
        )


def main(binary: str, count: str, subscribers: str, rate: str, seed: str) -> None:
    workers = int(count)
    stream = ["--subscribers", subscribers, "--rate", rate, "--reads", "500", "--seed", seed]
    with tempfile.TemporaryDirectory() as folder:
        with Cluster(binary, folder, PORT, [*OPTIONS, "--workers", count]) as cluster:
            resize(cluster, Path(folder), workers, stream)
    for size in (workers + 1, workers):
        print(f"a fresh placement on {size} workers: cut {fresh_cut(binary, size, stream):.4f}")


if __name__ == "__main__":
    main(*sys.argv[1:])
