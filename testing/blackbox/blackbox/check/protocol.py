"""The promises that can be judged without knowing the graph: those about order, tags and status codes."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate
from math import isclose

from ..history import is_answer

TRY_AGAIN = None, 429, 503
BAD_INPUT = 400, 413, 415, 422


class Highest:
    """The highest value that any client had been told before a given moment."""

    def __init__(self, told):
        told = sorted(told)
        self._moments = [moment for moment, _ in told]
        self._highest = list(accumulate((value for _, value in told), max, initial=0))

    def before(self, moment):
        return self._highest[bisect_left(self._moments, moment)]


def log_reached(history):
    positions = [(write["end"], write["body"]["position"]) for write in history.acknowledged]
    return Highest(positions + [(read["end"], read["cutoff"]) for read in history.answered])


def stamps(history):
    """Every claim that a superstep has a cutoff, as (superstep, cutoff, event)."""
    claims = [(read["superstep"], read["cutoff"], read) for read in history.answered + history.broken_exports]
    told = [alert for alert in history.events["alert"] if alert["event"]["type"] == "alerts"]
    claims += [(alert["event"]["superstep"], alert["event"]["cutoff"], alert) for alert in told]
    return sorted(claims, key=lambda claim: claim[:2])


def positions(history, verdict):
    reached, holders = log_reached(history), {}
    for write in history.placed:
        position, floor = write["body"]["position"], reached.before(write["start"])
        verdict.expect("positions", position > floor, write, f"got {position} when the log had reached {floor}")
        holder = holders.setdefault(position, write["batch"])
        verdict.expect("positions", holder == write["batch"], write, f"batch {holder} was given {position} too")


def refusals(history, verdict):
    bad_rows = {batch["name"]: batch["bad_row"] for batch in history.events["batch"]}
    for write in history.events["write"]:
        status, body, bad_row = write["status"], write["body"] or {}, bad_rows[write["batch"]]
        if status not in TRY_AGAIN:
            proper = status in BAD_INPUT and body.get("row") == bad_row if bad_row else status == 200
            verdict.expect("refusals", proper, write, f"{status} {body} for a batch whose bad row is {bad_row}")
        if "said" in write:
            is_taken_for_a_repeat = status is None and "Give --same-calls" in write["said"]
            verdict.expect("refusals", not is_taken_for_a_repeat, write, "new calls were refused as repeats")
    for read in history.events["read"]:
        if read["status"] not in TRY_AGAIN:
            lapsed = "pin" in read["query"] and read["status"] in (404, 410)
            too_wide = read["what"] == "explanation" and read["status"] == 422
            verdict.expect("refusals", is_answer(read) or lapsed or too_wide, read, f"{read['status']} {read['body']}")
    for event in history.events["follow"] + history.events["download"]:
        verdict.expect("refusals", event["status"] in (200, *TRY_AGAIN), event, f"{event['status']} for no reason")
    for event in history.events["write"] + history.events["read"] + history.events["download"]:
        if event["status"] not in (None, 200):
            explained = event["media"] == "application/problem+json" and event["body"].get("detail")
            verdict.expect("refusals", explained, event, f"{event['status']} is not explained")


def tags(history, verdict):
    for read in filter(is_answer, history.events["read"]):
        headers = read["superstep"], read["cutoff"]
        body = (read["body"].get("superstep"), read["body"].get("cutoff")) if read["body"] else headers
        verdict.expect("tags", None not in headers and headers == body, read, f"headers {headers}, body {body}")
    last = -1, 0
    for superstep, cutoff, event in stamps(history):
        agrees = cutoff == last[1] if superstep == last[0] else cutoff >= last[1]
        verdict.expect("tags", agrees, event, f"(superstep, cutoff) was both {last} and {superstep, cutoff}")
        last = superstep, cutoff


def floors(history, verdict):
    for read in history.answered:
        for tag in "superstep", "cutoff":
            if (floor := read["query"].get(f"min_{tag}")) is not None:
                verdict.expect("floors", read[tag] >= floor, read, f"asked for {tag} {floor}, and got {read[tag]}")


def forwards(history, verdict):
    by_gateway = defaultdict(list)
    for read in history.answered:
        by_gateway[read["gateway"]].append(read)
    for gateway, reads in by_gateway.items():
        shown = Highest((read["end"], read["superstep"]) for read in reads)
        for read in reads:
            if "pin" not in read["query"]:
                floor, got = shown.before(read["start"]), read["superstep"]
                verdict.expect("forwards", got >= floor, read, f"{gateway} gave {read['what']} {got} after {floor}")


def pins(history, verdict):
    pinned = {read["body"].get("pin"): read["superstep"] for read in history.answered if read["what"] == "pin"}
    for read in history.answered:
        if pin := read["query"].get("pin"):
            verdict.expect("pins", read["superstep"] == pinned[pin], read, f"not from superstep {pinned[pin]}")


def shares(history, verdict):
    """The workers' own figures add up to the whole graph, and to the cut and imbalance that are reported."""
    for read in history.answered:
        if read["what"] == "status" and (status := read["body"]).get("workers"):
            workers, parts = status["workers"], ("vertices", "edges", "load", "cut_edges")
            vertices, edges, load, cut = (sum(worker[part] for worker in workers) for part in parts)
            whole = (vertices, edges, load) == (status["vertices"], status["edges"], vertices + 2 * edges)
            verdict.expect("owners", whole, read, f"workers hold {vertices} vertices, {edges} edges and {load} load")
            if edges:
                imbalance = max(worker["load"] for worker in workers) * len(workers) / load
                agrees = isclose(status["cut"], cut / edges) and isclose(status["imbalance"], imbalance)
                verdict.expect("status", agrees, read, f"the cut is {cut / edges}, and the imbalance {imbalance}")


