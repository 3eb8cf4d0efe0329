#!/usr/bin/env python3
# It runs only with --all.
"""Setting `trim_after` on a cluster that had `never` trims nothing, though the manual says that it holds once the coordinators restart.

With --control a worker is restarted too.
"""

from logs_kit import *

isolate()
with Witnessed(workers=3, engine='checkpoint_interval = "500ms"\ntrim_after = "never"') as cluster:
    cluster.start_all()
    assert cluster.takes_a_write(20)
    epoch = cluster.status()["epoch"]
    cluster.engine = cluster.engine.replace("never", "1s")
    cluster.configure()
    for number in cluster.listed:
        cluster.end(f"coordinator-{number}")
        cluster.coordinator(number)
        time.sleep(3)
    assert cluster.takes_a_write(20)
    if IS_CONTROL:
        cluster.end("worker-0-0")
        cluster.worker("worker-0-0")
    first = min((cluster.log / "updates").glob("*.log"))
    is_trimmed = until(lambda: cluster.many_calls() and not first.exists(), 80, 0.1)
    status = cluster.status()
    verdict(
        not is_trimmed,
        f"the log's first file is {'gone' if is_trimmed else 'still there after 80 s'}; it has {mebibytes(cluster.log / 'updates'):.0f} MiB, "
        f"and the epoch went from {epoch} to {status['epoch']}",
    )
