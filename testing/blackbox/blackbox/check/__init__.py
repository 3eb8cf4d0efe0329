"""Holds a record against the promises. Checks are named as in promises.md."""

from . import alerts, audit_log, durability, moments, protocol, replay, summary
from .verdict import Verdict


def judge(history, processes=1):
    verdict = Verdict()
    for check in *protocol.CHECKS, durability.downloads, durability.replicas, audit_log.judge:
        check(history, verdict)
    alarming = replay.judge_contents(history, verdict, processes)
    alerts.judge_feed(history, alarming, verdict)
    summary.describe(history, verdict)
    moments.describe(history, verdict)
    return verdict
