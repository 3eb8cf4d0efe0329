"""Compares what was answered at one cutoff with what should have been."""

from collections import Counter
from math import isclose

from ..history import broke_off
from .verdict import Verdict

CHECK_OF = {"subscriber": "scores", "rings": "scores", "status": "status"}
TABLES = {
    "edges": ("graph", "src,dst,weight,time"),
    "subscribers": ("scores", "id,community,risk,score,worker"),
    "rings": ("scores", "label,score,size,flagged"),
    "owners": ("owners", "id,worker"),
}


def judge(history, events, answers):
    verdict, owners = Verdict(), {}
    for event in events:
        if event["kind"] == "alert":
            for alert in event["event"]["alerts"]:
                wrong = difference(answers.profile(alert["id"]), alert)
                verdict.expect("alerts", not wrong, event, f"subscriber {alert['id']}{wrong}")
        elif broke_off(event):
            _broken_export(history, event, answers, verdict)
        elif event["what"] == "export":
            _export(history, event, answers, owners, verdict)
        elif event["what"] != "pin":
            expected = getattr(answers, event["what"])(**event["about"])
            wrong = difference(expected, event["body"] if event["status"] == 200 else None)
            complaint = f"{event['what']} at cutoff {event['cutoff']}{wrong}"
            verdict.expect(CHECK_OF.get(event["what"], "analysts"), not wrong, event, complaint)
    return verdict


def difference(expected, got, path=""):
    """The first place where an answer is not as expected, if any. It may have further fields."""
    if isinstance(expected, dict) and isinstance(got, dict):
        inner = (difference(value, got.get(key, "missing"), f"{path}.{key}") for key, value in expected.items())
    elif isinstance(expected, list) and isinstance(got, list) and len(expected) == len(got):
        inner = (difference(value, got[index], f"{path}[{index}]") for index, value in enumerate(expected))
    elif expected == got or (isinstance(expected, float) and isinstance(got, float) and isclose(expected, got)):
        return ""
    else:
        return f": {path or 'the answer'} is {got}, not {expected}"
    return next(filter(None, inner), "")


def _export(history, read, answers, owners, verdict):
    table = read["about"]["table"]
    check, expected_header = TABLES[table]
    header, lines = history.lines(read)
    if expected_header.endswith("worker"):
        held = {line.partition(",")[0]: line.rpartition(",")[2] for line in lines}
        agrees = owners.setdefault(read["superstep"], held) == held
        verdict.expect("owners", agrees, read, f"two exports of superstep {read['superstep']} differ in their owners")
        lines = [line.rpartition(",")[0] for line in lines]
    expected, wrong = answers.table(table), ""
    if header != expected_header:
        wrong = f"has the header {header}"
    elif len(lines) != len(expected) or set(lines) != set(expected):
        extra, missing = list(Counter(lines) - Counter(expected)), list(Counter(expected) - Counter(lines))
        wrong = f"has {len(extra)} wrong lines, such as {extra[:3]}, and lacks {len(missing)}, such as {missing[:3]}"
    verdict.expect(check, not wrong, read, f"the export of {table} at cutoff {read['cutoff']} {wrong}")


def _broken_export(history, read, answers, verdict):
    """No order of lines is promised, but each that arrived whole must be right, and come once."""
    table = read["about"]["table"]
    lines = history.content(read).decode().split("\n")[1:-1]
    if TABLES[table][1].endswith("worker"):
        lines = [line.rpartition(",")[0] for line in lines]
    extra = list(Counter(lines) - Counter(answers.table(table)))
    verdict.expect("breaks", not extra, read, f"a broken export of {table} has wrong lines, such as {extra[:3]}")
