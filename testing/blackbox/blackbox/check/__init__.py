"""Holds a record against the promises. Checks are named as in journal/runs/black-box-checks.md."""

from . import access, alerts, audit_log, durability, ids, moments, protocol, replay, summary
from .verdict import Verdict


def judge(history, processes=1):
    verdict = Verdict()
    durable = durability.downloads, durability.replicas
    for check in *protocol.CHECKS, *ids.CHECKS, *access.CHECKS, *durable, audit_log.judge:
        check(history, verdict)
    alarming = replay.judge_contents(history, verdict, processes)
    alerts.judge_feed(history, alarming, verdict)
    summary.describe(history, verdict)
    moments.describe(history, verdict)
    return verdict
