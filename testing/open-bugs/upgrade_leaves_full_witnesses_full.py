#!/usr/bin/env python3
# It runs only with --all.
"""Witnesses that a lost replica has filled under the last release stay full after the upgrade, so writes never resume.

The other replica's checkpoints are whole, but that release logged no count of their parts, so nothing is trimmed behind them.
TIDEWATER_RELEASED names that release's binary. With --control the upgrade comes just before the disks are quite full.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1, replicas=2, engine='checkpoint_interval = "100ms"\ntrim_after = "never"') as cluster:
    new, cluster.binary = cluster.binary, os.environ["TIDEWATER_RELEASED"]
    disks = [cluster.small_disk(cluster.witness(number), 100) for number in cluster.listed]
    cluster.start_all()
    assert cluster.stream(5, 10) == 5
    cluster.end("worker-1-0")
    large = [
        "".join(f"big,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(10_000))
    ]
    while (not IS_CONTROL or disks[0].free_mib() > 5) and until(lambda: cluster.write(large)[0] == 200, 6):
        pass
    cluster.end()
    say(f"the coordinators have {[round(disk.free_mib(), 2) for disk in disks]} MiB free")
    cluster.binary = new
    for number in cluster.listed:
        cluster.coordinator(number)
    cluster.worker("worker-0-0", "--replica", 0)
    cluster.gateway(0)
    has_resumed = cluster.takes_a_write(45)
    verdict(
        not has_resumed,
        f"a write gets {cluster.one_call()}, with {[round(disk.free_mib()) for disk in disks]} MiB free",
    )
