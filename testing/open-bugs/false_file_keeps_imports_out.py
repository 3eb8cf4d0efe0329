#!/usr/bin/env python3
"""A writer that declares a file which it does not have keeps other tokens' imports out, and can fill the store for good.

The file's times meet all others, and its index never comes. Nor is there a quota on the indexes of files that have no rows. With --control an
admin takes the false file's index away, as the guide says, and no rubbish is stored.
"""
from cluster import *

COPIES = 20
with Cluster("--workers", 1, secure=True) as cluster:
    answer = lambda *request, **options: until(lambda: (reply := cluster.call(*request, **options))[0] == 200 and reply, 600)[1]
    declare = lambda files, role: answer("/v1/imports/files", {"based_on": 2**64 - 1, "files": files}, role=role)

    def imported(first):
        (cluster.folder / "calls.csv").write_text("src,dst,time\n" + "".join(f"{n},{n + 1},{n}\n" for n in range(first, first + 100)))
        access = "--ca", cluster.folder / "secrets/authority.pem", "--token", cluster.tokens["admin"]
        return cluster.run("import", cluster.folder / "calls.csv", "--url", cluster.url, *access)

    assert imported(1_000).returncode == 0
    true, [name] = answer("/v1/sources?prefix=import:")["sources"][0]["file"], answer("/v1/admin/indexes")
    false = {"name": "false", "versions": [{"rows": 1, "hash": [0, 0]}], "index": {"earliest": 0, "latest": 2**32 - 1, "line": 0}}
    declare({"import:false": false}, "writer")
    # This only spares the importer a minute's wait for the index.
    answer("/v1/sources/close", {"source": "import:false", "below": 1}, role="writer")
    if "--control" in sys.argv:
        answer("/v1/admin/hand-over", {"source": "import:false", "token": "admin"})
        declare({"import:false": false | {"index": None}}, "admin")
    else:
        segment = next(cluster.dir.glob(f"data/store/indexes/*/{name}")).read_bytes()
        declare({f"copy.{n}": true for n in range(COPIES)}, "writer")
        for n in range(COPIES):
            cluster.call(f"/v1/imports/indexes?source=copy.{n}", segment, role="writer", headers={"Content-Type": "application/vnd.tidewater"})
    later, rubbish = imported(2_000), len(answer("/v1/admin/indexes"))
    is_kept_out = "that file's index is not in the store" in later.stderr
    assert is_kept_out or later.returncode == 0, later.stderr
    rubbish -= 1 if is_kept_out else 2
    verdict(is_kept_out or rubbish == COPIES, f"the other token's import exited {later.returncode}, and the store took {rubbish} indexes of files that have no rows")
