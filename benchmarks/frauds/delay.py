#!/usr/bin/env python3
"""Measures the minutes from a fraud's first call to its alert, on a new cluster from `tidewater up --window 7d --take-old-calls`.

The first five days are imported. The last two are sent as they would arrive, five minutes at a time, and the frauds
that begin in them are looked up after each. Nothing is flagged.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Iterator
from itertools import count, groupby
from pathlib import Path
from statistics import median
from typing import Any
from urllib.request import Request, urlopen

from files import FIELDS, generate, write_calls
from fraud import KINDS
from week import DAY, START, Record

IMPORTED = 5 * DAY
STEP = 300
BATCH = 10_000


def post(url: str, body: object) -> Any:
    with urlopen(Request(url, json.dumps(body).encode(), {"Content-Type": "application/json"})) as answer:
        return json.load(answer)


def send(url: str, records: list[Record], ids: Iterator[int]) -> int:
    """Returns the last batch's position."""
    given = ({key: value for key, value in record._asdict().items() if value is not None} for record in records)
    updates = [{"source": "delay", "seq": next(ids), "op": "insert", **fields} for fields in given]
    batches = (updates[first : first + BATCH] for first in range(0, len(updates), BATCH))
    # A record that arrives late may be dated within the imported history, which lacks it.
    return max(int(post(f"{url}/v1/updates?imported=count", {"updates": batch})["position"]) for batch in batches)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--threshold", type=int, required=True, help="as recall.py prints it")
    parser.add_argument("--people", type=int, default=100_000)
    parser.add_argument("--careful", action="store_true")
    parser.add_argument("--url", default="http://127.0.0.1:7400")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        truth = generate(Path(scratch), given.seed, given.people, given.careful)
        history = Path(scratch, "history.csv")
        write_calls(history, (record for arrival, record in truth.arrivals if arrival < START + IMPORTED))
        subprocess.run([given.binary, "import", history, "--url", given.url, *FIELDS], check=True)

    watched = {number: label for number, label in truth.fraud.items() if label.began >= IMPORTED}
    minutes: dict[int, float] = {}
    ids = count(1)
    stream = (pair for pair in truth.arrivals if pair[0] >= START + IMPORTED)
    for step, pairs in groupby(stream, lambda pair: (pair[0] - START) // STEP + 1):
        position = send(given.url, [record for _, record in pairs], ids)
        answer = post(f"{given.url}/v1/lookup?min_cutoff={position}&wait_ms=600000", {"ids": list(watched)})
        for found in answer["subscribers"]:
            elapsed = step * STEP - watched[found["id"]].began
            if elapsed > 0 and found["score"] >= given.threshold:
                minutes.setdefault(found["id"], elapsed / 60)
    for kind in KINDS:
        numbers = [number for number, label in watched.items() if label.kind == kind]
        delays = [minutes[number] for number in numbers if number in minutes]
        typical = f", after a median of {median(delays):.0f} minutes" if delays else ""
        print(f"{kind}: {len(delays)} of {len(numbers)} raised an alert{typical}")


if __name__ == "__main__":
    main()
