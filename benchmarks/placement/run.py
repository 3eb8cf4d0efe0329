#!/usr/bin/env python3
"""Measures placement policies on real clusters against KaMinPar, and plots their cuts over time.

Each policy gets a fresh cluster. The graph is loaded with migration paused, and then goes through these stages:
building, while updates flow; churn, in which every edge is replaced once; and, if asked for, a mass relocation.
Every run ends with `tidewater verify`, and a run that fails it gives no figures.
"""

import argparse
import json
import re
import tempfile
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

from cluster import Cluster, finish
from offline import offline_cut
from plot import STYLES, plot

ROOT = Path(__file__).resolve().parents[2]
RELOCATION_SECONDS = 20


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("--policies", type=lambda names: names.split(","), default=",".join(STYLES), help="which to run")
    add("--workers", type=int, default=16, help="in each cluster")
    add("--programs", default="fraud", help="what the clusters compute")
    add("--subscribers", type=int, default=1_000_000, help="the size of the synthetic graph")
    add("--seed", type=int, default=1, help="of the synthetic graph")
    add("--sparse", action="store_true", help="about 3 contacts a subscriber")
    add("--edges", type=Path, help="build on this CSV file instead, with no updates")
    add("--build-rate", type=int, default=5_000, help="updates a second while building")
    add("--build-seconds", type=int, default=45, help="how long they flow; building may go on after that")
    add("--churn-rate", type=int, default=200_000, help="updates a second in the churn")
    add("--churn", type=float, default=1, help="how many times every edge is replaced; 0 skips the stage")
    add("--relocation", type=float, default=0, help="the share of subscribers who then relocate at once")
    add("--port", type=int, default=7400, help="the first of the cluster's ports")
    add("--binary", default=str(ROOT / "target/release/tidewater"), help="made by `cargo build --release`")
    add("--out", type=Path, default=ROOT / "target/placement", help="the folder for runs.json and cut.svg")
    return parser.parse_args()


class Experiment:
    """One policy on one cluster."""

    def __init__(self, options, cluster, yardstick):
        self.options, self.cluster, self.yardstick = options, cluster, yardstick
        self.streams = []

    def workload(self):
        sparse = ["--sparse"] if self.options.sparse else []
        return ["bench", "--subscribers", self.options.subscribers, "--seed", self.options.seed, *sparse]

    def run(self):
        options, cluster = self.options, self.cluster
        cluster.status()
        cluster.run("migration", "pause")
        if options.edges:
            position = re.search(r"position (\d+)", cluster.run("import", options.edges))[1]
            cluster.status(f"min_cutoff={position}")
        else:
            cluster.run(*self.workload(), "--load-only", "0/1")
        cluster.start_sampling()
        stages = [self.stage("Building from hash", options.build_rate, 0 if options.edges else options.build_seconds)]
        if options.churn and not options.edges:
            seconds = max(1, round(2 * options.churn * stages[0]["edges"] / options.churn_rate))
            stages.append(self.stage(f"Churn: {options.churn:.0%} of edges replaced", options.churn_rate, seconds))
        if options.relocation:
            start = sum(seconds for _, seconds in self.streams) + 1
            event = ["--relocation", f"{options.relocation}@{start}+1"]
            title = f"{options.relocation:.0%} relocate at once"
            stages.append(self.stage(title, options.build_rate, RELOCATION_SECONDS, *event))
        print(cluster.run("verify").strip(), flush=True)
        return stages

    def stage(self, title, rate, seconds, *event):
        cluster = self.cluster
        before, stream = cluster.status("workers=true"), None
        if seconds:
            earlier = ["--after", ",".join(f"{rate}x{seconds}" for rate, seconds in self.streams)] * bool(self.streams)
            pace = ["--rate", rate, "--duration", seconds, *earlier, *event]
            stream = cluster.start(*self.workload(), "--loaded", *pace, "--verify", "none", "--json")
            self.streams.append((rate, seconds))
            cluster.wait_until(lambda status: status["cutoff"] > before["cutoff"] or stream.poll() is not None)
        began = cluster.seconds()
        cluster.run("migration", "resume")
        report = json.loads(finish(stream)) if stream else None
        cluster.wait_until_idle()
        after = cluster.status("workers=true")
        if after["epoch"] != before["epoch"]:
            raise RuntimeError("the cluster had to recover, which restarted its counters")
        samples = [{**sample, "seconds": sample["seconds"] - began} for sample in cluster.samples]
        samples = [sample for sample in samples if sample["seconds"] >= 0]
        offline = self.yardstick.start(cluster, after["checksum"])
        return {"title": title, "offline_cut": offline} | figures(before, after, samples, report)


