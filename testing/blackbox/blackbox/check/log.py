"""The log, as far as clients can know it.

A batch that was acknowledged at the first attempt is exactly where it was told. One whose answer was lost may also be
earlier, but only at a position that no other batch was given, and only after all that was known when it was first sent.
"""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import dataclass
from math import inf

from .ids import closed_before
from .protocol import log_reached


@dataclass(eq=False)
class Entry:
    rows: list  # those whose ids are new
    earliest: float  # it is in no cutoff below this
    latest: float  # and in every cutoff from this on
    whole: bool  # an import is not: it takes several records
    sent: float  # when it was first sent


def entries(history):
    """Every good batch, in an order in which they can be applied."""
    attempts = defaultdict(list)
    for write in history.events["write"]:
        attempts[write["batch"]].append(write)
    given = {write["body"]["position"] for write in history.placed}
    reached = log_reached(history)
    unclaimed = [position for position in range(1, reached.before(inf) + 1) if position not in given] + [inf]

    found, seen = [], defaultdict(set)
    for batch in history.events["batch"]:
        if batch["bad_row"] or not (writes := attempts[batch["name"]]):
            continue
        latest = min((write["body"]["position"] for write in writes if write["status"] == 200), default=inf)
        earliest = latest
        if writes[0]["status"] != 200 or not batch["whole"]:
            earliest = min(latest, unclaimed[bisect_right(unclaimed, reached.before(writes[0]["start"]))])
        rows = batch["rows"]
        if batch["whole"]:
            closed = closed_before(history, batch["line"])
            rows = [row for row in _first_of_each_id(rows, seen) if row[1] >= closed.get(row[0], 0)]
        found.append(Entry(rows, earliest, latest, batch["whole"], writes[0]["start"]))
    return sorted(found, key=lambda entry: entry.latest)


def _first_of_each_id(rows, seen):
    for row in rows:
        source, seq = row[:2]
        if seq not in seen[source]:
            seen[source].add(seq)
            yield row
