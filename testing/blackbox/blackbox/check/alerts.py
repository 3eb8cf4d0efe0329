"""Each crossing of the threshold is told exactly once, in order, or covered by a gap.

Take any two supersteps whose cutoffs are known, with no gap between them. The subscribers that the feed named between
them must be just those who are above the threshold in one and not in the other. Sets are compared by their digests.
"""

from ..model.scoring import mix
from .protocol import stamps

QUIET = ("progress", "delayed")


def judge_feed(history, alarming, verdict):
    feed = history.events["alert"]
    if not feed:
        return
    _order(feed, history.settings["threshold"], verdict)
    told = {alert["event"]["superstep"]: alert["event"] for alert in feed if alert["event"]["type"] not in QUIET}
    known = {superstep: (cutoff, event) for superstep, cutoff, event in stamps(history)}
    gaps = [(event["after"], event["superstep"]) for event in told.values() if event["type"] == "gap"]
    first, last = feed[0]["event"]["superstep"], feed[-1]["event"]["superstep"]

    believed = None
    for superstep in sorted(step for step in known.keys() | told.keys() if first <= step <= last):
        if any(after < superstep <= end for after, end in gaps):
            believed = None
        elif believed and superstep in told:
            for alert in told[superstep]["alerts"]:
                believed = {digest ^ mix(alert["id"]) for digest in believed}
        cutoff, event = known.get(superstep, (None, None))
        if cutoff in alarming:
            if believed:
                believed &= alarming[cutoff]
                verdict.expect("alerts", believed, event, f"a crossing was missed or made up by superstep {superstep}")
            believed = believed or set(alarming[cutoff])


def _order(feed, threshold, verdict):
    reached = feed[0]["event"]["superstep"]
    for alert in feed:
        event = alert["event"]
        onwards = event["superstep"] >= reached if event["type"] in QUIET else event["superstep"] > reached
        in_order = onwards and event.get("after", reached) >= reached
        verdict.expect("alerts", in_order, alert, f"{event['type']} of {event['superstep']} came after {reached}")
        reached = event["superstep"]
        for one in event.get("alerts", ()):
            crossed = (one["score"] >= threshold) != (one["previous_score"] >= threshold)
            verdict.expect("alerts", crossed, alert, f"{one} is no crossing")
