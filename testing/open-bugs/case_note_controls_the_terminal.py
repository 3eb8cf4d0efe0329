#!/usr/bin/env python3
"""An analyst's note on a case reaches the terminal of whoever runs `tidewater case list` with its escape sequences intact.

So a note can erase or rewrite the lines of other cases. A mark's reason with the same bytes gets 400.

With --control the note is plain text.
"""

from guards_kit import *

NOTE = "closed" if IS_CONTROL else "\x1b[1A\x1b[2K\rclosed"

with Plain("--workers", "2", secure=True) as cluster:
    cluster.add_token("ana", "analyst")
    assert cluster.status(cluster.must_write(f"switch,{n},insert,{1 + n},{1 + (n + 1) % 3},1,\n" for n in range(3)))
    assert until(lambda: cluster.call("/v1/status", role="ana")[0] == 200, 10)
    status, answer = cluster.call("/v1/cases/open", {"id": 1, "note": NOTE}, role="ana")
    if status in (400, 422):
        verdict(False, "the note was refused")
    listing = cluster.run("case", "list", "--in", cluster.dir / "past").stdout
    assert status == 200 and answer["case"] in listing, (status, answer, listing)
    verdict("\x1b[2K" in listing, f"`case list` printed {listing!r}")
