"""Figures that show how hard a run was. They are not judged."""

from collections import defaultdict
from itertools import pairwise

from ..history import broke_off


def describe(history, verdict):
    events, notes = history.events, verdict.notes
    notes["Rows sent"] = sum(len(batch["rows"]) for batch in events["batch"])
    notes["Imports"] = sum(not batch["whole"] for batch in events["batch"])
    notes["Writes acknowledged"] = len(history.acknowledged)
    notes["Writes refused or unanswered"] = len(events["write"]) - len(history.acknowledged)
    notes["Reads answered"] = len(history.answered)
    notes["Reads refused or unanswered"] = len(events["read"]) - len(history.answered)
    notes["Exports that arrived whole"] = sum(read["what"] == "export" for read in history.answered)
    notes["Exports that broke off"] = len(history.broken_exports)
    notes["Downloads of the log that broke off"] = sum(map(broke_off, events["download"]))
    notes["Gaps in the alert feed"] = sum(alert["event"]["type"] == "gap" for alert in events["alert"])

    statuses = [read["body"] for read in history.answered if read["what"] == "status"]
    moves = defaultdict(int)
    for status in statuses:
        moves[status.get("epoch")] = max(moves[status.get("epoch")], status.get("moves", 0))
    notes["Statuses that said that checkpoints were failing"] = sum(s.get("checkpoints_failing", 0) for s in statuses)
    notes["Statuses that said that memory was full"] = sum(s.get("memory_full", 0) for s in statuses)
    notes["Statuses with stream time advanced"] = sum(s.get("stream_time_advanced", 0) for s in statuses)
    notes["Statuses that named a wrong clock"] = sum(bool(s.get("wrong_clocks")) for s in statuses)
    notes["Statuses that named a worker that was left out"] = sum(bool(s.get("left_out")) for s in statuses)
    notes["Most edges"] = max((status["edges"] for status in statuses), default=0)
    notes["Epochs seen"] = len(moves)
    notes["Vertices moved"] = sum(moves.values())

    advances, highest = [], -1
    for read in sorted(history.answered, key=lambda read: read["end"]):
        if read["cutoff"] > highest:
            highest = read["cutoff"]
            advances.append(read["end"])
    notes["Most seconds without a newer cutoff"] = round(max((b - a for a, b in pairwise(advances)), default=0), 1)
