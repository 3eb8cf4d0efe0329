#!/usr/bin/env python3
# It runs only with --all.
"""`history` gives another subscriber's past than the route does for the same digits.

1. An id that Tidewater printed, and that is below the snapshots' score, gets the flag of its national namesake.
2. `--at` changes whom the digits mean, even once a snapshot has that id.
3. Digits of over 11 places are never read by the region, even with --region, so a flagged number is "below 300".
With --control the numbers are written with a plus.
"""

from cluster import *

PLUS: str = "+" * ("--control" in sys.argv)
ICELAND, BRITAIN, TIME = 3_546_538_582, 447_400_123_456, 1_700_000_000
with Cluster("--workers", 1, "--region", "US") as cluster:
    past, wrong = cluster.dir / "past", []

    def save(rows: list[str]) -> None:
        assert (
            cluster.status(cluster.must_write(rows))
            and cluster.run("snapshot", "--to", past, "--url", cluster.url).returncode == 0
        )

    def compare(digits: int, *options: object) -> None:
        meant = cluster.call(f"/v1/subscribers/{digits}/history")[1]["id"]
        told = cluster.run("history", f"{PLUS}{digits}", "--from", past, "--json", *options)
        if told.returncode == 0 and (found := json.loads(told.stdout))["id"] != meant:
            wrong.append(
                f"{digits} {options}: the route means {meant}, the command {found['id']}, flagged: {[bool(it['row']) for it in found['history']]}"
            )

    save(
        [
            f"a,0,insert,+12025550100,+{ICELAND},1,{TIME}\n",
            f"a,1,flag,+1{ICELAND},,,\n",
            f"a,2,flag,+{BRITAIN},,,\n",
            "a,3,flag,+525512345678,,,\n",
        ]
    )
    compare(ICELAND)
    save([f"a,4,insert,+12025550100,+{ICELAND},1,{TIME + 3600}\n", f"a,5,flag,+{ICELAND},,,\n"])
    compare(ICELAND)
    compare(ICELAND, "--at", min(int(file.name.split("-")[0]) for file in past.glob("snapshots/*.parquet")))
    compare(4407400123456, "--region", "US")
    compare(5215512345678, "--region", "US")
    verdict(wrong, "\n".join(["numbers that were misread:", *wrong]))
