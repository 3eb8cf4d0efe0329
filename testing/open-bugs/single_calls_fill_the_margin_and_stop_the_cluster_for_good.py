#!/usr/bin/env python3
# It runs only with --all.
"""Writes of one call each use up the margin of the coordinators' disks, after which the log can never be trimmed.

Promised: with most voters full, updates get 503 and supersteps go on, and once the fault has ended writes resume with no operator.
Cause: `admit_while_there_is_room` (crates/state/quorum/src/config.rs) and `Room::takes` (status.rs) let any record of up to
SMALL_RECORD_BYTES = 64 into the margin, as one that "carries no updates to speak of". A batch of one call has about 47.
So a sender of single calls is acknowledged until every voter is `Room::Full`. Then no control record can be logged either,
and `trim_updates` (crates/serve/coordinator/src/garbage_collector.rs) needs a logged checkpoint. The store's return changes nothing.
Right result: within 90 s of the store's return, a batch is acknowledged and can be read.
The scene: the store is down until the disks are down to their margin, and for as long after that as single calls are taken.
The control sends those calls three at a time, which are refused at the margin.
"""

from log_kit import Bucket, Cluster, Sender, main, need, say, threading, time, until


def scene(binary, folder, is_control):
    bucket = Bucket()
    cluster = Cluster(
        binary, folder, ["--programs=degrees", "--trim-after=1s"], gateways=1, disk="8m", store=bucket.url
    ).start()
    gateway, bulk = cluster.gateways[0], Sender("bulk", 4000, 200)
    free = lambda: sorted(node.free_bytes() >> 10 for node in cluster.coordinators)[2]
    for _ in range(4):
        need(until(lambda: bulk.send(gateway), 20), f"a write was refused: {bulk.last}")
        time.sleep(1)
    bucket.is_down = True
    need(until(lambda: not bulk.send(gateway) and free() < 1200, 40, 0), "the disks did not fill")
    say(f"with {free()} KiB free a batch gets {bulk.last}")

    senders, deadline = (
        [Sender(f"sw{index}", 3 if is_control else 1, 200) for index in range(4)],
        time.monotonic() + 140,
    )

    def send(sender):
        taken_at = time.monotonic()
        while time.monotonic() < min(taken_at + 6, deadline):
            if sender.send(gateway):
                taken_at = time.monotonic()
            else:
                time.sleep(0.05)

    threads = [threading.Thread(target=send, args=(sender,)) for sender in senders]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    need(time.monotonic() < deadline, "single calls were still being taken when the time was up")
    calls, left = sum(sender.seq for sender in senders), free()
    bucket.is_down, began = False, time.monotonic()
    shown = lambda: gateway.get(f"/v1/subscribers/1?min_cutoff={bulk.position}&wait_ms=5000").status in (200, 404)
    story = f"{calls} more calls were taken at the margin, which left {left} KiB"
    if until(lambda: bulk.send(gateway) and shown(), 90, 1):
        return False, f"{story}; writes resumed {time.monotonic() - began:.0f} s after the store was back"
    return True, f"{story}; 90 s after the store was back {free()} KiB are free, and a write gets `{bulk.last}`"


main(scene)
