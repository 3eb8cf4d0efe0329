#!/usr/bin/env python3
# It runs only with --all.
"""Promised: the rest carry on through a worker's loss, and only the lost share is loaded again.

After one recovery, single workers restart in turn, further apart than a refill takes. Each of those losses begins the whole recovery again, because the new
epoch has yet to save a base. So no checkpoint is ever saved, each recovery replays more of the log than the last, and the replica never gets out of it.
Uploads to the store are slowed, so that a base of this small graph takes as long as a large worker's would.

Cause: `Repairer::plan` in crates/serve/coordinator/src/repairing.rs finds no protected worker, since a recovered worker's `Checkpointer` in
crates/engine/worker/src/checkpoint/checkpointer.rs begins with no chain, though the checkpoint that it has loaded is still in the store.

The right result: such losses are refilled, as all of them are with --control, which leaves out the one recovery.
"""

from limits_kit import *

SUBSCRIBERS, LOSSES, LOSS_PAUSE_S = 300_000, 6, 12


def scene():
    store = Store()
    cluster = Cluster(3, engine='programs = ["fraud"]', worker="threads = 1", store=store).start()
    fill(SUBSCRIBERS)
    stream = Stream(repeated_calls(SUBSCRIBERS), 5000, batch=500)
    time.sleep(5)
    store.put_s.value = 1.5
    if not IS_CONTROL:
        cluster.restart(*cluster.names)
    need(shows(insist(["own,0,flag,1,,,\n"]), 60), "the recovery did not end")
    epoch, saved = status()["epoch"], metric("checkpoint_cutoff")
    for number in range(LOSSES):
        time.sleep(LOSS_PAUSE_S)
        cluster.restart(f"r0w{1 + number % 2}")
    need(shows(stream.stop(), 90), "the cluster did not catch up")
    now = status()
    recoveries = now["epoch"] - epoch
    words = f"of {LOSSES} losses {LOSS_PAUSE_S} s apart, {recoveries} took a whole recovery and {now['repairs']['completed']} were refilled"
    return recoveries > 1, words + (
        f", and the checkpoint has moved by {metric('checkpoint_cutoff') - saved:.0f} records: {now['epoch_reason']}"
        if recoveries
        else ""
    )


run(scene)
