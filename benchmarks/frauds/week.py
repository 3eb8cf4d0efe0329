"""A week of one Spanish operator's call records, and the numbers, handsets and cells that they are made from."""

import random
from dataclasses import dataclass, field
from typing import NamedTuple

HOUR = 3600
DAY = 24 * HOUR
LENGTH = 7 * DAY
START = 1_772_406_000  # Midnight before a Monday, in Madrid.
CELLS_PER_TOWN = 40
TOWNS = 30
HOME = "346"
COMMON_ABROAD = ["2126", "407", "573", "5939", "447", "336", "4917", "861", "923"]
RARE_ABROAD = ["2526", "2327", "23566", "5352", "3712", "6777", "88216", "2246", "9607", "3816"]
# How much people call in each hour of the local day.
DIURNAL = [4, 2, 1, 1, 1, 1, 3, 8, 16, 24, 30, 32, 33, 31, 24, 22, 25, 30, 33, 35, 34, 28, 18, 9]


class Record(NamedTuple):
    src: int
    dst: int
    time: int
    duration: int
    kind: str
    imei: int | None
    cell: int | None


@dataclass
class Sim:
    """A number. One on another network has no handsets or cells, since the operator does not see them."""

    number: int
    town: int = 0
    handsets: list[int] = field(default_factory=list)
    cells: list[int] = field(default_factory=list)
    contacts: list["Sim"] = field(default_factory=list, repr=False, compare=False)


class Label(NamedTuple):
    kind: str
    began: int


class Week:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.records: list[Record] = []
        self.people: list[Sim] = []
        self.fraud: dict[int, Label] = {}
        self._numbers: set[int] = set()

    def outsider(self, prefix: str = HOME) -> Sim:
        while (number := int(prefix + str(self.random.randrange(10**7, 10**8)))) in self._numbers:
            pass
        self._numbers.add(number)
        return Sim(number)

    def subscriber(self, cells: int, town: int | None = None) -> Sim:
        town = self.random.randrange(TOWNS) if town is None else town
        return Sim(self.outsider().number, town, [self.handset()], self.cells(town, cells))

    def handset(self) -> int:
        return self.random.randrange(35 * 10**13, 36 * 10**13)

    def cells(self, town: int, count: int) -> list[int]:
        return [1 + town * CELLS_PER_TOWN + cell for cell in self.random.sample(range(CELLS_PER_TOWN), count)]

    def stranger(self) -> Sim:
        return self.random.choice(self.people)

    def chance(self, share: float) -> bool:
        return self.random.random() < share

    def around(self, median: float, spread: float = 0.6) -> int:
        """A count or a length from a log-normal distribution, and at least 1."""
        return max(1, round(median * self.random.lognormvariate(0, spread)))

    def moment(self, first_day: int = 0, hours: range | None = None) -> int:
        """A second of the week from `first_day` on, within `hours` or else when people usually call."""
        hour = self.random.choice(hours) if hours else self.random.choices(range(24), DIURNAL)[0]
        return self.random.randrange(first_day, 7) * DAY + hour % 24 * HOUR + self.random.randrange(HOUR)

    def call(self, caller: Sim, callee: Sim, at: int, seconds: float = 70, answered: float = 0.72) -> bool:
        duration = min(self.around(seconds, 1.0), 7200) if self.chance(answered) else 0
        self.record(caller, callee, at, duration, "voice")
        return duration > 0

    def text(self, caller: Sim, callee: Sim, at: int) -> None:
        self.record(caller, callee, at, 0, "sms")

    def record(self, caller: Sim, callee: Sim, at: int, duration: int, kind: str) -> None:
        if at >= LENGTH or caller is callee or not (caller.cells or callee.cells):
            return
        # Handsets take equal turns through the week, and half of all calls come from the first cell.
        handset = caller.handsets[at * len(caller.handsets) // LENGTH] if caller.handsets else None
        cell = self.random.choice(caller.cells[: 1 if self.chance(0.5) else None]) if caller.cells else None
        self.records.append(Record(caller.number, callee.number, START + at, duration, kind, handset, cell))
