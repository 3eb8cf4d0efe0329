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
        f"{path.stem}: seed {run['seed']}, {run.get('replicas', 1)} x {run['workers']} workers, {run['edges']} edges, "
        f"loaded in {run['load_s']:.0f} s{settled}, {run['updates_per_s']:.0f} updates/s, {run['supersteps']} supersteps"
    )
    yield (
        f"  p50/p99/max ms: fresh {latency(run['freshness'])}, ack {latency(run['acknowledgement'])}, "
        f"read {latency(run['read'])}; refused {run['refused_writes']} writes, {run['read']['misses']} reads; "
        f"slowest in second {run.get('worst_second')}"
    )
    cores = " ".join(f"{role} {used['cpu_s'] / run['elapsed_s']:.1f}" for role, used in run["processes"].items())
    moves = "" if run["moves"] is None else f"{run['moves']} moves, "
    yield f"  cut {run['cut']:.3f}, {moves}{run['worker_bytes_per_edge']:.0f} B/edge; cores: {cores}"
    if run["updates"] and "worker" in run["processes"]:
        microseconds = run["processes"]["worker"]["cpu_s"] * 1e6 / run["updates"]
        sent = sum((run.get("bytes_by_kind") or {}).values()) / run["updates"]
        yield f"  for an update, workers took {microseconds:.1f} us of CPU and sent {sent:.0f} bytes"
    for at in sorted({round(fault["at_s"]) for fault in run["faults"]}):
        together = [fault for fault in run["faults"] if round(fault["at_s"]) == at]
        until = min((round(other["at_s"]) for other in run["faults"] if round(other["at_s"]) > at), default=1e9)
        # A fault also holds up the updates that were due just before it.
        seconds = (second for second in run["timeline"] if at - 1 <= second["second"] < until - 1)
        worst = max((second["freshness_max_ms"] or 0 for second in seconds), default=0)
        what = together[0]["what"] + (f" and {len(together) - 1} more" if together[1:] else "")
        yield f"  {what} at {at} s: fresh again after {together[0]['fresh_again_s']} s, worst {worst:.0f} ms"
    for spell in run.get("out_of_step", []):
        until = "the end" if spell["until_s"] is None else f"{spell['until_s']} s"
        yield f"  replica {spell['replica']} was out of step from {spell['from_s']} s until {until}"
    if run["export"]:
        yield f"  export: {run['export']}"
    if run["generator_late_s"] > 0.05:
        yield f"  the generator ran {run['generator_late_s']:.2f} s late"
    yield f"  {run['failure'] or str(len(run['verified'])) + ' checks passed'}"
    yield from (f"  NOT VERIFIED: {what}" for what in run.get("unverified", []))


for argument in sys.argv[1:]:
    print("\n".join(summarise(Path(argument))))
