#!/usr/bin/env python3
# It runs only with --all.
"""A reader's queries, within every documented bound, take a worker to several times its memory_limit.

A group by `src` is finished on the worker, and no page ends in the middle of a vertex. Each count(DISTINCT) may keep
100,000 values of 32 bytes, a query may have 63 of them, and a token four queries. Nothing holds that against the limit.

With --control the queries have sum() in place of count(DISTINCT).
"""

from guards_kit import *

LIMIT_MIB, CONTACTS = 256, 90_000
AGGREGATE = "sum(dst+{})" if IS_CONTROL else "count(DISTINCT dst+{})"
SQL = f"SELECT src, {', '.join(AGGREGATE.format(n) for n in range(1, 63))} FROM edges GROUP BY src"

with Plain("--workers", "2", "--memory-limit", f"{LIMIT_MIB}MiB", secure=True) as cluster:
    for first in range(0, CONTACTS, 10_000):
        assert until(
            lambda: (
                cluster.write(f"switch,{n},insert,1,{1000 + n},1,\n" for n in range(first, first + 10_000))[0] == 200
            ),
            30,
        )
    assert cluster.freshness() < 60
    time.sleep(10)
    workers = [pid for name, pid in cluster.pids().items() if name.startswith("worker")]
    peak = lambda: max(memory_mib(pid, "VmHWM") for pid in workers)
    before, epoch = peak(), cluster.status()["epoch"]
    assert before < LIMIT_MIB / 2, before
    pool = ThreadPoolExecutor(4)
    for _ in range(3):
        queries = [pool.submit(cluster.call, "/v1/query", {"sql": SQL}, role="reader", timeout=40) for _ in range(4)]
        while not all(query.done() for query in queries):
            time.sleep(3)
            cluster.freshness(10)  # One update every three seconds.
        print("the queries got", [query.result()[0] for query in queries], "and a worker's peak is", peak(), "MiB")
    lost = sum(
        "giving up the epoch: it is out of memory" in line
        for log in cluster.logs().values()
        for line in log.splitlines()
    )
    verdict(
        peak() > 1.25 * LIMIT_MIB or lost,
        f"a worker's peak went from {before} to {peak()} MiB, with a limit of {LIMIT_MIB}; "
        f"an epoch was given up as out of memory {lost} times, and an update now shows after {cluster.freshness(40):.1f} s",
    )
