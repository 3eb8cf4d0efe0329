#!/usr/bin/env python3
"""A backup lacks `repairs = false`, though it is said to hold the `[engine]` settings, so a restore turns repairs on.

That setting is how an operator saves the workers' memory and CPU. The control gives it again by hand.
"""

from operator_kit import *

with Up("--workers", "3", "--programs", "fraud") as c:
    protected = lambda: (c.status()["repairs"] or {"protected_workers": 0})["protected_workers"]
    c.begin("--repairs", "false")
    c.must_write([f"a,{n},insert,{n},{n + 1},1,\n" for n in range(1000)])
    assert not until(lambda: c.settle() and protected(), 6)
    c.must("backup", "--out", c.folder / "backup")
    c.begin("--restore", c.folder / "backup", *["--repairs", "false"] * IS_CONTROL, dir="restored")
    seen = until(lambda: c.settle() and protected(), 10)
    verdict(seen, f"{seen} workers of the restored cluster are protected" if seen else "repairs are still off")