def checksums(history, verdict):
    """One cutoff has one checksum, wherever its edges have moved."""
    first = {}
    for read in history.answered:
        if read["what"] == "status":
            checksum = read["body"]["checksum"]
            before = first.setdefault(read["cutoff"], checksum)
            verdict.expect("status", checksum == before, read, f"cutoff {read['cutoff']} had the checksum {before}")


def clocks(history, verdict):
    """No one node's clock moves the present. A clock counts as wrong from three seconds off."""
    for read in history.answered:
        if read["what"] == "status" and (present := read["body"].get("present")) is not None:
            start, end = history.unix(read["start"]), history.unix(read["end"])
            verdict.expect("clocks", start - 3 <= present <= end + 3, read, f"the present was {present} at {end}")


def progress(history, verdict):
    """Once the faults are over, every good batch is taken, and gateways, checkpoints and alerts reach all of them."""
    verdict.expect("progress", history.events["end"], history.settings, "the record is unfinished")
    taken = {write["batch"] for write in history.acknowledged}
    for batch in history.events["batch"]:
        verdict.expect("progress", batch["bad_row"] or batch["name"] in taken, batch, "never acknowledged")
    last = max((write["body"]["position"] for write in history.acknowledged), default=0)
    exports = [read for read in history.answered if read["what"] == "export" and read["cutoff"] >= last]
    for gateway in history.settings["gateways"]:
        tables = {read["about"]["table"] for read in exports if read["gateway"] == gateway}
        verdict.expect("progress", len(tables) == 4, history.settings, f"{gateway} exported only {tables} at the end")
    saved = any(seen["cutoff"] >= last and not seen["failing"] for seen in history.events["checkpoint"])
    verdict.expect("progress", saved, history.settings, f"no checkpoint came to hold position {last}")
    final = min((read["superstep"] for read in exports), default=0)
    told = any(alert["event"]["superstep"] >= final for alert in history.events["alert"])
    verdict.expect("progress", told, history.settings, f"the alert feed never reached superstep {final}")


CHECKS = positions, refusals, tags, floors, forwards, pins, shares, checksums, clocks, progress
