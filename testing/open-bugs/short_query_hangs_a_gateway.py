#!/usr/bin/env python3
"""A reader's query of under 400 bytes ends all inquiries, queries and exports of a gateway, for everyone, until it is restarted.

The parser takes time 2^n for `a.NOT(` nested n deep, well within the limits of 16 KiB and 64 levels. Planning blocks one
of the gateway's four threads for inquiries, and neither the limit of 30 s, nor the client's hanging up, nor revoking its
token stops it. A token may have four inquiries at once.

With --control the same query has `a.f(` in place of `a.NOT(`.
"""

from guards_kit import *

DEPTH = 45
SQL = "SELECT id FROM subscribers WHERE " + ("a.f(" if IS_CONTROL else "a.NOT(") * DEPTH + "1" + ")" * DEPTH

with Plain("--workers", "2", secure=True) as cluster:
    assert cluster.status(cluster.must_write(["calls,1,insert,1,2,1,\n"]))
    probes = [
        ("/v1/suspects",),
        ("/v1/export/edges",),
        ("/v1/subscribers/1/contacts",),
        ("/v1/query", {"sql": "SELECT count(*) FROM edges"}),
    ]
    probes = [(probe, gateway) for probe in probes for gateway in (0, 1)]
    pool = ThreadPoolExecutor(len(probes))
    probe_all = lambda: list(pool.map(lambda it: cluster.call(*it[0], gateway=it[1], timeout=35)[0], probes))
    assert set(probe_all()) == {200}

    send = lambda gateway: [
        cluster.call("/v1/query", {"sql": SQL}, role="reader", gateway=gateway, timeout=2)[0] for _ in range(4)
    ]
    print(
        f"a reader sent each gateway a query of {len(SQL)} bytes four times, and hung up:", list(pool.map(send, (0, 1)))
    )
    tokens = cluster.folder / "secrets/tokens"
    tokens.write_text("".join(line for line in tokens.read_text().splitlines(True) if "reader" not in line))
    assert until(lambda: cluster.call("/v1/status", role="reader")[0] == 401, 10)
    time.sleep(35)
    pid = cluster.pids()["gateway-0"]
    before, began = cpu_seconds(pid), time.monotonic()
    statuses = probe_all()
    cores = (cpu_seconds(pid) - before) / (time.monotonic() - began)
    verdict(
        set(statuses) != {200},
        f"35 s after the reader's token was revoked, an admin's suspects, export, contacts and query on both gateways "
        f"got {statuses} (0 is no answer in 35 s); /readyz says {cluster.call('/readyz')[0]}, and one gateway used {cores:.1f} cores",
    )
