#!/usr/bin/env python3
# It runs only with --all.
"""Promised: writes get 429 when the supersteps need over 30 s for the updates that wait. What comes during a stall is excused only if they then gain on it.

A stream comes at over twice the pace at which the workers can apply it. The settings are the defaults, and no node is harmed. The workers share one core with busy
processes, so that this happens at a modest rate. Each superstep is then a long full run, the backlog grows to minutes of work, and no write is refused.

Cause: `Backlog::note_cutoff` in crates/serve/frontend/src/write/backlog.rs takes each of those supersteps for a stall, since it is over four times as long as the quickest of
the last three. It then forgets their pace and excuses all that waits, and `Admission::admit` in crates/serve/gateway/src/writes/admission.rs refuses no stream without a pace.

The right result: 429 comes before the backlog is at two and a half times the stated 30 s. With --control the workers can keep up with the stream, so no write may get 429.
"""

from limits_kit import *

SUBSCRIBERS, BATCH, RATE, BUSY_PROCESSES, WORK_S, LIMIT_S = 100_000, 10_000, 150_000, 8, 75, 220


def scene():
    cluster, core = Cluster(3, engine='window = "7d"', worker="threads = 1").start(), {max(os.sched_getaffinity(0))}
    fill(SUBSCRIBERS)
    for name in cluster.names:
        for thread in os.listdir(f"/proc/{cluster.processes[name].pid}/task"):
            os.sched_setaffinity(int(thread), core)

    def keep_busy():
        end_with_parent()
        os.sched_setaffinity(0, core)
        while True:
            pass

    def with_fields(draw, _):
        index = draw(8 * SUBSCRIBERS)
        return f"{first_calls(draw, index)},{draw(600)},voice,,{10**6 + index // 8},{1 + draw(5)}"

    [FORK.Process(target=keep_busy, daemon=True).start() for _ in range(BUSY_PROCESSES)]
    first = cutoff = status()["cutoff"]
    stream = Stream(
        with_fields,
        5000 if IS_CONTROL else RATE,
        batch=BATCH,
        header=HEADER[:-1] + ",duration,kind,answered,imei,cell\n",
    )
    began, most_s = time.monotonic(), 0
    while time.monotonic() < began + (60 if IS_CONTROL else LIMIT_S):
        time.sleep(0.5)
        if stream.refused_429.value:
            return (
                IS_CONTROL,
                f"writes got 429 after {time.monotonic() - began:.0f} s, with at most {most_s:.0f} s of work waiting after any superstep",
            )
        if (now := status()).get("cutoff", 0) <= cutoff:
            continue
        cutoff = now["cutoff"]
        pace, waiting = (cutoff - first) * BATCH / (time.monotonic() - began), (stream.position.value - cutoff) * BATCH
        most_s = max(most_s, waiting / pace)
        if waiting / pace > 10:
            say(
                f"a superstep has ended: {pace:,.0f} updates a second so far, and {waiting:,} wait, which is {waiting / pace:.0f} s of work"
            )
        if waiting / pace > WORK_S and cutoff - first > 200:
            taken = stream.taken.value
            time.sleep(10)
            if not stream.refused_429.value and stream.taken.value > taken:
                return True, (
                    f"after {time.monotonic() - began:.0f} s of overload no write has got 429, though {waiting:,} updates wait, which at {pace:,.0f} a second are "
                    f"{waiting / pace:.0f} s of work, and results are {status()['behind_ms'] / 1000:.0f} s behind"
                )
    need(IS_CONTROL, f"the stream did not outrun the workers: at most {most_s:.0f} s of work waited")
    return False, f"at most {most_s:.0f} s of work waited"


run(scene)
