#!/usr/bin/env python3
# It runs only with --all.
"""With a spare, an upgrade by way of a shadow compares the old build with itself, and promotes the new one untried.

The steps are those of docs/operations.md, "Upgrading", where spares are upgraded last. The shadow's worker takes a few
seconds to restart, so the spare, of the old build, takes its place and keeps it. The new build is this binary with a
line end appended, as in the project's own test of builds. The control has no spare.
"""

import shutil
import time

from by_hand import IS_CONTROL, ByHand
from cluster import until, verdict

with ByHand(workers=1, replicas=2, engine='programs = ["fraud"]') as c:

    def workers_of(replica: int) -> list[str]:
        return [worker["name"] for worker in c.status()["replicas"][replica]["workers"]]

    for n in range(2):
        c.coordinator(n, "--dir", c.folder / f"witness-{n}")
        c.worker(f"worker-{n}", "--replica", n)
    c.gateway(0)
    c.await_running(replicas=2)
    if not IS_CONTROL:
        c.worker("spare", "--spare")
    c.must_write([f"a,{n},insert,{n},{n + 1},1,\n" for n in range(100)])
    assert c.run("shadow", "start", "--url", c.url).returncode == 0
    assert until(lambda: workers_of(1) == ["worker-1"], 10)

    c.binary = shutil.copy(c.binary, c.folder / "new-build")
    c.binary.chmod(0o700)
    with open(c.binary, "ab") as build:
        build.write(b"\n")
    c.end("worker-1")
    time.sleep(4)
    c.worker("worker-1", "--replica", 1)
    time.sleep(3)
    until(lambda: workers_of(1) == ["worker-1"], 20)
    c.await_running(replicas=2)

    tried = workers_of(1)
    steps = [c.run("shadow", step, "--url", c.url) for step in ("status", "compare", "promote")]
    print(*(step.stdout + step.stderr for step in steps), "left out:", c.status()["left_out"])
    is_promoted = steps[-1].returncode == 0
    verdict(
        is_promoted and tried != ["worker-1"],
        f"only worker-1 has the new build, the shadow ran on {tried}, and promote exited {steps[-1].returncode}",
    )
