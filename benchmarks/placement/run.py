#!/usr/bin/env python3
"""Measures placement policies on real clusters against KaMinPar, and plots their cuts over time.

Each policy gets a fresh cluster. The graph is loaded with migration paused, and then goes through these stages:
building, while updates flow; churn, in which every edge is replaced once; and, if asked for, a mass relocation
and a flash crowd.
A cluster that is slow has fewer, larger supersteps, which saves it bytes; --steps gives all the very same ones.
Every run ends with `tidewater verify`, and a run that fails it gives no figures.
"""

import argparse
import json
import re
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from multiprocessing import get_context
from pathlib import Path

import hard
from cluster import Cluster, finish
from offline import offline_cut
from plot import STYLES, plot
from undone import Undone

ROOT = Path(__file__).resolve().parents[2]
EVENT_SECONDS = 20
STEP_UPDATES = 5_000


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
    add("--hard", choices=hard.GRAPHS, help="or on a graph built to break placement")
    add("--build-rate", type=int, default=5_000, help="updates a second while building")
    add("--build-seconds", type=int, default=45, help="how long they flow; building may go on after that")
    add("--churn-rate", type=int, default=200_000, help="updates a second in the churn")
    add("--churn", type=float, default=1, help="how many times every edge is replaced; 0 skips the stage")
    add("--steps", type=int, default=0, help="instead of any stream, this many batches, each in a superstep of its own")
    add("--relocation", type=float, default=0, help="the share of subscribers who then relocate at once")
    add("--flash-crowd", type=float, default=0, help="the share of subscribers who then call one number")
    add("--undone", action="store_true", help="count the moves that are undone during the churn, which slows it")
    add("--no-offline", action="store_true", help="leave out KaMinPar and the plot, for a graph too large for it")
    add("--port", type=int, default=7400, help="the first of the cluster's ports")
    add("--binary", default=str(ROOT / "target/release/tidewater"), help="made by `cargo build --release`")
    add("--out", type=Path, default=ROOT / "target/placement", help="the folder for runs.json and cut.svg")
    return parser.parse_args()


class Experiment:
    """One policy on one cluster."""

    def __init__(self, options, policy, cluster, offline_baseline):
        self.options, self.policy, self.cluster, self.offline_baseline = options, policy, cluster, offline_baseline
        self.streams, self.began = [], 0

    def workload(self):
        sparse = ["--sparse"] if self.options.sparse else []
        return ["--subscribers", self.options.subscribers, "--seed", self.options.seed, *sparse]

    def run(self):
        options = self.options
        self.load()
        has_streams = not (options.edges or options.steps)
        stream = partial(self.stream, options.build_rate, options.build_seconds) if has_streams else self.build_at_rest
        stages = [self.stage("Building from hash", stream)]
        if options.steps:
            stages.append(self.stage(f"{options.steps} supersteps of {STEP_UPDATES:,} updates", self.steps))
        if has_streams and options.churn:
            seconds = max(1, round(2 * options.churn * stages[0]["edges"] / options.churn_rate))
            title = f"Churn: {options.churn:.0%} of edges replaced"
            with Undone(self.cluster) if options.undone else nullcontext() as moves:
                stages.append(self.stage(title, partial(self.stream, options.churn_rate, seconds)))
            stages[-1] |= {"moves_seen": moves.seen, "moves_undone": moves.undone} if moves else {}
        if has_streams and options.relocation:
            event = ["--relocation", f"{options.relocation}@1+1"]
            title = f"{options.relocation:.0%} relocate at once"
            stages.append(self.stage(title, partial(self.stream, options.build_rate, EVENT_SECONDS, *event)))
        if has_streams and options.flash_crowd:
            event = ["--flash-crowd", f"{options.flash_crowd}@1+5"]
            title = f"{options.flash_crowd:.0%} call one number"
            stages.append(self.stage(title, partial(self.stream, options.build_rate, EVENT_SECONDS, *event)))
        print(self.cluster.run("verify").strip(), flush=True)
        return stages

    def load(self):
        cluster = self.cluster
        cluster.status()
        cluster.run("migration", "pause")
        if self.options.edges:
            position = re.search(r"position (\d+)", cluster.run("import", self.options.edges))[1]
            cluster.status(f"min_cutoff={position}")
        else:
            cluster.run("bench", *self.workload(), "--load-only", "0/1")
        cluster.start_sampling()

    def stage(self, title, drive):
        """`drive` calls `begin` when its updates are about to flow, and returns a report on them, if it has one."""
        cluster = self.cluster
        before = cluster.status("workers=true")
        report = drive()
        cluster.wait_until_idle()
        after = cluster.status("workers=true")
        if after["epoch"] != before["epoch"]:
            raise RuntimeError("the cluster had to recover, which restarted its counters")
        samples = [{**sample, "seconds": sample["seconds"] - self.began} for sample in cluster.samples]
        samples = [sample for sample in samples if sample["seconds"] >= 0]
        offline = None if self.options.no_offline else self.offline_baseline.start(cluster, after["checksum"])
        return {"title": title, "offline_cut": offline} | figures(before, after, samples, report)

    def begin(self):
        self.began = self.cluster.seconds()
        self.cluster.run("migration", "resume")

    def build_at_rest(self):
        superstep = self.cluster.status()["superstep"]
        self.begin()
        self.cluster.status(f"min_superstep={superstep + 1}")
        self.cluster.wait_until(lambda status: status["placement_passes"] or self.policy == "hash")

    def stream(self, rate, seconds, *event):
        cutoff = self.cluster.status()["cutoff"]
        earlier = ["--after", ",".join(self.streams)] if self.streams else []
        pace = ["--rate", rate, "--duration", seconds, *earlier, *event]
        bench = self.cluster.start("bench", *self.workload(), "--loaded", *pace, "--verify", "none", "--json")
        self.streams.append(f"{rate}x{seconds}")
        self.cluster.wait_until(lambda status: status["cutoff"] > cutoff or bench.poll() is not None)
        self.begin()
        return json.loads(finish(bench))

    def steps(self):
        with tempfile.TemporaryDirectory() as folder:
            pace = ["--rate", STEP_UPDATES, "--duration", 2 * self.options.steps, "--out", folder]
            subprocess.run([self.options.binary, "simulate", *map(str, self.workload() + pace)], check=True)
            header, *rows = [row.split(",", 1)[1] for row in Path(folder, "stream.csv").read_text().splitlines()]
        self.begin()
        for first in range(0, self.options.steps * STEP_UPDATES, STEP_UPDATES):
            self.cluster.apply("\n".join([header, *rows[first : first + STEP_UPDATES]]))
        print(f"The steps took {self.cluster.seconds() - self.began:.1f} s.")


