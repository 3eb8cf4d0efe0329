"""The graph as of a cutoff: edges, flags and the window. Changes can be tried and taken back."""

from collections import defaultdict
from contextlib import contextmanager

from .scoring import mix

HEAVIEST = 2**32 - 1


class Graph:
    def __init__(self, window):
        self.window = window
        self.step = -(-window // 7)
        self.edges = {}  # (src, dst) -> (weight, time), as an export gives them
        self.flagged = set()
        self.stream_time = 0
        self.touched_edges = set()
        self.touched_flags = set()
        self._calls = {}  # (src, dst) -> {end: weight}
        self._by_end = defaultdict(list)  # may still name edges that have since changed
        self._undo = None

    def apply(self, rows):
        """Applies rows whose ids are new, in order."""
        for _source, _seq, op, src, dst, weight, time in rows:
            if op == "insert":
                self._insert(src, dst, weight or 1, time)
            elif op == "expire":
                self._set_calls((src, dst), {})
            else:  # `fraud` cannot tell a cleared subscriber from an unflagged one
                self._set_flag(src, op == "flag")

    @contextmanager
    def trying(self, rows, time=0):
        stream_time, self._undo = self.stream_time, []
        self.advance(time)
        self.apply(rows)
        undo, self._undo = self._undo, None
        yield
        for setter, key, value in reversed(undo):
            setter(key, value)
        self.stream_time = stream_time

    def _insert(self, src, dst, weight, time):
        if src == dst:
            return
        end = time + self.window + (mix(src) - time - self.window) % self.step
        if end > self.stream_time:
            calls = self._calls.get((src, dst), {})
            self._set_calls((src, dst), calls | {end: calls.get(end, 0) + weight})
        self.advance(time)

    def advance(self, time):
        if time > self.stream_time:
            self.stream_time = time
            self._end_calls()

    def _end_calls(self):
        for end in [end for end in self._by_end if end <= self.stream_time]:
            for key in self._by_end.pop(end):
                if end in self._calls.get(key, ()):
                    self._set_calls(key, {other: weight for other, weight in self._calls[key].items() if other != end})

    def _set_calls(self, key, calls):
        before = self._calls.pop(key, {})
        if self._undo is not None:
            self._undo.append((self._set_calls, key, before))
        self.touched_edges.add(key)
        self.edges.pop(key, None)
        if calls:
            self._calls[key] = calls
            self.edges[key] = min(sum(calls.values()), HEAVIEST), max(0, max(calls) - self.window - self.step + 1)
            for end in calls.keys() - before.keys():
                self._by_end[end].append(key)

    def _set_flag(self, vertex, flagged):
        if self._undo is not None:
            self._undo.append((self._set_flag, vertex, vertex in self.flagged))
        self.touched_flags.add(vertex)
        (self.flagged.add if flagged else self.flagged.discard)(vertex)
