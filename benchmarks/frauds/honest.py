"""Ordinary people, and the honest numbers that look like fraud."""

from week import COMMON_ABROAD, HOUR, RARE_ABROAD, TOWNS, Sim, Week

JUNK_HANDSETS = [123456789012345, 111111111111111]


def populate(week: Week, size: int) -> None:
    """Makes households and circles of friends in each town. A quarter of the people are on other networks."""
    for town in range(TOWNS):
        people = [
            week.outsider() if week.chance(0.25) else week.subscriber(min(week.around(4), 20), town)
            for _ in range(size // TOWNS)
        ]
        for largest, density in ((5, 1.0), (12, 0.45), (25, 0.12)):
            left = week.random.sample(people, len(people))
            while left:
                circle = [left.pop() for _ in range(min(len(left), week.random.randint(1, largest)))]
                acquaint(week, circle, density)
        week.people += people
    for _ in range(size):
        acquaint(week, [week.stranger(), week.stranger()], 1)
    for person in week.people:
        if person.cells:
            vary_handset(week, person)
    for person in week.people:
        live(week, person, week.around(18, 0.95))


def acquaint(week: Week, circle: list[Sim], density: float) -> None:
    for index, one in enumerate(circle):
        for other in circle[:index]:
            if week.chance(density):
                one.contacts.append(other)
                other.contacts.append(one)


def vary_handset(week: Week, person: Sim) -> None:
    if week.chance(0.03):
        person.handsets = [week.random.choice(JUNK_HANDSETS)]
    elif week.chance(0.02):
        # The old phone is handed down.
        if person.contacts and person.contacts[0].cells:
            person.contacts[0].handsets.append(person.handsets[0])
        person.handsets.append(week.handset())
    elif week.chance(0.06):
        # A second SIM in the same phone.
        second = Sim(week.outsider().number, person.town, person.handsets, person.cells, person.contacts[-4:])
        live(week, second, week.around(6))


def live(week: Week, person: Sim, records: int, first_day: int = 0) -> None:
    """Calls and texts to contacts, the first ones most. Some are returned."""
    texting = week.random.choice([0, 0, 0.05, 0.15, 0.5])
    seconds = week.around(70, 0.5)
    for _ in range(records if person.contacts else 0):
        favourite = person.contacts[int(len(person.contacts) * week.random.random() ** 2.2)]
        other = week.stranger() if week.chance(0.05) else favourite
        at = week.moment(first_day)
        if week.chance(texting):
            week.text(person, other, at)
        elif not week.call(person, other, at, seconds) and week.chance(0.5):
            week.call(other, person, at + week.around(600, 1.2))


def ring_strangers(week: Week, sim: Sim, calls: int, hours: range, seconds: int, answered: float, back: float) -> None:
    for _ in range(calls):
        other = week.stranger()
        at = week.moment(hours=hours)
        week.call(sim, other, at, seconds, answered)
        if week.chance(back):
            week.call(other, sim, at + week.around(400, 1.2), 40)


def driver(week: Week) -> None:
    sim = week.stranger()
    if sim.cells:
        sim.cells = week.cells(sim.town, 25)
    shift = week.random.choice([7, 8, 14, 21])
    ring_strangers(week, sim, week.around(70), range(shift, shift + 9), 20, 0.8, 0.15)


def telemarketers(week: Week) -> None:
    """Agents in one building, or a dialler on another network."""
    building = week.cells(week.random.randrange(TOWNS), 2)
    for _ in range(week.around(5)):
        sim = week.outsider()
        if week.chance(0.6):
            sim = Sim(sim.number, 0, [week.handset()], building)
        ring_strangers(week, sim, week.around(220), range(9, 20), 35, 0.45, 0.04)


def call_centre(week: Week) -> None:
    sim = week.outsider("349")
    for _ in range(week.around(900, 1.0)):
        customer = week.stranger()
        at = week.moment(hours=range(8, 22))
        week.call(customer, sim, at, 200, 0.92)
        if week.chance(0.15):
            week.call(sim, customer, at + week.around(2 * HOUR), 120)


def office_gateway(week: Week) -> None:
    """A few SIMs in a fixed box, which carry a firm's calls to its customers and send no texts."""
    box = week.subscriber(1)
    customers = [week.stranger() for _ in range(week.around(150))]
    for _ in range(week.random.randint(1, 4)):
        sim = Sim(week.outsider().number, box.town, box.handsets if week.chance(0.5) else [week.handset()], box.cells)
        for _ in range(week.around(140)):
            customer = week.random.choice(customers)
            at = week.moment(hours=range(8, 19))
            if not week.call(sim, customer, at, 110) and week.chance(0.3):
                week.call(customer, sim, at + week.around(900))


def migrant(week: Week) -> None:
    sim = week.stranger()
    country = week.random.choice(RARE_ABROAD[:5] if week.chance(0.08) else COMMON_ABROAD)
    family = [week.outsider(country) for _ in range(week.around(2))]
    hours = range(22, 27) if week.chance(0.3) else None
    for _ in range(week.around(4, 0.9)):
        relative = week.random.choice(family)
        caller, callee = (sim, relative) if week.chance(0.8) else (relative, sim)
        week.call(caller, callee, week.moment(hours=hours), 500)


def newcomer(week: Week) -> None:
    sim = week.subscriber(3)
    sim.contacts = week.stranger().contacts[:6]
    live(week, sim, week.around(12), week.random.randrange(2, 7))


def meter(week: Week) -> None:
    server = week.outsider("349")
    for _ in range(week.around(30)):
        sim = week.subscriber(1)
        for _ in range(14):
            week.text(sim, server, week.moment(hours=range(24)))


def repair_shop(week: Week) -> None:
    """One phone that is lent to several customers."""
    lent = week.handset()
    for _ in range(week.random.randint(3, 8)):
        if (customer := week.stranger()).cells:
            customer.handsets.append(lent)
            live(week, customer, 6, 4)


def add_look_alikes(week: Week) -> None:
    for_each_100_000 = {
        driver: 700,
        telemarketers: 14,
        call_centre: 25,
        office_gateway: 40,
        migrant: 6000,
        newcomer: 1000,
        meter: 20,
        repair_shop: 20,
    }
    for make, count in for_each_100_000.items():
        for _ in range(count * len(week.people) // 100_000):
            make(week)
