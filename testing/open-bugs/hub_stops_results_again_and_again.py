#!/usr/bin/env python3
# It runs only with --all.
# Its outcome depends on timing.
"""Promised: no graph that calls can make stops the score, and inserts get 429 before memory runs out.

Ever more people ring one number, as in a televote, for as long as the cluster takes their calls. The settings are the defaults but for `memory_limit`, and no
node is harmed. The graph fits, at 65 to 90% of the limit. But saving a base takes the hub's owner past 115%, so it gives up its epoch. The next epoch begins while
that memory is still held, fails at once, and the worker rests for a minute. It then recovers, begins its first base, and all of this happens again.

Cause: `BaseEncoder::add_lists` in crates/engine/lanes/src/checkpoint/encoder.rs, and the excerpt that it reads, copy a hub's whole list several times in one step.
`committed_bytes` in crates/state/protocol/src/memory.rs admits calls without room for that, and `Worker::take_part` in crates/engine/worker/src/lib.rs adds the rest.

The right result: the calls are refused sooner, or are all served. Either way an update never waits 40 s to show, and workers run out of memory once at most.
How many calls are taken before the first 429 varies, and a smaller hub fits by luck. So the scene is played up to three times. With --control, played once, the people ring many numbers.
"""

from limits_kit import *

LIMIT_MIB, LIMIT_S, STALL_S = 384, 200, 40


def attempt():
    cluster = Cluster(3, engine='window = "7d"', worker=f'memory_limit = "{LIMIT_MIB}MiB"').start()
    calls = Stream(
        lambda _, index: f"insert,{NUMBERS + index},{index // 1500 if IS_CONTROL else 7},1,", 100_000, batch=5000
    )
    # Expiries are taken however full memory is, so there is always something new to show.
    expiries = Stream(lambda draw, _: f"expire,{10_000 + draw(1000)},{20_000 + draw(1000)},,", 200, batch=4)
    began, cutoff, moved_at, stalls = time.monotonic(), 0, time.monotonic(), [0]
    while (now := time.monotonic()) < began + LIMIT_S or now > moved_at + 10 and now < began + LIMIT_S + 90:
        if (latest := status().get("cutoff", 0)) > cutoff:
            cutoff, moved_at = latest, now
            if stalls[-1] > STALL_S:
                say(f"results stood still for {stalls[-1]:.0f} s")
                stalls.append(0)
        stalls[-1] = max(stalls[-1], now - moved_at)
        if sum(stall > STALL_S for stall in stalls) == 2:
            break
        time.sleep(0.5)
    endings, long = (
        cluster.lines("giving up the epoch: it is out of memory"),
        [stall for stall in stalls if stall > STALL_S],
    )
    words = f"after {calls.taken.value:,} acknowledged calls, workers ran out of memory {len(endings)} times"
    if long:
        need(endings, "results stood still for another reason")
        return (
            True,
            f"{words}, results stood still for {' and then '.join(f'{stall:.0f} s' for stall in long)}, and the newest checkpoint is {metric('checkpoint_age_seconds'):.0f} s old",
        )
    if len(endings) > 1:
        return True, words
    need(calls.refused_429.value, "memory did not fill")
    calls.stop(), expiries.stop(), cluster.close()
    return False, f"{words}, and results never stood still for over {max(stalls):.0f} s"


def scene():
    for _ in range(1 if IS_CONTROL else 3):
        is_shown, words = attempt()
        if is_shown:
            break
        say(words)
    return is_shown, words


run(scene)
