#!/usr/bin/env python3
# It runs only with --all.
"""`tidewater query --stream --out FILE.parquet` always fails if its scan takes over a minute and finds under 16 MiB.

The gateway sends no byte of Parquet until a row group is full, and the client takes 60 s of silence for a dead gateway.
The query asks for the calls to some 570 ranges, over as many callers as take up to two minutes on this machine. Three
analysts ask at once, so that a smaller graph will do.

With --control the same query is streamed as CSV, whose rows come as they are found.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from answers_kit import IS_CONTROL, Desk, verdict

FIRST, CALLERS, SECONDS = 447_400_000_000, 200_000, 115
RANGES = " OR ".join(f"starts_with(dst,'{code}')" for code in range(200, 770) if code != 447)
sql = lambda callers: f"SELECT * FROM edges WHERE src < {FIRST + callers} AND ({RANGES})"

with Desk("--workers", 1, "--programs", "degrees") as desk:
    calls, now = desk.folder / "calls.csv", int(time.time())
    with open(calls, "w") as file:
        file.write("src,dst,time\n")
        for n in range(CALLERS):
            callees = [FIRST + (n + k * k) % CALLERS for k in range(1, 51)] + [37_120_912_345] * (n % 100 == 0)
            file.write("".join(f"{FIRST + n},{dst},{now}\n" for dst in callees))
    desk.must_run("import", calls)
    desk.send([{"op": "unflag", "src": 1}])

    def stream(callers, ending):
        began = time.monotonic()
        run = lambda n: desk.run(
            "query", sql(callers), "--stream", "--out", desk.folder / f"{n}.{ending}", "--url", desk.url
        )
        failures = [
            outcome.stderr.strip() for outcome in ThreadPoolExecutor(3).map(run, range(3)) if outcome.returncode
        ]
        return time.monotonic() - began, failures

    took, failures = min(stream(6000, "parquet") for _ in range(2))
    assert not failures, failures
    took, failures = stream(int(6000 * SECONDS / took), "csv" if IS_CONTROL else "parquet")
    assert took > 60 and desk.status()["epoch"] == 1, (took, failures)
    verdict(
        failures, f"{len(failures)} of 3 streams failed, after {took:.0f} s on a sound cluster. {''.join(failures[:1])}"
    )
