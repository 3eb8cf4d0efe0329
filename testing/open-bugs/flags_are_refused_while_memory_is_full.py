#!/usr/bin/env python3
# It runs only with --all.
"""Promised: when memory is full only inserts get 429, while reads, expiries and flags go on.

Ever more people ring one number, until inserts are refused. The settings are the defaults but for `memory_limit`, and no node is harmed. From then on an analyst's one
flag gets 429 too, for as long as memory stays full, though the cluster has no marks at all and its workers hold well under their limit.

Cause: `Demand::room_in` in crates/state/protocol/src/memory.rs leaves marks room only up to 90% of the limit. Inserts are admitted by an estimate, so what counts
against the limit comes to rest above that. The manual's table has no such line.

The right result: the flag is taken. With --control the calls stop before memory is full.
"""

from limits_kit import *

LIMIT_MIB, TRIES, REFUSED_S = 256, 4, 30


def scene():
    for _ in range(TRIES):
        cluster = Cluster(3, engine='window = "7d"', worker=f'memory_limit = "{LIMIT_MIB}MiB"').start()
        stream = Stream(
            lambda _, index: f"insert,{NUMBERS + index},7,1,",
            200_000,
            batch=5000,
            senders=2,
            rows_max=500_000 if IS_CONTROL else None,
        )
        until(lambda: time.monotonic() - stream.taken_at.value > 6, 30)
        need(IS_CONTROL or stream.refused_429.value, "memory did not fill")
        shows(stream.stop(), 10)
        time.sleep(5)
        answers = []
        if not until(lambda: answers.append(write(["desk,0,flag,5,,,\n"])) or answers[-1][0] != 429, REFUSED_S, 1):
            held = max(cluster.memory(name, "VmRSS") for name in cluster.names) * 100 // (LIMIT_MIB * MIB)
            return (
                True,
                f"the cluster's first flag got 429 for {REFUSED_S} s, with the fullest worker at {held}% of its limit: {answers[-1][1]['detail']}",
            )
        need(answers[-1][0] == 200, f"the flag got {answers[-1]}")
        say(f"after {stream.taken.value:,} calls the flag was taken at attempt {len(answers)}")
        cluster.close()
    return False, f"in each of {TRIES} tries the flag was taken"


run(scene)