class Yardstick:
    """KaMinPar's cuts, worked out in the background. All policies see the same graphs, so each is done once."""

    def __init__(self, folder, parts):
        self.folder, self.parts, self.cuts = folder, parts, {}
        self.pool = ProcessPoolExecutor(2, get_context("spawn"))

    def start(self, cluster, checksum):
        if checksum not in self.cuts:
            edges = self.folder / f"{checksum}.csv"
            cluster.run("export", "edges", "--out", edges)
            self.cuts[checksum] = self.pool.submit(offline_cut, edges, self.parts)
        return self.cuts[checksum]


def figures(before, after, samples, report):
    def growth(field):
        return after[field] - before[field]

    def unevenness(values):
        return max(values) * len(values) / max(sum(values), 1)

    busy_ms = [late["busy_ms"] - early["busy_ms"] for early, late in zip(before["workers"], after["workers"])]
    drained = next((index for index, sample in enumerate(samples) if sample["imbalance"] <= 1.15), 0)
    still = (sample for sample in samples if sample["placement_passes"] > before["placement_passes"])
    return {
        "edges": after["edges"],
        "cut": after["cut"],
        "passes": growth("placement_passes"),
        "seconds_until_still": next((sample["seconds"] for sample in still if not sample["placing"]), None),
        "moves_per_vertex": growth("moves") / after["vertices"],
        "moves_per_update": report and growth("moves") / report["updates"],
        "imbalance": after["imbalance"],
        "worst_imbalance": max(sample["imbalance"] for sample in samples[drained:]),
        "bytes": growth("bytes_sent"),
        "bytes_by_kind": {kind: sent - before["bytes_by_kind"][kind] for kind, sent in after["bytes_by_kind"].items()},
        "resident_bytes": after["resident_bytes"],
        "busy_s": sum(busy_ms) / 1000,
        "busiest_over_mean": unevenness(busy_ms),
        "most_mirrors_over_mean": unevenness([worker["mirrors"] for worker in after["workers"]]),
        "supersteps": growth("superstep"),
        "updates_per_s": report and report["updates_per_s"],
        "freshness_p99_ms": report and report["freshness"]["p99_ms"],
        "workers": [{**worker, "busy_ms": busy} for worker, busy in zip(after["workers"], busy_ms)],
        "cuts": [(round(sample["seconds"], 2), sample["cut"]) for sample in samples],
    }


def describe(stage):
    shown = {"cut_over_offline": stage["cut"] / stage["offline_cut"]} | stage
    numbers = {name: value for name, value in shown.items() if isinstance(value, (int, float))}
    return ", ".join(f"{name} {value:.4g}" for name, value in numbers.items())


def main():
    options, runs = parse_options(), {}
    with tempfile.TemporaryDirectory() as folder:
        yardstick = Yardstick(Path(folder), options.workers)
        for policy in options.policies:
            print(f"Running {policy}.", flush=True)
            settings = ["--workers", str(options.workers), "--programs", options.programs, "--placement", policy]
            with tempfile.TemporaryDirectory() as data, Cluster(options.binary, data, options.port, settings) as cluster:
                runs[policy] = Experiment(options, cluster, yardstick).run()
            for stage in runs[policy]:
                stage["offline_cut"] = stage["offline_cut"].result()
                print(f"{policy}: {stage['title']}: {describe(stage)}", flush=True)
    options.out.mkdir(parents=True, exist_ok=True)
    (options.out / "runs.json").write_text(json.dumps(runs))
    graph = options.edges.name if options.edges else f"{options.subscribers:,} subscribers"
    plot(runs, f"{graph} on {options.workers} workers", options.out / "cut.svg")


if __name__ == "__main__":
    main()
