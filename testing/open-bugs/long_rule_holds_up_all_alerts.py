#!/usr/bin/env python3
"""One reader's long rule holds up every other token's alerts by ten seconds or so, while reads stay fresh.

A worker searches for one feed at a time, a search ends only between supersteps whatever the rule costs, and no budget
is charged for its time.

With --control the reader's rule is short.
"""

from guards_kit import *
import itertools
import threading

TERM = f"(degree+{10**21})" + "/1" * 55 + "=1"
RULE = "degree = 1001" if IS_CONTROL else " OR ".join([TERM] * (16_000 // (len(TERM) + 4)))
CALLS_PER_SECOND = 20_000

with Plain("--workers", "2", "--programs", "suspicion,degrees", secure=True) as cluster:
    assert cluster.status(cluster.must_write(["switch,0,insert,1,2,1,\n"]))
    start, events, is_over = cluster.status()["superstep"], [], threading.Event()

    def follow(query, role, gateway, log):
        after = start
        while not is_over.is_set():
            with suppress(OSError, http.client.HTTPException):
                response = cluster.ask(
                    f"/v1/alerts?{query}&after={after}", role=role, gateway=gateway, timeout=100
                ).getresponse()
                log.append((time.monotonic(), f"status {response.status}"))
                for line in map(bytes.decode, response):
                    after = line[4:].strip() if line.startswith("id: ") else after
                    log.append((time.monotonic(), line.strip()[:200]))
            time.sleep(0.5)

    own = []
    for feed in [("column=flagged&threshold=1", "admin", 1, events)] + [
        (f"where={quote(RULE)}", "reader", n % 2, own) for n in range(8)
    ]:
        threading.Thread(target=follow, args=feed, daemon=True).start()
    assert until(lambda: len(events) > 1 and len(own) > 1, 20)

    def stream():
        for first in itertools.count(0, CALLS_PER_SECOND):
            due = time.monotonic() + 1
            rows = lambda start: (
                f"switch,{n + 1},insert,{10**6 + n % 100_000},{10**6 + (n * 7 + n // 100_000) % 100_000},1,\n"
                for n in range(start, start + 10_000)
            )
            list(pool.map(lambda start: cluster.write(rows(start)), range(first, first + CALLS_PER_SECOND, 10_000)))
            if is_over.wait(max(0, due - time.monotonic())):
                return

    pool = ThreadPoolExecutor(4)
    threading.Thread(target=stream, daemon=True).start()
    time.sleep(15)
    assert cluster.status(cluster.must_write(["desk,1,flag,2,,,\n"]))
    began = time.monotonic()
    is_told = until(lambda: any('"id":2,' in line or (line == "event: gap" and at > began) for at, line in events), 45)
    is_over.set()
    verdict(
        time.monotonic() - began > 2,
        f"another token's feed {'told' if is_told else 'had not told'} a crossing {time.monotonic() - began:.1f} s after reads showed it",
    )
