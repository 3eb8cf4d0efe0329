"""The log never changes, and takes nothing without three coordinators."""

from bisect import bisect_right

from ..history import broke_off


def downloads(history, verdict):
    """The stretches that were copied amid the faults, end to end, are the log that every gateway gives afterwards."""
    arrived = [download for download in history.events["download"] if download["status"] == 200]
    given = sorted({write["body"]["position"] for write in history.placed})
    for gateway in history.settings["gateways"]:
        wholes = [download for download in arrived if download["whole"] and download["gateway"] == gateway]
        verdict.expect("log", wholes, history.settings, f"{gateway} never gave the whole log")
        for whole in wholes:
            log, offset, offsets = history.content(whole), 0, {0: 0}
            for stretch in (download for download in arrived if not (download["whole"] or download.get("again"))):
                content, after, upto = history.content(stretch), stretch["after"], stretch["upto"]
                verdict.expect("log", log.startswith(content, offset), stretch, f"{gateway} differs after {after}")
                offset = offsets[upto] = offset + len(content)
                acknowledged = bisect_right(given, upto) - bisect_right(given, after)
                verdict.expect("log", _frames(content) >= acknowledged, stretch, f"records are missing after {after}")
            verdict.expect("log", offset == len(log), whole, f"it has {len(log)} bytes, and its stretches {offset}")
            _others(history, log, offsets, verdict)


def _others(history, log, offsets, verdict):
    """A range that was read again is all of that range. One that broke off is its beginning."""
    for download in history.events["download"]:
        if "file" in download and (download.get("again") or broke_off(download)):
            content, after, upto = history.content(download), download["after"], download["upto"]
            expected = log[offsets[after] : offsets.get(upto)]
            if broke_off(download):
                verdict.expect("breaks", expected.startswith(content), download, f"it differs after {after}")
            else:
                verdict.expect("log", content == expected, download, f"it is not the log from {after} to {upto}")


def _frames(content):
    """How many records and chunks there are, or -1 if the last is cut short."""
    offset = frames = 0
    while offset < len(content):
        offset += 4 + int.from_bytes(content[offset : offset + 4], "little")
        frames += 1
    return frames if offset == len(content) else -1


def replicas(history, verdict):
    """Nothing is both sent and acknowledged while three of the five coordinators are frozen."""
    frozen = [
        fault for fault in history.faults if fault["role"] == "coordinator" and fault["fault"].startswith("freeze")
    ]
    for write in history.events["write"]:
        start, end = history.unix(write["start"]), history.unix(write["end"])
        if len({fault["machine"] for fault in frozen if fault["start"] < start and end < fault["end"]}) >= 3:
            verdict.expect("replicas", write["status"] != 200, write, "acknowledged while two coordinators were left")
