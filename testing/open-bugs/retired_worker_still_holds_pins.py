#!/usr/bin/env python3
# It runs only with --all.
"""`tidewater retire` says that a worker may be switched off while an export and a pin still need it.

An export of edges is under way, and a pin is in use. A worker is retired, and is stopped when the command has said that it
may be. The export's connection breaks and the pin gets 410, "because a worker was lost".
With --control the retired worker is left on, and both go on to their end.
"""

from window_kit import *
from concurrent.futures import ThreadPoolExecutor

EDGES = 1_500_000

with Scene(workers=4, engine='programs = ["degrees"]') as cluster:
    cluster.begin("abcd")
    cluster.await_running()
    status = cluster.status(send(cluster, calls([START] * EDGES))[-1]["position"])
    pin = cluster.call("/v1/pins", method="POST")[1]["pin"]
    export = cluster.ask(f"/v1/export/edges?pin={pin}").getresponse()
    assert export.status == 200

    def download():
        """At about 1.3 MB a second. Then the pin is used once more and deleted, so that `retire` may wait for that."""
        lines = 0
        with suppress(OSError, http.client.HTTPException):
            while piece := export.read(1 << 16):
                lines += piece.count(b"\n")
                time.sleep(0.05)
        code = cluster.call(f"/v1/export/flags?pin={pin}")[0]
        cluster.call(f"/v1/pins/{pin}", method="DELETE")
        return lines - 1, code

    downloading = ThreadPoolExecutor().submit(download)
    name = status["workers"][2]["name"]
    retirement = cluster.run("retire", name, "--url", cluster.url)
    assert retirement.returncode == 0, retirement.stderr
    print(retirement.stdout.strip())
    if not IS_CONTROL:
        cluster.processes[name].terminate()
    rows, code = downloading.result()
    verdict(rows != EDGES or code != 200, f"the export gave {rows} of {EDGES} rows, and the pin then got {code}")
