#!/usr/bin/env python3
# It runs only with --all.
"""A rebuild reaches neither the old logs nor the coordinators' own disks. Those acknowledge again while the store is unmounted.

Nothing within their reach tells of the rebuild. With --control the store stays.
"""

from logs_kit import *

with Witnessed(workers=1) as cluster:
    cluster.start_all()
    assert cluster.takes_a_write(20)
    cluster.end()
    copies = [shutil.copytree(cluster.witness(number), cluster.folder / f"copy-{number}") for number in cluster.listed]
    disks = [f"--witness={copy}" for copy in copies]
    away = Path(cluster.log).rename(cluster.folder / "away")
    rebuilt = cluster.run("rebuild", "--config", cluster.settings, "--into", cluster.folder / "new-log", *disks)
    assert rebuilt.returncode == 0, rebuilt.stderr
    away.rename(cluster.log)
    if not IS_CONTROL:
        cluster.store.rename(cluster.folder / "unmounted")
    for number in cluster.listed:
        cluster.coordinator(number)
    cluster.gateway(0)
    verdict(bool(cluster.takes_a_write(20)), f"a write to the old logs gets {cluster.one_call()}")
