#!/usr/bin/env python3
# It runs only with --all.
"""A power cut leaves a hole in the local control log's mirror for good, so later damage to the first file alone stops the cluster.

The mirror is not synced, and the next writer pads it with zeros instead of copying what it lacks. Nothing says so.
With --control the processes are killed alike, but the disk keeps what was not synced.
It needs root, a loop device and mkfs.ext4, and mounts only in a namespace of its own.
"""

import fcntl
import struct

from by_hand import *

SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, 2
INSIDE = "TIDEWATER_TEST_HAS_OWN_MOUNTS"


def run(*command: object) -> None:
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


def cut_power(image: Path, disk: Path) -> None:
    """The file system forgets what was not synced, and is mounted again."""
    descriptor = os.open(disk, os.O_RDONLY)
    assert disk.is_mount() and os.major(os.fstat(descriptor).st_dev) == 7, "this is not the scene's own loop device"
    if not IS_CONTROL:
        fcntl.ioctl(descriptor, SHUT_DOWN, struct.pack("I", WITHOUT_FLUSH))
    os.close(descriptor)
    assert until(lambda: subprocess.run(["umount", disk], capture_output=True).returncode == 0, 20)
    run("mount", "-o", "loop", image, disk)


if not os.environ.pop(INSIDE, None):
    run("unshare", "--mount", "true")
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], os.environ | {INSIDE: "yes"})

cluster = Cluster("--workers", "2")
image, disk = cluster.folder / "image", cluster.folder / "disk"
disk.mkdir()
run("truncate", "-s", "2G", image)
run("mkfs.ext4", "-q", image)
run("mount", "-o", "loop", image, disk)
cluster.dir = disk / "cluster"
with cluster:
    try:
        (first,) = cluster.dir.glob("data/log/control/*.log")
        mirror, calls = first.with_suffix(".mirror"), 0
        # A reader that meets a writer syncs the mirror too, so not every cut finds it behind.
        for _ in range(3 if IS_CONTROL else 25):
            for calls in range(calls + 1, calls + 11):
                assert cluster.status(cluster.must_write([f"switch,{calls},insert,{calls},{calls + 1},1,\n"]))
            os.killpg(cluster.up.pid, signal.SIGKILL)
            cluster.up.wait()
            cut_power(image, disk)
            place = min(mirror.stat().st_size, first.stat().st_size - 16)
            cluster.start()
            if not any(mirror.read_bytes()[place : place + 16]):
                break

        # The cluster has come back, takes a write, and is stopped cleanly.
        calls += 1
        assert cluster.status(cluster.must_write([f"switch,{calls},insert,{calls},{calls + 1},1,\n"]))["edges"] == calls
        cluster.stop()
        differing = sum(one != other for one, other in zip(first.read_bytes(), mirror.read_bytes()))
        with open(first, "r+b") as file:
            file.seek(place)
            file.write(b"a damaged sector")

        cluster.start(wait=False)
        until(lambda: cluster.up.poll() is not None or cluster.status(wait_s=1), 30)
        edges = (cluster.status(wait_s=1) or {}).get("edges")
        said = (cluster.folder / "up.log").read_text().splitlines()[-1]
        verdict(
            edges != calls,
            f"before the damage the two files differed in {differing} bytes; edges after it: {edges}; `up` said: {said}",
        )
    finally:
        cluster.stop()
        run("umount", "--lazy", disk)
