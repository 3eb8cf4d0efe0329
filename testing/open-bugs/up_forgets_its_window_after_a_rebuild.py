#!/usr/bin/env python3
"""After `rebuild --dir`, the `up` command that worked before fails, because `up` no longer remembers its window.

The control leaves the rebuild out.
"""

from operator_kit import *

with Up("--workers", "2", "--programs", "fraud") as c:
    c.begin("--window", "7d")
    c.must_write(["a,0,insert,1,2,1,\n"])
    c.begin()
    assert c.calls() == 1
    c.stop()
    assert IS_CONTROL or c.run("rebuild", "--dir", c.dir).returncode == 0
    for attempt in range(2):
        with suppress(AssertionError):
            c.begin()
            verdict(attempt or c.calls() != 1, f"`up` started at attempt {attempt + 1}")
    verdict(True, "`up` failed twice: " + (c.folder / "up.log").read_text().splitlines()[-1].split(" (see")[0])
