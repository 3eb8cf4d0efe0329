#!/usr/bin/env python3
"""Measures how much unflagged fraud a binary finds, at one false alarm for each thousand honest callers.

The records are synthetic, and come from a generator that was written without sight of the one in `testing/workload`.
A trained model learns from the judged week's flags, or from another week's outcomes.
"""

import argparse
import csv
import subprocess
import tempfile
from pathlib import Path
from statistics import mean

from files import FIELDS, Truth, generate
from fraud import KINDS

FALSE_ALARMS = 0.001


def invoke(binary: list[str], command: str, truth: Truth, *options: str | Path) -> None:
    inputs: list[str | Path] = ["--edges", truth.folder / "calls.csv", "--flags", truth.folder / "flags.csv"]
    subprocess.run([binary[0], command, *binary[1:], *inputs, *options], check=True, stdout=subprocess.DEVNULL)


def judge(binary: list[str], truth: Truth, *options: str | Path) -> list[str]:
    """The cells of a row: recall in all and for each kind, and the threshold."""
    out = truth.folder / "scores.csv"
    invoke(binary, "run", truth, "--out", out, *options)
    with out.open(encoding="utf-8") as file:
        scores = {int(row["id"]): int(row["score"]) for row in csv.DictReader(file)}
    honest = sorted((scores[number] for number in truth.honest_callers), reverse=True)
    # A draw with the first honest caller that must stay quiet counts as a miss.
    threshold = honest[int(len(honest) * FALSE_ALARMS)] + 1
    hidden = {number: label for number, label in truth.fraud.items() if number not in truth.flagged}
    groups = [list(hidden)] + [[number for number in hidden if hidden[number].kind == kind] for kind in KINDS]
    return [f"{mean(scores[number] >= threshold for number in group):.0%}" for group in groups] + [str(threshold)]


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--people", type=int, default=100_000)
    parser.add_argument("--crowded", action="store_true", help="with many lawful mass callers, and mistaken flags")
    parser.add_argument("--without-fields", action="store_true", help="as release 0.1.0 needs")
    given = parser.parse_args()
    binary = [given.binary, *([] if given.without_fields else ["--window", "7d", *FIELDS])]
    print_row("Fraud", "Model", "All", *KINDS, "Threshold")
    for careful, name in ((False, "Ordinary"), (True, "Careful")):
        with tempfile.TemporaryDirectory() as scratch:
            model = Path(scratch, "model.json")
            truth = generate(Path(scratch, "judged"), given.seed, given.people, careful, given.crowded)
            print_row(name, "As shipped", *judge(binary, truth))
            invoke(binary, "train", truth, "--out", model)
            print_row(name, "From flags", *judge(binary, truth, "--model", model))
            earlier = generate(Path(scratch, "earlier"), given.seed + 1, given.people, careful, given.crowded)
            invoke(binary, "train", earlier, "--outcomes", earlier.folder / "outcomes.csv", "--out", model)
            print_row(name, "From outcomes", *judge(binary, truth, "--model", model))


if __name__ == "__main__":
    main()
