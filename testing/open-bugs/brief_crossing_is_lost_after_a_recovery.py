#!/usr/bin/env python3
"""With two replicas, a feed of alerts tells neither of a brief crossing nor of a gap, if the only replica that showed it has just recovered.

One replica is paused, and later takes a flag and its removal in one superstep. The other recovers between the two, so its history
begins at a cutoff that the first never has. The coordinator is frozen meanwhile, so that it calls no meeting. With --control nothing is restarted.
"""
import itertools
from by_hand import *

ATTEMPTS = 10

with ByHand(workers=1, replicas=2, engine='programs = ["fraud"]') as cluster:
    cluster.settings.write_text(cluster.settings.read_text() + 'failure_timeout = "60s"\n')
    cluster.coordinator(0), cluster.gateway(0), cluster.worker("0", "--replica", 0), cluster.worker("1", "--replica", 1)
    seqs = itertools.count()

    def write(op, number):
        return cluster.must_write([f"analyst,{next(seqs)},{op},{number},,,\n"])

    def read(number, position):
        return until(lambda: (it := cluster.call(f"/v1/subscribers/{number}?min_cutoff={position}"))[0] in (200, 404) and it[1], 120)

    def joinings(name):
        return cluster.output(name).count("joining an epoch")

    def has_caught_up(replica, cutoff):
        status = cluster.status()
        return status and status["replicas"][replica]["in_step"] and status["replicas"][replica]["cutoff"] >= cutoff

    def events_until_told(after, number):
        events = []
        for line in cluster.ask(f"/v1/alerts?threshold=1000&after={after}", timeout=120).getresponse():
            events += [json.loads(line[5:])] if line.startswith(b"data:") else []
            if events and (events[-1]["type"] == "gap" or any(alert["id"] == number for alert in events[-1].get("alerts", []))):
                return events

    # A meeting that is called before the coordinator is frozen gives the replicas a cutoff in common, so it may take a second attempt.
    outcomes = []
    for brief in range(100, 100 + 3 * ATTEMPTS, 3):
        cluster.await_running(replicas=2, limit_s=180)
        # The meeting that follows this write leaves nothing to compare, until a replica has completed another superstep.
        met = write("flag", brief + 1) + 1
        assert until(lambda: has_caught_up(0, met) and has_caught_up(1, met), 180), cluster.health()
        place = read(brief + 1, met)["superstep"]
        replica, other = place % 10, str(1 - place % 10)
        cluster.processes[str(replica)].send_signal(signal.SIGSTOP)
        IS_CONTROL or cluster.end(other)
        flagged = write("flag", brief)
        if not IS_CONTROL:
            before = joinings(other)
            cluster.worker(other, "--replica", other)
            assert until(lambda: joinings(other) > before, 180, 0.001), cluster.health()
        cluster.processes["coordinator-0"].send_signal(signal.SIGSTOP)
        shown = read(brief, flagged)
        assert shown["score"] == 1000, shown
        write("unflag", brief)
        last = read(brief + 2, write("flag", brief + 2))
        for name in ("coordinator-0", str(replica)):
            cluster.processes[name].send_signal(signal.SIGCONT)
        assert until(lambda: has_caught_up(replica, last["cutoff"]), 180), cluster.health()

        events = events_until_told(place, brief + 2)
        if events and events[-1]["type"] != "gap":
            if not any(alert["id"] == brief for event in events for alert in event.get("alerts", [])):
                verdict(True, f"superstep {shown['superstep']} showed a score of 1000, and a feed went from {place} to {events[-1]['superstep']} with no word of it")
            outcomes.append(brief)
    assert outcomes, "every feed had a gap"
    verdict(False, f"all {len(outcomes)} brief crossings were told")
