#!/usr/bin/env python3
# It runs only with --all.
"""A witness never notices damage to any segment but its newest, even at a restart, and `rebuild` reads no further on a damaged disk.

So one bad sector on each disk, each in another record and with a restart in between, fails a rebuild, though every record
has two sound copies. It fails with --accept-loss too.

With --control the coordinators are only restarted.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1, engine='checkpoint_interval = "500ms"') as cluster:
    for number in cluster.listed:
        cluster.small_disk(cluster.witness(number), 64)
    cluster.start_all()
    assert cluster.stream(50, 10) == 50
    cluster.await_checkpoint()
    for number in cluster.listed:
        cluster.end(f"coordinator-{number}")
        segment = sorted((cluster.witness(number) / "records").glob("*.log"))[number]
        contents = bytearray(segment.read_bytes())
        if not IS_CONTROL:
            contents[1 << 20 : (1 << 20) + 512] = bytes(512)
        segment.write_bytes(contents)
        cluster.coordinator(number)
        time.sleep(6)
        assert cluster.takes_a_write(20)
    last = cluster.must_write(["last,0,insert,7001,7002,1,\n"])
    assert cluster.status(last)
    cluster.await_checkpoint()
    cluster.end()
    shutil.rmtree(cluster.log)
    disks = [word for number in cluster.listed for word in ("--witness", cluster.witness(number))]
    command = ["rebuild", "--config", cluster.settings, "--into", cluster.folder / "new-log", *disks]
    outcome = cluster.run(*command)
    if outcome.returncode:
        forced = cluster.run(*command, "--accept-loss")
        say(f"with --accept-loss it exits {forced.returncode}: {forced.stdout}{forced.stderr[-200:]}")
    verdict(
        outcome.returncode, f"{last} positions were acknowledged; rebuild exits {outcome.returncode}: {outcome.stderr}"
    )
