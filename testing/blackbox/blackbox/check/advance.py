"""How far a cluster may have moved stream time by itself.

It may do so only while it refuses inserts for want of memory, no faster than real time, and never past the present.
"""

from collections import defaultdict
from math import floor, inf


class Advance:
    def __init__(self, history, entries):
        self.history = history
        attempts = defaultdict(list)
        for write in history.events["write"]:
            attempts[write["batch"]].append(write)
        # Any attempt at such a batch counts, since the answer to another may have been lost.
        self.refused = [
            (min(write["start"] for write in writes), max(write["end"] for write in writes))
            for writes in attempts.values()
            if any(map(_found_memory_full, writes))
        ]
        self.offsets = [(entry.earliest, _latest_call(entry.rows) - entry.sent) for entry in entries]

    def time_max(self, cutoff, seen):
        """The latest stream time that a cutoff can have without a call, if it was read by `seen`, or else 0."""
        last = max((min(end, seen) for start, end in self.refused if start <= seen), default=None)
        if last is None:
            return 0
        offset = max((offset for earliest, offset in self.offsets if earliest <= cutoff), default=-inf)
        return floor(max(0, min(offset + last, self.history.unix(last))))


def _found_memory_full(write):
    return write["status"] == 429 and "memory" in str(write["body"])


def _latest_call(rows):
    return max((time for _, _, op, src, dst, _, time in rows if op == "insert" and src != dst), default=-inf)
