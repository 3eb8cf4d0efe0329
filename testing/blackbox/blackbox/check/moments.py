"""Where the faults fell, by what the clients saw at the time. Aiming at a moment is no proof of having hit it."""

from collections import defaultdict
from math import inf


def describe(history, verdict):
    if not history.faults:
        return
    recoveries, moves, saves = _recoveries(history), _moves(history), _saves(history)
    sizes = {seen["epoch"]: seen["worker_count"] for seen in history.events["epoch"]}

    def recovering(fault):
        return [epoch for epoch, (start, end) in recoveries.items() if start <= fault["start"] < end]

    def resizing(fault):
        """It followed an order to change the workers, and fell in the start of an epoch with another number of them."""
        return fault.get("cue") == "resizing" and any(sizes[at] != sizes.get(at - 1) for at in recovering(fault))

    def saving(fault):
        """Its machine had just begun a checkpoint's file, and no gateway had lately told of a finished one."""
        return fault.get("cue") == "checkpoint" and not any(0 <= fault["start"] - save < 1 for save in saves)

    moments = {
        "in all": lambda fault: True,
        "during a migration": lambda fault: any(0 <= fault["start"] - move < 0.5 for move in moves),
        "during a checkpoint": saving,
        "during a resizing": resizing,
        "during a recovery": recovering,
        "beside another": lambda fault: sum(_overlap(fault, other) for other in history.faults) > 1,
    }
    for moment, holds in moments.items():
        roles = sorted(fault["role"] for fault in history.faults if holds(fault))
        verdict.notes[f"Faults {moment}"] = len(roles)
        verdict.notes.update(f"    {moment}, of a {role}" for role in roles)


def _overlap(one, other):
    return one["start"] <= other["end"] and other["start"] <= one["end"]


def _recoveries(history):
    """From each epoch's claim to its first superstep or the next claim, as the first gateway to hear of them saw it."""
    claimed, ready = defaultdict(lambda: inf), defaultdict(lambda: inf)
    for seen in history.events["epoch"]:
        epoch = seen["epoch"]
        claimed[epoch] = min(claimed[epoch], seen["claimed_ms"] / 1000)
        ready[epoch] = min(ready[epoch], (seen["ready_ms"] or inf) / 1000)
    nexts = {epoch: min((at for later, at in claimed.items() if later > epoch), default=inf) for epoch in claimed}
    return {epoch: (start, min(ready[epoch], nexts[epoch])) for epoch, start in claimed.items()}


def _moves(history):
    statuses = [read for read in history.answered if read["what"] == "status"]
    counts = [(read["end"], (read["body"]["epoch"], read["body"]["moves"])) for read in statuses]
    return _rises(history, [(moment, count) for moment, count in counts if count[1]])


def _saves(history):
    return _rises(history, [(seen["end"], seen["cutoff"]) for seen in history.events["checkpoint"]])


def _rises(history, figures):
    """The Unix times at which a figure was first seen higher than ever."""
    rises, highest = [], None
    for moment, figure in sorted(figures):
        if highest is None or figure > highest:
            rises.append(history.unix(moment))
            highest = figure
    return rises
