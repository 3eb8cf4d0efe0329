#!/usr/bin/env python3
"""Replays every kind of drift through the placement policy, with no cluster, and compares the cut with KaMinPar's.

The graphs and KaMinPar's cuts are kept in --out, so a second run with another build of the replay is quick.
"""

import argparse
import csv
import re
import subprocess
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from offline import offline_cut

KINDS = {
    "still": "",
    "movers": "--movers 0.4",
    "all-move": "--movers 1",
    "relocation": "--relocation 0.3@30+10",
    "districts": "--districts 0.4",
    "mergers": "--mergers 0.8",
    "growth": "--growth 0.2",
    "mixed": "--movers 0.2 --districts 0.2 --mergers 0.4 --growth 0.1",
    "sparse": "--sparse --movers 0.4",
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("kinds", nargs="*", default=list(KINDS), help=f"any of: {', '.join(KINDS)}")
    add("--tidewater", default="target/release/tidewater")
    add("--replay", default="target/release/examples/replay")
    add("--out", type=Path, default=Path("target/drift"))
    add("--subscribers", type=int, default=200_000)
    add("--workers", type=int, default=16)
    add("--seed", type=int, default=1)
    add("--replacements", type=float, default=1, help="how many times the stream replaces the graph")
    add("--jobs", type=int, default=4)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        for line in pool.map(partial(measure, options), options.kinds):
            print(line, flush=True)


def measure(options, kind):
    folder = options.out / f"{kind}-{options.subscribers}-{options.seed}-{options.replacements}"
    if not (folder / "final.csv").exists():
        generate(options, kind, folder)
    baseline = folder / f"kaminpar-{options.workers}"
    if not baseline.exists():
        baseline.write_text(str(offline_cut(folder / "final.csv", options.workers)))
    offline = float(baseline.read_text())
    stream = ["--stream", folder / "stream.csv", "--batch", options.subscribers // 40]
    output = run(options.replay, folder / "base.csv", *stream, "--workers", options.workers)
    flowing, settled = (float(cut) / offline for cut in re.findall(r"cut ([\d.]+)", output)[-2:])
    return f"{kind:10} {flowing:.3f} as the stream ends, {settled:.3f} at rest; {output.splitlines()[-1]}"


def generate(options, kind, folder):
    # A replacement inserts and expires each edge once.
    updates = 2 * (1.94 if "--sparse" in KINDS[kind] else 7.5) * options.subscribers * options.replacements
    size = ["--subscribers", options.subscribers, "--seed", options.seed, "--rate", updates / 100, "--duration", 100]
    run(options.tidewater, "simulate", *size, "--retries", 0, "--late", 0, "--out", folder, *KINDS[kind].split())
    with open(folder / "base.csv") as base, open(folder / "stream.csv") as stream:
        edges = {f"{row[0]},{row[1]}\n" for row in csv.reader(base) if row[0].isdigit()}
        for row in csv.reader(stream):
            if "insert" in row:
                edges.add(f"{row[4]},{row[5]}\n")
            elif "expire" in row:
                edges.discard(f"{row[4]},{row[5]}\n")
    (folder / "final.csv").write_text("src,dst\n" + "".join(edges))


def run(*command):
    return subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stdout


if __name__ == "__main__":
    main()
