"""Prints the figures of `tidewater bench --out` files in a few lines each."""

import json
import sys
from pathlib import Path


def latency(figures):
    if figures["count"] == figures["misses"] == 0:
        return "none"
    values = (figures[key] for key in ("p50_ms", "p99_ms", "max_ms"))
    return "/".join("missed" if value is None else f"{value:.1f}" for value in values)


def summarise(path):
    run = json.loads(path.read_text())
    settled = "" if run["settled_s"] is None else f", settled in {run['settled_s']:.0f} s"
    yield (
        f"{path.stem}: seed {run['seed']}, {run['workers']} workers, {run['edges']} edges, "
        f"loaded in {run['load_s']:.0f} s{settled}, {run['updates_per_s']:.0f} updates/s, {run['supersteps']} supersteps"
    )
    yield (
        f"  p50/p99/max ms: fresh {latency(run['freshness'])}, ack {latency(run['acknowledgement'])}, "
        f"read {latency(run['read'])}; refused {run['refused_writes']} writes, {run['read']['misses']} reads"
    )
    cores = " ".join(f"{role} {used['cpu_s'] / run['elapsed_s']:.1f}" for role, used in run["processes"].items())
    moves = "" if run["moves"] is None else f"{run['moves']} moves, "
    yield f"  cut {run['cut']:.3f}, {moves}{run['worker_bytes_per_edge']:.0f} B/edge; cores: {cores}"
    for fault in run["faults"]:
        yield f"  {fault['what']} at {fault['at_s']:.0f} s: fresh again after {fault['fresh_again_s']} s"
    if run["export"]:
        yield f"  export: {run['export']}"
    if run["generator_late_s"] > 0.05:
        yield f"  the generator ran {run['generator_late_s']:.2f} s late"
    yield f"  {run['failure'] or str(len(run['verified'])) + ' checks passed'}"


for argument in sys.argv[1:]:
    print("\n".join(summarise(Path(argument))))
