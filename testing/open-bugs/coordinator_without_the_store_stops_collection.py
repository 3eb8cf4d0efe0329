#!/usr/bin/env python3
# It runs only with --all.
"""The store fails one machine, the active coordinator's. It stays active though both others reach the store, so no old checkpoint is
deleted, while the workers go on saving new ones. The store grows without bound. The control cuts off a standby instead."""

from store_kit import *

isolate()
with OnS3(workers=2, replicas=2) as cluster:
    cluster.start_nodes()

    def send():
        for batch in itertools.count():
            cluster.write(
                f"calls,{batch * 2000 + row},insert,{random.randrange(40)},{random.randrange(40)},1,\n"
                for row in range(2000)
            )
            time.sleep(0.5)

    in_background(send)
    time.sleep(15)
    names = [f"coordinator-{number}" for number in range(3)]
    names.sort(key=lambda name: cluster.lines("taking over", [name])[-1:])
    cluster.freeze([names[0 if IS_CONTROL else -1]])
    time.sleep(2)
    bases = lambda: {key for key in cluster.objects() if key.endswith(".base-0")}
    before, began = bases(), time.monotonic()
    is_collected = until(lambda: not before & bases(), 100, 1)
    assert is_collected or len(bases()) > 2 * len(before), "no new bases"
    status = cluster.look()
    verdict(
        not is_collected,
        f"in {time.monotonic() - began:.0f} s the store went from {len(before)} bases to {len(bases())}; "
        f"the health is {status['health']['state']}, and checkpoints_failing is {status['checkpoints_failing']}",
    )
