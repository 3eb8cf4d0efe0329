#!/usr/bin/env python3
"""A cluster that has acknowledged busy callers' calls with fields, well within its memory_limit, can never load them again.

Before it loads a checkpoint, a worker demands room for four times its bytes. That suits packed edges, but activities take
as much in memory as in the store. So once they pass about a fifth of the limit, every recovery ends as "out of memory",
though memory was never full and no insert was refused.

With --control the same calls have no fields. With --kill one worker is killed in place of the clean restart.
"""

from guards_kit import *

LIMIT_MIB, CALLERS, CALLS_EACH, FIRST = 128, 4000, 1000, 447400000000
FIELDS = ",,,," if IS_CONTROL else "0,sms,1,,"

with Plain("--workers", "2", "--window", "7d", "--memory-limit", f"{LIMIT_MIB}MiB") as cluster:
    position = sent = 0
    for first in range(0, CALLERS * CALLS_EACH, 10_000):
        rows = (
            f"switch,{n},insert,{FIRST + n // CALLS_EACH},{FIRST + n // CALLS_EACH + 1 + n % 3},1,,{FIELDS}\n"
            for n in range(first, first + 10_000)
        )
        body = FIELDS_HEADER + "".join(rows)
        answer = until(lambda: (reply := cluster.call("/v1/updates", body))[0] == 200 and reply[1], 10)
        if not answer:
            break  # Refusing what could not be recovered keeps the promise too.
        position, sent = answer["position"], first + 10_000
    if sent < CALLERS * CALLS_EACH // (1 if IS_CONTROL else 10):
        verdict(True, f"inserts were refused after only {sent} calls")
    assert cluster.status(position)["health"]["state"] == "running"
    assert until(lambda: cluster.metric("checkpoint_cutoff") >= position, 60), "no checkpoint"
    held = [memory_mib(pid) for name, pid in cluster.pids().items() if name.startswith("worker")]
    print(f"{sent} calls were acknowledged and applied, and the workers hold {held} MiB of {LIMIT_MIB}")
    if "--kill" in sys.argv:
        os.kill(cluster.pids()["worker-1"], signal.SIGKILL)
    else:
        cluster.stop()
        cluster.start(wait=False)
    is_back = until(lambda: cluster.freshness(3) < 3, 60, 0.5)
    complaints = [
        line.split("WARN ")[-1]
        for log in cluster.logs().values()
        for line in log.splitlines()
        if "giving up the epoch: it is out" in line
    ]
    verdict(
        not is_back,
        "results are fresh again"
        if is_back
        else f"60 s later there are no fresh results, though the workers had held only {held} MiB. /readyz says {cluster.call('/readyz')[0]}, and a worker {complaints[-1:]}",
    )
