#!/usr/bin/env python3
"""With two replicas, a feed of alerts tells neither of a brief crossing nor of a gap, if the only replica that showed it fails before the feed has read it.

One replica is paused meanwhile, and takes the flag and its removal in one superstep. Then the other, which showed the flag, is frozen,
and the feed is opened at a place in the first. With --control it is not frozen.
"""
import itertools
from by_hand import *

ATTEMPTS = 10

with ByHand(workers=1, replicas=2, engine='programs = ["fraud"]') as cluster:
    cluster.settings.write_text(cluster.settings.read_text() + 'failure_timeout = "60s"\n')
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("0", "--replica", 0), cluster.worker("1", "--replica", 1)
    seqs = itertools.count()

    def mark(op, number):
        """The first answer about a number that has this mark."""
        position = cluster.must_write([f"analyst,{next(seqs)},{op},{number},,,\n"])
        return until(lambda: (it := cluster.call(f"/v1/subscribers/{number}?min_cutoff={position}"))[0] in (200, 404) and it[1], 120)

    def has_caught_up(replica, cutoff):
        status = cluster.status()
        return status and status["replicas"][replica]["in_step"] and status["replicas"][replica]["cutoff"] >= cutoff

    def events_until_told(after, number):
        events = []
        for line in cluster.ask(f"/v1/alerts?threshold=1000&after={after}", timeout=120).getresponse():
            events += [json.loads(line[5:])] if line.startswith(b"data:") else []
            if events and (events[-1]["type"] == "gap" or any(alert["id"] == number for alert in events[-1].get("alerts", []))):
                return events

    # A meeting between the two marks makes both replicas end a superstep there, so it may take a second attempt.
    outcomes = []
    for brief in range(100, 100 + 3 * ATTEMPTS, 3):
        cluster.await_running(replicas=2, limit_s=180)
        place = mark("flag", brief + 1)["superstep"]
        replica = place % 10
        cluster.processes[str(replica)].send_signal(signal.SIGSTOP)
        shown = mark("flag", brief)
        assert shown["score"] == 1000, shown
        mark("unflag", brief)
        last = mark("flag", brief + 2)
        cluster.processes[str(replica)].send_signal(signal.SIGCONT)
        assert until(lambda: has_caught_up(replica, last["cutoff"]), 180), cluster.health()

        IS_CONTROL or cluster.processes[str(1 - replica)].send_signal(signal.SIGSTOP)
        events = events_until_told(place, brief + 2)
        cluster.processes[str(1 - replica)].send_signal(signal.SIGCONT)
        if events and events[-1]["type"] != "gap":
            if not any(alert["id"] == brief for event in events for alert in event.get("alerts", [])):
                verdict(True, f"superstep {shown['superstep']} showed a score of 1000, and a feed went from {place} to {events[-1]['superstep']} with no word of it")
            outcomes.append(brief)
    assert outcomes, "every feed had a gap"
    verdict(False, f"all {len(outcomes)} brief crossings were told")
