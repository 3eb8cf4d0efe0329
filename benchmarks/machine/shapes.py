"""The workers' CPU under `suspicion` against that under `fraud`, on shapes of calls that are meant to be costly.

    python3 benchmarks/machine/shapes.py target/release/tidewater [--port N] [SHAPE...]

Each shape is loaded in many copies, and each disturbance is made and undone in all of them at once. The column
`nothing` is what two supersteps cost with one update each: a disturbance that costs `fraud` little more than that would
have a higher ratio in a larger graph. The script fails if any ratio is above ten.
"""

import argparse
import json
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "placement"))
from cluster import Cluster

RATIO_MAX = 10
EDGES = 300_000
BATCH_UPDATES = 10_000
REPEATS = 5
# Each copy of a shape has a range of numbers to itself. The stranger is in no shape.
COPY_NUMBERS = 1_000_000
STRANGER = COPY_NUMBERS - 1


def clique(size, calls):
    return [(src, dst, calls) for src in range(size) for dst in range(src)]


def block(left, right, calls):
    return [(src, left + dst, calls) for src in range(left) for dst in range(right)]


def with_strangers(edges, members, degree):
    """Gives the members single calls to numbers of their own, until each has so many contacts."""
    ends = [end for edge in edges for end in edge[:2]]
    first, missing = max(ends) + 1, degree - ends.count(members[0])
    callers = (member for member in members for _ in range(missing))
    return edges + [(member, stranger, 1) for stranger, member in enumerate(callers, first)]


def crowd(size, degree, calls):
    return with_strangers(clique(size, calls), range(size), degree)


def fan(busy, degree, calls):
    """Number 0 has `busy` contacts, which puts it at a threshold, and each of those has `degree`."""
    return with_strangers(block(1, busy, calls), range(1, busy + 1), degree)


# For each shape: its edges, and how many members, from number 0 on, are disturbed together.
SHAPES = {}
for calls in (1, 9):
    for size in (12, 24, 32, 48, 65, 66, 129, 130, 1025):
        SHAPES[f"clique-{size}-calls-{calls}"] = lambda size=size, calls=calls: (clique(size, calls), size)
    SHAPES[f"clique-32-at-64-calls-{calls}"] = lambda calls=calls: (crowd(32, 64, calls), 32)
    for sides in ((1, 1024), (8, 1024), (64, 64), (64, 1024), (128, 128), (128, 1024)):
        name = "block-{}x{}".format(*sides)
        SHAPES[f"{name}-calls-{calls}"] = lambda sides=sides, calls=calls: (block(*sides, calls), sides[0])
    for sizes in ((64, 64), (64, 250), (64, 1000), (1024, 250)):
        name = "fan-{}x{}".format(*sizes)
        SHAPES[f"{name}-calls-{calls}"] = lambda sizes=sizes, calls=calls: (fan(*sizes, calls), 1)


def inserts(edges, copies):
    return [f"insert,{first + src},{first + dst},{calls}" for first in copies for src, dst, calls in edges]


def expiries(edges, copies):
    return [f"expire,{first + src},{first + dst}," for first in copies for src, dst, _ in edges]


def disturbances(edges, members, copies):
    """Each is some updates, and those that undo them."""
    one, everyone = [(STRANGER, 0, 1)], [(STRANGER, member, 1) for member in range(members)]
    return {
        "nothing": tuple(make([(STRANGER, STRANGER - 1, 1)], [0]) for make in (inserts, expiries)),
        "one called": (inserts(one, copies), expiries(one, copies)),
        "all called": (inserts(everyone, copies), expiries(everyone, copies)),
        "an edge": (expiries(edges[:1], copies), inserts(edges[:1], copies)),
        "a flag": tuple([f"{op},{first},," for first in copies] for op in ("flag", "unflag")),
    }


def cpu_ms(pids):
    total = 0
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                total += int((thread / "schedstat").read_text().split()[0])
    return total / 1e6


def measure(arguments, program, load, disturbed):
    """Milliseconds of the workers' CPU for the load, and the median for making and undoing each disturbance."""
    options = ["--workers", "2", "--placement", "hash", "--programs", program]
    with tempfile.TemporaryDirectory() as folder, Cluster(arguments.binary, folder, arguments.port, options) as cluster:
        nodes = Path(folder) / "cluster.json"
        cluster.wait_until(lambda _: nodes.exists())
        pids = [node["pid"] for node in json.loads(nodes.read_text())["nodes"] if node["name"].startswith("worker")]
        sent = 0

        def cost(*steps):
            nonlocal sent
            before = cpu_ms(pids)
            for updates in steps:
                for start in range(0, len(updates), BATCH_UPDATES):
                    batch = updates[start : start + BATCH_UPDATES]
                    rows = "".join(f"shapes,{sent + index},{update},\n" for index, update in enumerate(batch))
                    cluster.apply("source,seq,op,src,dst,weight,time\n" + rows)
                    sent += len(batch)
            return cpu_ms(pids) - before

        costs = {"load": cost(load)}
        for name, steps in disturbed.items():
            costs[name] = sorted(cost(*steps) for _ in range(REPEATS))[REPEATS // 2]
        return costs


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--port", type=int, default=7400)
    parser.add_argument("shapes", nargs="*", help="the starts of the names of some shapes")
    arguments, worst = parser.parse_intermixed_args(), 0
    for name, shape in SHAPES.items():
        if name.startswith(tuple(arguments.shapes or [""])):
            edges, members = shape()
            copies = [COPY_NUMBERS * copy for copy in range(max(1, EDGES // len(edges)))]
            load, disturbed = inserts(edges, copies), disturbances(edges, members, copies)
            fraud, suspicion = (measure(arguments, program, load, disturbed) for program in ("fraud", "suspicion"))
            ratios = {what: suspicion[what] / fraud[what] for what in fraud}
            cells = (f"{what} {suspicion[what]:.0f}/{fraud[what]:.0f} ms = {ratios[what]:.1f}" for what in fraud)
            print(f"{name}:", "; ".join(cells), flush=True)
            worst = max(worst, *ratios.values())
    print(f"The worst ratio is {worst:.1f}.")
    sys.exit(worst > RATIO_MAX)


if __name__ == "__main__":
    main()
