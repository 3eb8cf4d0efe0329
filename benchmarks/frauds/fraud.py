"""Five kinds of fraud. Each function adds one operation, which is slower and imitates people if it is careful."""

from collections.abc import Callable

from honest import acquaint, live
from week import COMMON_ABROAD, DAY, HOUR, RARE_ABROAD, START, Label, Sim, Week


def disguise(week: Week, sims: list[Sim], first_day: int) -> None:
    """Gives each SIM a few friends, among the others and among real people."""
    acquaint(week, sims, 2 / len(sims))
    for sim in sims:
        sim.contacts += week.stranger().contacts[:2]
        live(week, sim, week.around(12), first_day)


def wangiri(week: Week, careful: bool) -> list[Sim]:
    """Foreign numbers ring once, and earn from those who call back."""
    country = week.random.choice(RARE_ABROAD + (COMMON_ABROAD if careful else []))
    sims = [week.outsider(country) for _ in range(week.around(8 if careful else 2))]
    for sim in sims:
        began = week.moment()
        length = week.around(20 * HOUR if careful else HOUR)
        for _ in range(week.around(25 if careful else 300, 0.8)):
            victim = week.stranger()
            at = began + week.random.randrange(length)
            week.call(sim, victim, at, 3, 0.15 if careful else 0.02)
            if week.chance(0.07):
                week.call(victim, sim, at + week.around(900, 1.3), 60, 0.97)
    return sims


def sim_box(week: Week, careful: bool) -> list[Sim]:
    """Calls from abroad enter as local ones. A careful box moves, forges handsets and rests its SIMs."""
    box = week.subscriber(5 if careful else week.random.randint(1, 2))
    modems = [week.handset() for _ in range(week.random.choice([2, 4, 8]))]
    is_forged = week.chance(0.7 if careful else 0.2)
    sims = [
        Sim(
            week.outsider().number,
            box.town,
            [week.handset()] if is_forged else week.random.sample(modems, 2),
            box.cells,
        )
        for _ in range(week.around(14))
    ]
    first_day = week.random.randrange(7)
    for sim in sims:
        for _ in range(week.around((7 if careful else 35) * (7 - first_day), 0.4)):
            week.call(sim, week.stranger(), week.moment(first_day, None if careful else range(24)), 150, 0.6)
    if careful:
        disguise(week, sims, first_day)
    return sims


def irsf(week: Week, careful: bool) -> list[Sim]:
    """Stolen or new SIMs hold long calls to numbers whose revenue is shared."""
    country = week.random.choice(RARE_ABROAD + (COMMON_ABROAD[:4] if careful else []))
    targets = [week.outsider(country) for _ in range(week.around(8))]
    are_stolen = week.chance(0.5)
    sims = [week.stranger() if are_stolen else week.subscriber(2) for _ in range(week.around(4))]
    sims = [sim for sim in sims if sim.cells]
    began = week.moment(hours=None if careful else range(22, 28))
    length = 3 * DAY if careful else week.around(6 * HOUR)
    for sim in sims:
        for _ in range(week.around(12 if careful else 35)):
            at = began + week.random.randrange(length)
            week.call(sim, week.random.choice(targets), at, 350 if careful else 1300, 0.96)
    if careful and not are_stolen:
        disguise(week, sims, began // DAY)
    return sims


def subscription_ring(week: Week, careful: bool) -> list[Sim]:
    """SIMs under false names, used heavily in a few handsets by people who know each other."""
    base = week.subscriber(6)
    size = 3 + week.around(7)
    handsets = [week.handset() for _ in range(max(2, size * 2 // 3 if careful else size // 4))]
    sims = [
        Sim(week.outsider().number, base.town, week.random.sample(handsets, week.random.randint(1, 2)), base.cells)
        for _ in range(size)
    ]
    acquaint(week, sims, 0.1 if careful else 0.45)
    associates = [week.stranger() for _ in range(12)] + [week.outsider(week.random.choice(COMMON_ABROAD))]
    first_day = week.random.randrange(6)
    for sim in sims:
        sim.contacts += week.stranger().contacts[:5] if careful else week.random.sample(associates, 6)
        live(week, sim, week.around(22 if careful else 55), first_day)
    return sims


def scam_centre(week: Week, careful: bool) -> list[Sim]:
    """Agents ring strangers, most of whom hang up. Whoever listens is rung again, at length, by another."""
    building = week.subscriber(4 if careful else 1)
    sims = [Sim(week.outsider().number, building.town, [week.handset()], building.cells) for _ in range(week.around(9))]
    first_day = week.random.randrange(7)
    for sim in sims:
        for _ in range(week.around((9 if careful else 55) * (7 - first_day), 0.4)):
            victim = week.stranger()
            at = week.moment(first_day, range(9, 21))
            if week.call(sim, victim, at, 18, 0.5) and week.chance(0.08):
                week.call(week.random.choice(sims), victim, at + week.around(HOUR), 900, 0.9)
    if careful:
        disguise(week, sims, first_day)
    return sims


KINDS: dict[str, Callable[[Week, bool], list[Sim]]] = {
    "Wangiri": wangiri,
    "SIM box": sim_box,
    "IRSF": irsf,
    "Subscription": subscription_ring,
    "Scam centre": scam_centre,
}


def add_fraud(week: Week, careful: bool) -> None:
    """Adds about two numbers of each kind for every thousand people. A fraud begins with its number's first record."""
    for kind, operate in KINDS.items():
        wanted = len(week.fraud) + len(week.people) // 500
        while len(week.fraud) < wanted:
            before = len(week.records)
            numbers = {sim.number for sim in operate(week, careful)}
            for record in sorted(week.records[before:], key=lambda record: record.time):
                if record.src in numbers:
                    week.fraud.setdefault(record.src, Label(kind, record.time - START))
