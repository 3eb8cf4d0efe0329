"""The graph as of a cutoff: edges, flags and the window. Changes can be tried and taken back."""

from collections import defaultdict
from contextlib import contextmanager

HEAVIEST = 2**32 - 1


class Graph:
    def __init__(self, window):
        self.window = window
        self.edges = {}  # (src, dst) -> (weight, time)
        self.flagged = set()
        self.stream_time = 0
        self.touched_edges = set()
        self.touched_flags = set()
        self._by_time = defaultdict(list)  # may still name edges that have since changed
        self._undo = None

    def apply(self, rows):
        """Applies rows whose ids are new, in order."""
        for _source, _seq, op, src, dst, weight, time in rows:
            if op == "insert":
                self._insert(src, dst, weight or 1, time)
            elif op == "expire":
                self._set_edge((src, dst), None)
            else:
                self._set_flag(src, op == "flag")

    @contextmanager
    def trying(self, rows):
        stream_time, self._undo = self.stream_time, []
        self.apply(rows)
        undo, self._undo = self._undo, None
        yield
        for setter, key, value in reversed(undo):
            setter(key, value)
        self.stream_time = stream_time

    def _insert(self, src, dst, weight, time):
        if src == dst:
            return
        old_weight, old_time = self.edges.get((src, dst), (0, 0))
        time_now = max(old_time, time)
        if time_now > self.stream_time - self.window:
            self._set_edge((src, dst), (min(old_weight + weight, HEAVIEST), time_now))
        if time > self.stream_time:
            self.stream_time = time
            self._forget_up_to(time - self.window)

    def _forget_up_to(self, horizon):
        for time in [time for time in self._by_time if time <= horizon]:
            for key in self._by_time.pop(time):
                if key in self.edges and self.edges[key][1] <= horizon:
                    self._set_edge(key, None)

    def _set_edge(self, key, value):
        if self._undo is not None:
            self._undo.append((self._set_edge, key, self.edges.get(key)))
        self.touched_edges.add(key)
        if value is None:
            self.edges.pop(key, None)
        else:
            self.edges[key] = value
            self._by_time[value[1]].append(key)

    def _set_flag(self, vertex, flagged):
        if self._undo is not None:
            self._undo.append((self._set_flag, vertex, vertex in self.flagged))
        self.touched_flags.add(vertex)
        (self.flagged.add if flagged else self.flagged.discard)(vertex)
