"""Writes a week as the files that Tidewater reads, and keeps the truth about it."""

import csv
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from fraud import add_fraud
from honest import add_look_alikes, populate
from mass_callers import add_mass_callers
from week import HOUR, Label, Record, Week

FIELDS = ["--duration", "duration", "--kind", "kind", "--imei", "imei", "--cell", "cell"]


@dataclass
class Truth:
    """`folder` has `calls.csv`, `outcomes.csv` with all the fraud, and `flags.csv` with a tenth of it."""

    folder: Path
    fraud: dict[int, Label]
    flagged: set[int]
    honest_callers: set[int]
    arrivals: list[tuple[int, Record]]


def write_calls(path: Path, records: Iterable[Record]) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(Record._fields)
        writer.writerows(records)


def generate(folder: Path, seed: int, size: int, careful: bool, crowded: bool = False) -> Truth:
    """A crowded week has many lawful mass callers, and a third of its flags are on those or on other honest people."""
    week = Week(seed)
    populate(week, size)
    add_look_alikes(week)
    lawful = add_mass_callers(week) if crowded else []
    add_fraud(week, careful)

    def arrival(record: Record) -> int:
        return record.time + record.duration + week.random.randrange(2 * HOUR if week.chance(0.1) else 120)

    arrivals = sorted(((arrival(record), record) for record in week.records), key=lambda pair: pair[0])
    flagged = set(week.random.sample(sorted(week.fraud), len(week.fraud) // 10))
    if crowded:
        mistakes = len(flagged) // 4
        flagged |= {*week.random.sample(lawful, mistakes), *(week.stranger().number for _ in range(mistakes))}
    folder.mkdir(parents=True, exist_ok=True)
    write_calls(folder / "calls.csv", (record for _, record in arrivals))
    for name, numbers in (("flags.csv", flagged), ("outcomes.csv", set(week.fraud))):
        (folder / name).write_text("".join(f"{line}\n" for line in ["subscriber", *sorted(numbers)]), encoding="utf-8")
    return Truth(folder, week.fraud, flagged, {record.src for record in week.records} - set(week.fraud), arrivals)
