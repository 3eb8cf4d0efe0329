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
        statuses = [read for read in history.answered if read["what"] == "status" and read["status"] == 200]
        self.told = {read["cutoff"]: time for read in statuses if (time := read["body"].get("stream_time")) is not None}

    def times(self, cutoff, seen, earliest):
        """The stream times that a cutoff may have. What statuses have said only ever rules some out."""
        before = max((time for other, time in self.told.items() if other <= cutoff), default=0)
        after = min((time for other, time in self.told.items() if other >= cutoff), default=inf)
        last = max(earliest, min(self._time_max(cutoff, seen), after))
        return range(max(earliest, min(before, last)), last + 1)

    def _time_max(self, cutoff, seen):
        """The latest stream time that a cutoff can have without a call, if it was read by `seen`, or else 0."""
        last = max((min(end, seen) for start, end in self.refused if start <= seen), default=None)
        if last is None:
            return 0
        offset = max((offset for earliest, offset in self.offsets if earliest <= cutoff), default=-inf)
        return floor(max(0, min(offset + last, self.history.unix(last))))


def _found_memory_full(write):
    return write.get("was_memory_full") or (write["status"] == 429 and "memory" in str(write["body"]))


def _latest_call(rows):
    return max((time for _, _, op, src, dst, _, time in rows if op == "insert" and src != dst), default=-inf)
