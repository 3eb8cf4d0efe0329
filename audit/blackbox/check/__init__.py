"""Holds a record against the promises. Checks are named as in promises.md."""

from . import alerts, protocol, replay, summary
from .verdict import Verdict


def judge(history, processes=1):
    verdict = Verdict()
    for check in protocol.CHECKS:
        check(history, verdict)
    alarming = replay.judge_contents(history, verdict, processes)
    alerts.judge_feed(history, alarming, verdict)
    summary.describe(history, verdict)
    return verdict
