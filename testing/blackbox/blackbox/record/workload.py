"""A call graph that never settles, and the updates that are hardest to get right.

Subscribers call their household and their town. The population slides along the numbers, so vertices keep arriving where
they do not belong, and placement always has work. Stars hover at the two degrees where contacts change their treatment.

Each writer has a *substream*: the edges and flags of its own callers. Only a `tick` moves stream time. So batches of different
substreams commute, and the graph does not depend on the order that clients cannot see.
"""

import random
import time
from collections import deque

from ..model.scoring import BUSY, MASK, ORDINARY, mix

HOUSEHOLD, TOWN = 8, 400


class Population:
    def __init__(self, size, substreams, window):
        self.size, self.substreams, self.window = size, substreams, window
        self.began = self.stream_time = int(time.time()) - 86_400

    def number(self, index):
        return mix(index) if index % 16 == 0 else 447_700_000_000 + index

    def someone(self, rng):
        first = (self.stream_time - self.began) * self.size // (2 * self.window)
        return first + rng.randrange(self.size)

    def caller(self, rng, substream):
        return self.someone(rng) // self.substreams * self.substreams + substream

    def call(self, rng, substream):
        caller = self.caller(rng, substream)
        (circle,) = rng.choices((HOUSEHOLD, TOWN, None), (50, 44, 6))
        callee = caller // circle * circle + rng.randrange(circle) if circle else self.someone(rng)
        return self.number(caller), self.number(callee)

    def stars(self, substream):
        """Each star's number, which is at one end of the range, and the degree that it hovers at."""
        return (substream, ORDINARY), (MASK - substream, BUSY)

    def ray(self, substream, ray):
        return self.number(self.size // 2 + (37 * ray + substream) % self.size)

    def base(self, rng, edges):
        """Calls in every substream, of every age."""
        calls = [self.call(rng, rng.randrange(self.substreams)) for _ in range(edges)]
        for substream in range(self.substreams):
            calls += [
                (star, self.ray(substream, ray)) for star, degree in self.stars(substream) for ray in range(degree)
            ]
        return self.dated(rng, calls, self.window)

    def dated(self, rng, calls, ages):
        return [(*call, rng.choice((1, 1, 2, 5)), self.stream_time - rng.randrange(ages)) for call in calls]


class Substream:
    def __init__(self, population, substream, seed):
        self.population, self.substream = population, substream
        self.rng = random.Random(f"{seed}:lane:{substream}")
        self.source = f"switch-{substream}"
        self._unused, self._blocks = [], 0
        self._marked_block, self._marked_gap = 0, None
        self._used, self._recent, self._flagged = [], deque(maxlen=2000), deque(maxlen=200)

    def batch(self, size):
        """New updates, among which are old ids with new contents that would show if they were applied."""
        rows = []
        for _ in range(size):
            if self._used and self.rng.random() < 0.03:
                seq = self.rng.choice(self.rng.choice((self._used, self._used[-size:])))
                rows.append(self._must_not_apply(seq))
            else:
                rows.append(self._row(*self._update()))
        return rows

    def closing(self):
        """Now and then, once all rows so far are acknowledged: a number to close below, and a row with a closed id."""
        if self._blocks <= self._marked_block + 20:
            return None
        # The next block of low numbers to begin gives the gap for the next time.
        self._marked_block = (self._blocks + 4) // 5 * 5
        return (self._blocks - 1) * 1000, [self.source, self._marked_gap, "flag", MASK - self._blocks, None, None, None]

    def flags(self, count):
        return [self._row(*self._flag()) for _ in range(count)]

    def bad_batch(self):
        """Good rows with ids that later batches use, and one bad row. Returns the rows and that one's number."""
        self._refill()
        rows = [self._must_not_apply(seq) for seq in self._unused[-5:]]
        spoilt = self.rng.randrange(len(rows))
        column, value = self.rng.choice(((0, "no spaces"), (2, "upsert"), (5, 0), (6, int(time.time()) + 86_400)))
        if column == 6:  # only the date of a call between two numbers matters
            rows[spoilt][2:6] = "insert", 1, 2, 1
        rows[spoilt][column] = value
        return rows, spoilt + 1

    def _must_not_apply(self, seq):
        call = self.population.call(self.rng, self.substream)
        return [self.source, seq, "insert", *call, 1000, self.population.stream_time + 30]

    def _refill(self):
        """Numbers come out of order, with gaps, and from both ends of the range."""
        if not self._unused:
            numbers, is_high = range(self._blocks * 1000, (self._blocks + 1) * 1000), self._blocks % 5 == 4
            # Gaps at the high end cannot be closed, so they must stay within the source's budget.
            block = self.rng.sample(numbers, 1000 if is_high and self._blocks > 2000 else 950)
            self._unused = [MASK - seq for seq in block] if is_high else block
            if self._blocks == self._marked_block:
                self._marked_gap = min(set(numbers) - set(block))
            self._blocks += 1

    def _row(self, op, src, dst=None, weight=None, when=None):
        self._refill()
        self._used.append(self._unused.pop())
        return [self.source, self._used[-1], op, src, dst, weight, when]

    def _flag(self):
        self._flagged.append(self.population.number(self.population.caller(self.rng, self.substream)))
        return "flag", self._flagged[-1]

    def _update(self):
        rng, population, now = self.rng, self.population, self.population.stream_time
        roll = rng.random()
        if roll < 0.003:
            return self._flag()
        if roll < 0.006 and self._flagged:
            return "clear" if roll < 0.0045 else "unflag", rng.choice(self._flagged)
        if roll < 0.04:
            star, degree = rng.choice(population.stars(self.substream))
            edge = star, population.ray(self.substream, rng.randrange(2 * degree))
            return ("insert", *edge, rng.choice((1, 3)), now) if rng.random() < 0.5 else ("expire", *edge)
        edge = rng.choice(self._recent) if self._recent and roll < 0.3 else population.call(rng, self.substream)
        self._recent.append(edge)
        if roll < 0.14:
            return "expire", *edge
        if edge[0] == edge[1]:
            return "insert", *edge, 1, now + 30
        (weight,) = rng.choices((None, 1, 2, 7, 2**32 - 1), (30, 40, 20, 9.8, 0.2))
        window = population.window
        (age,) = rng.choices((0, rng.randrange(2 * window), window - 1, window), (90, 8, 1, 1))
        return "insert", *edge, weight, now - age
