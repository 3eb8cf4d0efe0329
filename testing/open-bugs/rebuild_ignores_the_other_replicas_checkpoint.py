#!/usr/bin/env python3
# It runs only with --all.
"""With witnesses low on room, damage to one replica's newest delta fails a rebuild, though the other's checkpoint is sound.

Such witnesses keep nothing for older checkpoints, and a rebuild tries the checkpoints of only one replica.
With --control the witnesses have room, and the damage is the same.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1, replicas=2, engine='checkpoint_interval = "8s"\ntrim_after = "never"') as cluster:
    disks = [cluster.small_disk(cluster.witness(number), 40) for number in cluster.listed]
    cluster.start_all()
    for disk in disks * (not IS_CONTROL):
        (disk.folder / "other").write_bytes(bytes(25 << 20))
    assert cluster.stream(3, 10) == 3
    cluster.await_checkpoint()
    large = ["".join(f"big,{seq},expire,{random.getrandbits(62)},{random.getrandbits(62)},,\n" for seq in range(1000))]
    for _ in range(250):
        last = cluster.must_write(large)
    assert cluster.status(last)
    cluster.await_checkpoint()
    time.sleep(4)
    cluster.end()
    shutil.rmtree(cluster.log)
    folders = [word for disk in disks for word in ("--witness", disk.folder)]
    failures = []
    for number, epoch in enumerate(sorted((cluster.store / "checkpoints").iterdir())):
        deltas = [path for path in epoch.rglob("*") if "delta" in path.name]
        if not deltas:
            continue
        newest = max(deltas, key=lambda path: path.stat().st_mtime_ns)
        sound = newest.read_bytes()
        newest.write_bytes(bytes(len(sound)))
        outcome = cluster.run(
            "rebuild", "--config", cluster.settings, "--into", cluster.folder / f"log-{number}", *folders
        )
        say(f"without {epoch.name}/{newest.name}, rebuild exits {outcome.returncode}")
        failures += [outcome.stderr] * bool(outcome.returncode)
        newest.write_bytes(sound)
        shutil.rmtree(cluster.store / "rebuilds", ignore_errors=True)
    verdict(failures, f"the rebuilds' failures: {failures}")
