"""Lawful callers of many strangers, and more of them than there is fraud. The built-in model knows similar ones."""

from honest import acquaint, live, ring_strangers
from week import COMMON_ABROAD, HOUR, RARE_ABROAD, Sim, Week


def lines(week: Week, count: int, cells: int, sims_per_handset: int = 1) -> list[Sim]:
    site = week.subscriber(cells)
    handsets = [week.handset() for _ in range(1 + count // sims_per_handset)]
    return [Sim(week.outsider().number, site.town, [handsets[n // sims_per_handset]], site.cells) for n in range(count)]


def reminders(week: Week) -> list[Sim]:
    """A machine rings patients or debtors, and few of them answer or ring back."""
    sims = lines(week, week.around(2), 1, week.random.choice([1, 4]))
    for sim in sims:
        ring_strangers(week, sim, week.around(90, 0.9), range(8, 21), 12, 0.3, 0.06)
    return sims


def pollsters(week: Week) -> list[Sim]:
    """Part-time agents, who also use their phones for themselves."""
    sims = lines(week, week.around(7), 4)
    acquaint(week, sims, 0.2)
    for sim in sims:
        ring_strangers(week, sim, week.around(45), range(11, 22), 45, 0.45, 0.02)
        sim.contacts += week.stranger().contacts[:2]
        live(week, sim, week.around(10))
    return sims


def couriers(week: Week) -> list[Sim]:
    """A depot's phones pass from shift to shift."""
    sims = lines(week, week.around(8), 7, 3)
    acquaint(week, sims, 0.3)
    for sim in sims:
        ring_strangers(week, sim, week.around(50), range(7, 23), 35, 0.7, 0.1)
        live(week, sim, week.around(8))
    return sims


def trunk(week: Week) -> list[Sim]:
    """A hotel's or a hospital's gateway, which carries guests' calls at any hour."""
    sims = lines(week, week.around(5), 2, week.random.choice([1, 2, 8]))
    for sim in sims:
        ring_strangers(week, sim, week.around(45), range(6, 26), 110, 0.72, 0.05)
    return sims


def foreign_desk(week: Week) -> list[Sim]:
    """A support desk abroad, or a service that verifies numbers by ringing once."""
    country, answered = week.random.choice(COMMON_ABROAD), week.random.choice([0.05, 0.3, 0.6])
    sims = [week.outsider(country) for _ in range(week.around(3))]
    for sim in sims:
        ring_strangers(week, sim, week.around(50, 0.9), range(24), 25, answered, 0.02)
    return sims


def call_shop(week: Week) -> list[Sim]:
    """Its customers ring their families abroad."""
    sims = lines(week, week.around(2), 1)
    for sim in sims:
        for _ in range(week.around(25)):
            relative = week.outsider(week.random.choice(COMMON_ABROAD + RARE_ABROAD[:3]))
            week.call(sim, relative, week.moment(hours=range(10, 24)), HOUR / 10, 0.85)
    return sims


def add_mass_callers(week: Week) -> list[int]:
    """Adds about one number of each kind for every 700 people, and returns them."""
    numbers: list[int] = []
    for make in (reminders, pollsters, couriers, trunk, foreign_desk, call_shop):
        wanted = len(numbers) + len(week.people) // 700
        while len(numbers) < wanted:
            numbers += [sim.number for sim in make(week)]
    return numbers
