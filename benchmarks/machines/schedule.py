#!/usr/bin/env python3
"""Draws the faults of a drill, and prints them as `tidewater judge` reads them, but in seconds from the start."""

import argparse
import csv
import random
import sys
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import NamedTuple, TextIO

LOSSES = ("cut-off", "frozen", "powered-off", "destroyed")
# The second replica is struck this long after the first, when that has been missed and cannot yet have healed.
SECOND_STRIKE_S = 3


class Machine(NamedTuple):
    """A line of a layout."""

    name: str
    zone: str
    role: str
    replica: str = "0"


class Fault(NamedTuple):
    """A line of a schedule, or of a log of faults."""

    began_s: float
    ended_s: float
    loss: str
    role: str
    machine: str


def read_layout(path: Path) -> list[Machine]:
    lines = path.read_text().splitlines()
    return [Machine(*line.split()) for line in lines if line.strip() and not line.startswith("#")]


def read_faults(path: Path) -> list[Fault]:
    rows = csv.DictReader(path.read_text(encoding="utf-8-sig").splitlines())
    return [Fault(float(it["began_s"]), float(it["ended_s"]), it["loss"], it["role"], it["machine"]) for it in rows]


def write_faults(faults: Iterable[Fault], file: TextIO) -> None:
    csv.writer(file, lineterminator="\n").writerows([Fault._fields, *faults])


def shuffled_rounds(rng: random.Random, choices: Iterable[str]) -> Iterator[str]:
    """Draws without end, and repeats no choice until all have come up."""
    ordered = sorted(choices)
    while True:
        yield from rng.sample(ordered, len(ordered))


def draw(layout: list[Machine], seed: int, seconds: int, count: int, down_s: int) -> Iterator[Fault]:
    """Loses `count` machines and one zone at even intervals within `seconds`, and then a machine of each replica."""
    rng = random.Random(seed)
    working = [machine for machine in layout if machine.role not in ("load", "spare")]
    # Every role loses one machine, and the other victims are drawn from all alike.
    victims = [rng.choice([it for it in working if it.role == role]) for role in sorted({it.role for it in working})]
    victims = rng.sample(victims + rng.choices(working, k=count - len(victims)), count)
    losses = shuffled_rounds(rng, LOSSES)
    drawn = [(next(losses), victim.role, victim.name) for victim in victims]
    # A zone without a replica would be an easier loss. It comes back with its disks.
    zone = rng.choice(sorted({machine.zone for machine in working if "worker" in machine.role}))
    drawn.insert(rng.randrange(count + 1), (rng.choice([it for it in LOSSES if it != "destroyed"]), "zone", zone))
    gap_s = seconds // len(drawn)
    for turn, fault in enumerate(drawn):
        began_s = turn * gap_s + gap_s // 10
        yield Fault(began_s, began_s + down_s, *fault)
    for turn, replica in enumerate(rng.sample("01", 2)):
        victim = rng.choice([it for it in working if "worker" in it.role and it.replica == replica])
        began_s = seconds + gap_s // 10 + turn * SECOND_STRIKE_S
        yield Fault(began_s, began_s + down_s, next(losses), victim.role, victim.name)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("layout", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=3600, help="the length of the run before its overtime")
    parser.add_argument("--faults", type=int, default=12, help="how many machines are lost in that time")
    parser.add_argument("--down", type=int, default=60, help="for how many seconds each is lost")
    given = parser.parse_args()
    write_faults(draw(read_layout(given.layout), given.seed, given.seconds, given.faults, given.down), sys.stdout)
