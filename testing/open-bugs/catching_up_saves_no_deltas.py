#!/usr/bin/env python3
# It runs only with --all.
"""Promised: a worker saves a delta every `checkpoint_interval`, and a loss is refilled in the same epoch except in the listed cases.

The stream is a little faster than the workers, as after any long refill. Once a worker has been refilled, no delta is saved while the backlog lasts,
for up to 240 supersteps. The tails outgrow their bound though the store is well, so a second loss, a quarter of a minute later, reloads every worker.
A surge that begins with a full run does the same with no first loss.

Cause: `Scheduler::resume` in crates/engine/worker/src/leader/scheduler.rs sets `CatchUp::BEGUN`, and `Scheduler::plan` then calls for no barrier.

The right result: checkpoints go on, and the second loss is refilled too. With --control there are the same losses, but the workers keep up with the stream.
"""

from limits_kit import *

SUBSCRIBERS, CALLERS, BACKLOG_BATCHES, CATCHING_UP_S = 400_000, 20_000, 120, 40


def scene():
    cluster = Cluster(4, engine='window = "7d"', worker='threads = 1\nmemory_limit = "256MiB"').start()
    fill(SUBSCRIBERS)

    # The workers share one core, so that the stream can outrun them on any machine.
    def confine():
        for name in cluster.names:
            for thread in os.listdir(f"/proc/{cluster.processes[name].pid}/task"):
                os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})

    def with_fields(draw, _):
        index = draw(8 * CALLERS)
        return f"{first_calls(draw, index)},{draw(600)},voice,,{10**6 + index // 8},{1 + draw(5)}"

    def keep_backlog(limit_s, is_enough=lambda _: False):
        ages, deadline = [0], time.monotonic() + limit_s
        while time.monotonic() < deadline and not is_enough(now := status()):
            stream.is_held.value = stream.position.value - now.get("cutoff", 0) > BACKLOG_BATCHES
            ages.append(metric("checkpoint_age_seconds") or 0)
            time.sleep(0.2)
        say(
            f"cutoff {now['cutoff']} of {stream.position.value}, {now['behind_ms']} ms behind, checkpoints up to {max(ages):.0f} s old, {now['repairs']}"
        )
        return max(ages)

    confine()
    stream = Stream(with_fields, 10_000, batch=2500, header=HEADER[:-1] + ",duration,kind,answered,imei,cell\n")
    epoch = status()["epoch"]
    keep_backlog(3)
    cluster.restart("r0w1")
    time.sleep(0.1)
    confine()
    if not IS_CONTROL:
        stream.rate.value = 1e9
    age_s = keep_backlog(
        CATCHING_UP_S, lambda now: not IS_CONTROL and now.get("repairs", {}).get("protected_workers") == 0
    )
    before = status()
    need(before["epoch"] == epoch and before["repairs"]["completed"] == 1, "the first loss was not refilled")
    need(IS_CONTROL or stream.position.value - before["cutoff"] > 5, "there was no backlog")
    cluster.restart("r0w3")
    need(shows(stream.stop(), 150), "the cluster did not catch up")
    after = status()
    words = f"checkpoints were up to {age_s:.0f} s old, {before['repairs']['protected_workers']} of 4 workers were protected, and the next loss "
    if after["epoch"] > epoch:
        return True, words + f"took a recovery: {after['epoch_reason']}"
    return False, words + "was refilled"


run(scene)
