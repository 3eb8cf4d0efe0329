"""Reserved ids are given out once, and closed ones stay closed. Whether their rows apply is left to the replay."""

from collections import defaultdict
from itertools import count

from .protocol import TRY_AGAIN, log_reached


def closed_before(history, line):
    """For each source, the number below which its ids were known to be closed at that line of the record."""
    closed = {}
    for close in history.events["close"]:
        if close["status"] == 200 and close["line"] < line:
            closed[close["source"]] = max(close["below"], closed.get(close["source"], 0))
    return closed


def reservations(history, verdict):
    given = [reserve for reserve in history.events["reserve"] if reserve["status"] == 200]
    free_from = defaultdict(int)
    for reserve in sorted(given, key=lambda reserve: reserve["body"]["first_seq"]):
        source, first = reserve["body"]["source"], reserve["body"]["first_seq"]
        verdict.expect("ids", first >= free_from[source], reserve, f"{first} of {source} was given out twice")
        free_from[source] = max(free_from[source], first + reserve["count"])


def closings(history, verdict):
    reached, taken = log_reached(history), {write["body"]["position"] for write in history.placed}
    for close in history.events["close"]:
        if close["status"] == 200:
            position = close["body"]["position"]
            is_new = position > reached.before(close["start"]) and position not in taken
            verdict.expect("ids", is_new, close, f"position {position} is not new")
    for event in history.events["close"] + history.events["reserve"] + history.events["source"]:
        verdict.expect("ids", event["status"] in (200, *TRY_AGAIN), event, f"{event['status']} {event['body']}")


def listings(history, verdict):
    sent = defaultdict(dict)
    names = {listing["name"] for listing in history.events["source"]}
    for batch in history.events["batch"]:
        for source, seq, *_ in batch["rows"]:
            if source in names:
                sent[source].setdefault(seq, batch["line"])
    for listing in history.events["source"]:
        if listing["status"] == 200:
            name, line = listing["name"], listing["line"]
            seen = {seq for seq, when in sent[name].items() if when < line}
            lowest_open = next(seq for seq in count(closed_before(history, line).get(name, 0)) if seq not in seen)
            told = [(it["lowest_open"], it["highest"]) for it in listing["body"]["sources"] if it["source"] == name]
            expected = [(lowest_open, max(seen))]
            verdict.expect("ids", told == expected, listing, f"(lowest_open, highest) is {told}, not {expected}")


CHECKS = reservations, closings, listings
