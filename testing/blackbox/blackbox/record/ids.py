"""Writers that reserve and close ids, through any gateway. They flag numbers of their own, so every row shows in the graph."""

import json
import random
import threading
from collections import deque
from itertools import count

from .gateway import exchange

SOURCE = "closer"
FIRST_NUMBER = 999_000_000_000


class Ids:
    def __init__(self, run, writers):
        self.run, self.writers = run, writers
        self._numbers = count(FIRST_NUMBER)
        self._reserved = deque(maxlen=200)
        self._turn = threading.Lock()  # each batch in doubt doubles the graphs that a cutoff may have

    def jobs(self):
        return [(self.keep_reserving, url) for url in self.run.urls] + [(self.keep_using,), (self.keep_closing,)]

    def keep_reserving(self, url):
        rng = random.Random(f"{self.run.seed}:reserve:{url}")
        while not self.run.stopping.wait(rng.uniform(0, 0.5)):
            wanted = rng.choice((1, 2, 100, 10_000))
            seen, _ = exchange(url, "POST", "/v1/sources/reserve", json.dumps({"count": wanted}), timeout=3)
            self.run.recording.add("reserve", count=wanted, **seen)
            if seen["status"] == 200:
                source, first = seen["body"]["source"], seen["body"]["first_seq"]
                self._reserved.append((source, sorted({first, first + wanted - 1})))

    def keep_using(self):
        """Uses both ends of a range, either at once or many reservations and some epochs later."""
        rng = random.Random(f"{self.run.seed}:reserved")
        while not self.run.stopping.wait(0.4):
            if self._reserved:
                self._flag(rng, *rng.choice((self._reserved.pop, self._reserved.popleft))())

    def keep_closing(self):
        """After each closing, it sends the highest id that is closed and the lowest that is not."""
        rng, below = random.Random(f"{self.run.seed}:close"), 0
        while not self.run.stopping.wait(0.4):
            below += 10
            self._flag(rng, SOURCE, [below - 5, below + 2])
            if not self._close(rng, below):
                return
            if rng.random() < 0.2:
                self._close(rng, below // 2)  # this must not open anything again
            self._flag(rng, SOURCE, [below - 1, below])
            path = f"/v1/sources?prefix={SOURCE}&min_cutoff={self.writers.highest}"
            self.run.recording.add(
                "source", name=SOURCE, **exchange(rng.choice(self.run.urls), "GET", path, timeout=2)[0]
            )

    def _close(self, rng, below):
        closing = {"source": SOURCE, "below": below}
        while not self.run.abandoned.wait(0.05):
            url, hang_up = rng.choice(self.run.urls), rng.random() < 0.1
            seen, _ = exchange(url, "POST", "/v1/sources/close", json.dumps(closing), timeout=3, hang_up=hang_up)
            self.run.recording.add("close", **closing, **seen)
            if seen["status"] == 200:
                return True
        return False

    def _flag(self, rng, source, seqs):
        with self._turn:
            self.writers.send(rng, [[source, seq, "flag", next(self._numbers), None, None, None] for seq in seqs])
