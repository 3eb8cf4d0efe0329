#!/usr/bin/env python3
# It runs only with --all.
"""On four cores, one reader that uses all its budgets more than doubles the median time until an update shows.

With --control the second run has no such reader either.
"""

from cluster import *


def median_freshness_ms(abuse: str) -> float:
    load = "--workers 2 --subscribers 100000 --rate 5000 --reads 500 --duration 8".split()
    report = subprocess.run(
        [sys.argv[1], "bench", *load, "--greedy", abuse], capture_output=True, text=True, check=True
    )
    return next(float(line.split()[1]) for line in report.stdout.splitlines() if line.startswith("freshness"))


os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
alone, beside = map(median_freshness_ms, ["none", "none" if "--control" in sys.argv[2:] else "all"])
verdict(beside > 2 * alone, f"the median freshness went from {alone} to {beside} ms")
