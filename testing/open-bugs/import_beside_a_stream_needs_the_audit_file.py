#!/usr/bin/env python3
# It runs only with --all.
"""While the audit file fails, an import is not served if another writer has sent any call of one of its seconds.

The file's numbers are others than that writer's. With --control the writer's call is of another time.
"""

from cluster import *

START = int(time.time()) - 7200
with Cluster("--workers", "1", secure=True) as cluster:
    cluster.status(cluster.must_write([f"switch,0,insert,901,902,1,{START - 999 * ('--control' in sys.argv)}\n"]))
    for audit in list(cluster.dir.glob("data/*.audit")):
        audit.rename(f"{audit}.1")
        audit.mkdir()
    for gateway in (0, 1):
        assert cluster.write([f"desk,{gateway},flag,901,,,\n"], gateway=gateway)[0] == 503
    file = cluster.folder / "calls.csv"
    file.write_text(f"src,dst,time\n1,2,{START}\n")
    env = {"TIDEWATER_TOKEN": cluster.tokens["writer"], "TIDEWATER_CA": str(cluster.folder / "secrets/authority.pem")}
    importer = cluster.spawn("import", file, "--url", cluster.url, log="import.log", env=env)
    until(lambda: importer.poll() is not None, 45)
    print((cluster.folder / "import.log").read_text()[-500:])
    verdict(importer.poll() != 0, f"after up to 45 s, the exit code of an import of one row is {importer.poll()}")