class OfflineBaseline:
    """KaMinPar's cuts, worked out in the background. All policies see the same graphs, so each is done once."""

    def __init__(self, pool, folder, parts):
        self.pool, self.folder, self.parts, self.cuts = pool, folder, parts, {}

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
        "moves": growth("moves"),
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
        "freshness_max_ms": report and report["freshness"]["max_ms"],
        "workers": [{**worker, "busy_ms": busy} for worker, busy in zip(after["workers"], busy_ms)],
        "cuts": [(round(sample["seconds"], 2), sample["cut"]) for sample in samples],
    }


def describe(stage):
    shown = {"cut_over_offline": stage["offline_cut"] and stage["cut"] / stage["offline_cut"]} | stage
    numbers = {name: value for name, value in shown.items() if isinstance(value, (int, float))}
    return ", ".join(f"{name} {value:.5g}" for name, value in numbers.items())


def main():
    options, runs = parse_options(), {}
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(2, get_context("spawn")) as pool:
        offline_baseline = OfflineBaseline(pool, Path(folder), options.workers)
        if options.hard:
            options.edges = Path(folder, f"{options.hard}.csv")
            hard.write(options.hard, options.edges)
        for policy in options.policies:
            print(f"Running {policy}.", flush=True)
            settings = ["--workers", str(options.workers), "--programs", options.programs, "--placement", policy]
            with (
                tempfile.TemporaryDirectory() as data,
                Cluster(options.binary, data, options.port, settings) as cluster,
            ):
                runs[policy] = Experiment(options, policy, cluster, offline_baseline).run()
            for stage in runs[policy]:
                stage["offline_cut"] = stage["offline_cut"] and stage["offline_cut"].result()
                print(f"{policy}: {stage['title']}: {describe(stage)}", flush=True)
    options.out.mkdir(parents=True, exist_ok=True)
    (options.out / "runs.json").write_text(json.dumps(runs))
    graph = options.edges.name if options.edges else f"{options.subscribers:,} subscribers"
    if not options.no_offline:
        plot(runs, f"{graph} on {options.workers} workers", options.out / "cut.svg")


if __name__ == "__main__":
    main()
