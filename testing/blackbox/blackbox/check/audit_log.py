"""A gateway's audit log has a line of JSON for every flag, clear, unflag and export that it let through."""

import json
from collections import Counter
from contextlib import suppress

PARTICULARS = {
    "flag": ("subscriber", "source", "seq"),
    "clear": ("subscriber", "source", "seq"),
    "unflag": ("subscriber", "source", "seq"),
    "export": ("table",),
    "export_log": ("cutoff",),
}


def judge(history, verdict):
    for number, gateway in enumerate(history.settings["gateways"]):
        if (lines := history.addition(f"gateway-{number}.audit")) is None:
            continue
        noted = Counter(_noted(lines))
        for event, action in _actions(history):
            if event.get("gateway") == gateway:
                verdict.expect("audit_log", noted[action] > 0, event, f"{gateway} has no line for {action}")
                noted[action] -= 1


def _noted(lines):
    for line in lines:
        with suppress(ValueError):  # a line that a full disk tore vouches for nothing
            fields = json.loads(line)
            yield fields["action"], *(fields[name] for name in PARTICULARS.get(fields["action"], ()))


def _actions(history):
    rows = {batch["name"]: batch["rows"] for batch in history.events["batch"]}
    for write in history.acknowledged:
        for source, seq, op, src, *_ in rows[write["batch"]]:
            if op in ("flag", "clear", "unflag"):
                yield write, (op, src, source, seq)
    for read in history.answered:
        if read["what"] == "export":
            yield read, ("export", read["about"]["table"])
    for download in history.events["download"]:
        if download["status"] == 200:
            yield download, ("export_log", download["upto"])
