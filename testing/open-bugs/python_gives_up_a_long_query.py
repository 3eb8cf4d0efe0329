#!/usr/bin/env python3
"""The Python client can never get the answer to a query that takes 15 to 30 s, and blames a gateway that is sound.

An inquiry may take 30 s, but the client takes 15 s of silence for a dead gateway. It runs the query anew until its patience
ends, and raises `Unreachable`. In place of a large graph, the query has as many conditions as take 21 s over HTTP.

With --control it takes 5 s. Needs the Python client.
"""

from feeds_kit import *
import tidewater

FIRST, CALLERS, SECONDS = 447_400_000_000, 250_000, 5 if IS_CONTROL else 21
sql = lambda terms: (
    "SELECT count(*) FROM edges WHERE " + " OR ".join(f"dst*src%{10_001 + 2 * n}%997=1" for n in range(terms))
)

with Fed(programs="degrees") as cluster:
    file, now = cluster.folder / "calls.csv", int(time.time())
    with open(file, "w") as out:
        out.write("src,dst,time\n")
        for n in range(CALLERS):
            callees = [FIRST + (n + k * k) % CALLERS for k in range(1, 41)] + [37_120_912_345] * (n % 100 == 0)
            out.write("".join(f"{FIRST + n},{dst},{now}\n" for dst in callees))
    cluster.must_run("import", file)

    def over_http(terms):
        began = time.monotonic()
        rows = cluster.query(sql(terms))["rows"]
        print(f"over HTTP, {terms} conditions: {rows} in {time.monotonic() - began:.1f} s", flush=True)
        return time.monotonic() - began, rows

    terms = 8
    for _ in range(7):
        took, rows = over_http(terms)
        if abs(took / SECONDS - 1) < 0.15:
            break
        terms = min(600, 3 * terms, round(terms * SECONDS / took) or 1)
    assert IS_CONTROL or took > 17, took
    # The machine may have become quicker meanwhile.
    for _ in range(3):
        began = time.monotonic()
        try:
            outcome = [list(row) for row in tidewater.Client(cluster.url, patience=20).query(sql(terms)).rows]
        except tidewater.Unreachable as error:
            outcome = f"Unreachable: {error}"
        if (waited := time.monotonic() - began) > 15 or IS_CONTROL:
            verdict(
                isinstance(outcome, str), f"HTTP answers in {took:.0f} s; after {waited:.0f} s Python gives {outcome}"
            )
        terms = round(terms * SECONDS / waited)
        took, rows = over_http(terms)
    assert False, "the query was always too quick"
