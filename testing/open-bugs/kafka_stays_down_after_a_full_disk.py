#!/usr/bin/env python3
# It runs only with --all.
"""After the disk of `up --log kafka` has been full for about a minute, Kafka never starts again, though room is made.

Each controller ends three times, so its keeper marks the disk as damaged. That mark is cleared only by a start, and a damaged
controller starts only once the others have a leader. So all three wait for each other, until somebody restarts `up`.

With --control the controllers are killed three times instead.
"""

from logs_kit import *

isolate()
cluster = Cluster("--workers", 2, "--log", "kafka")
disk = SmallDisk(cluster.dir, 300)
with cluster:
    try:
        position = write_surely(cluster, calls(0, 10))
        output = lambda: (cluster.folder / "up.log").read_text()
        if IS_CONTROL:
            for _ in range(3):
                for number in range(3):
                    with suppress(ProcessLookupError):
                        os.kill(cluster.node(f"controller-{number}")["pid"], signal.SIGKILL)
                time.sleep(10)
        else:
            disk.fill()
            have_all_failed = lambda: all(output().count(f"controller {id}: Kafka ended") >= 3 for id in (1, 2, 3))
            until(lambda: cluster.write(calls(10), timeout=2) and have_all_failed(), 120)
            say(
                f"the controllers have ended {[output().count(f'controller {id}: Kafka ended') for id in (1, 2, 3)]} times"
            )
            disk.free()
        say(f"the disk has {disk.free_mib():.0f} MiB free")
        limit_s = int(os.environ.get("TIDEWATER_TEST_PATIENCE", 90))
        has_resumed = until(lambda: cluster.write(calls(11), timeout=5)[0] == 200, limit_s)
        complaints = [line.split("WARN ")[-1] for line in output().splitlines() if "WARN controller" in line]
        verdict(
            not has_resumed,
            "writes are taken again"
            if has_resumed
            else f"no write is taken {limit_s} s after room was made: {complaints[-3:]}",
        )
    finally:
        cluster.stop()
        disk.unmount()
