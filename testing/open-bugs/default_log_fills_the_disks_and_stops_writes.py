#!/usr/bin/env python3
# It runs only with --all.
"""With default settings and any store but Amazon's, the log is never trimmed, so a steady stream stops for good.

Promised: writes go on with no operator, and disks stay within their allowances at any rate of updates. The manual
states this default, so the bug is in the default and not in the code that follows it.
Cause: the default of `trim_after` is `never` unless the store is Amazon S3 or the log is on one disk. `GarbageCollector::run`
(crates/serve/coordinator/src/garbage_collector.rs) then neither trims nor hurries, however full the voters are, though the store is
well and has every checkpoint. The graph here stays at a few thousand edges.
Right result: a cluster whose store is well takes three times as many bytes of updates as a voter's disk holds. It is also right
if the coordinators refuse to start (exit code 78) until an operator has chosen a `trim_after`.
The control sets `trim_after`.
"""

from log_kit import Bucket, Cluster, NoScene, Sender, main, time, until

DISK_MIB = 16


def scene(binary, folder, is_control):
    cluster = Cluster(
        binary,
        folder,
        ["--programs=degrees", *["--trim-after=1s"] * is_control],
        gateways=1,
        disk=f"{DISK_MIB}m",
        store=Bucket().url,
        chosen=(),
    )
    try:
        cluster.start()
    except NoScene:
        if all(
            node.process.poll() == 78 and "trim" in node.output.read_text().strip().splitlines()[-1]
            for node in cluster.coordinators
        ):
            return False, "the coordinators do not start until `trim_after` has been chosen"
        raise
    gateway, voter, sender = cluster.gateways[0], cluster.coordinators[0], Sender("switch", 2000, 3000)
    logged = 0
    while logged < 3 * DISK_MIB << 20:
        before = voter.log_bytes("updates")
        if not until(lambda: sender.send(gateway), 75, 0.5):
            return (
                True,
                f"after {sender.seq} calls and {logged >> 20} MiB of log, with no fault, every write for 75 s got `{sender.last}`",
            )
        time.sleep(0.03)
        logged += max(0, voter.log_bytes("updates") - before)
    return False, f"{sender.seq} calls, {logged >> 20} MiB of log, went through disks of {DISK_MIB} MiB"


main(scene)
