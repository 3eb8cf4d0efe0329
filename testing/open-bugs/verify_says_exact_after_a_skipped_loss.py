#!/usr/bin/env python3
# It runs only with --all.
"""After `skip P --accept-loss` of writes that the log has lost, `verify` says "exact", and the status lists nothing skipped.

Five writes are acknowledged while the worker is down, and the update log then goes back. The cluster halts, and the
operator runs the command that the halt names. docs/troubleshooting.md: "`verify` names it instead of saying 'exact'".
The control leaves the log alone.
"""

import re
import shutil

from by_hand import IS_CONTROL, ByHand
from cluster import until, verdict

with ByHand(workers=1, engine='programs = ["fraud"]') as c:

    def start_nodes() -> None:
        for n in range(2):
            c.coordinator(n, "--dir", c.folder / f"witness-{n}")
        c.worker("worker")
        c.gateway(0)

    def add_calls(numbers: range) -> int:
        return max(c.must_write([f"a,{n},insert,{n},{n + 1},1,\n"]) for n in numbers)

    start_nodes()
    c.await_running()
    assert c.status(add_calls(range(5)))
    c.end("worker")
    shutil.copytree(c.log / "updates", c.folder / "older")
    add_calls(range(5, 10))
    c.end()
    if not IS_CONTROL:
        shutil.rmtree(c.log / "updates")
        shutil.copytree(c.folder / "older", c.log / "updates")
    start_nodes()
    if not IS_CONTROL:
        advice = until(lambda: re.search(r"tidewater (skip \d+ --accept-loss)", c.health()), 60)
        assert advice, c.health()
        print(c.run(*advice[1].split(), "--url", c.url).stdout.strip())
    assert c.shows_an_update(30), c.health()

    status, words = c.status(), c.run("verify", "--url", c.url).stdout.strip()
    assert words, "verify gave no verdict"
    verdict(
        status["edges"] < 10 and "is exact" in words,
        f"{status['edges']} of 10 acknowledged calls are left, `skipped` is {status['skipped']}, and verify says: {words}",
    )
