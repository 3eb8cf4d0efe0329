#!/usr/bin/env python3
# It runs only with --all.
"""Promised: with a `memory_limit` of 128 MiB or more, a worker stays within 1.25 times that. The manual has a huge hub end an epoch at 115%, but never pass 125%.

Ever more people ring one number, until inserts are refused. The settings are the defaults but for the limit, and no node is harmed.

Cause: `BaseEncoder::add_lists` in crates/engine/lanes/src/checkpoint/encoder.rs, and the excerpt that it reads, copy a hub's whole list several times in one step.
That runs in the background, where no `MemoryGuard` looks.

The right result: no worker's peak passes 1.25 times the limit. With --control the same people ring many numbers.
"""

from limits_kit import *

LIMIT_MIB, TRIES = 256, 4


def scene():
    peaks = []
    for _ in range(TRIES):
        cluster = Cluster(3, worker=f'memory_limit = "{LIMIT_MIB}MiB"').start()
        stream = Stream(
            lambda _, index: f"insert,{NUMBERS + index},{index // 1500 if IS_CONTROL else 7},1,",
            200_000,
            batch=5000,
            senders=2,
        )
        until(lambda: time.monotonic() - stream.taken_at.value > 10, 60)
        need(
            stream.refused_429.value and shows(stream.stop(), 30), "the memory did not fill, or the calls did not show"
        )
        peaks.append(max(map(cluster.memory, cluster.names)) / (LIMIT_MIB * MIB))
        words = f"after {stream.taken.value:,} calls a worker had peaked at {peaks[-1]:.2f} times its limit of {LIMIT_MIB} MiB, and given up {len(cluster.lines('giving up the epoch'))} epochs"
        if peaks[-1] > 1.25:
            return True, words
        say(words)
        cluster.close()
    return False, f"in {TRIES} tries no worker passed {max(peaks):.2f} times its limit"


run(scene)
