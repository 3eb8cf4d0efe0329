#!/usr/bin/env python3
# It runs only with --all.
"""A running coordinator whose `dir` is emptied is never a witness again, so a second one, however much later, stops all writes.

A missing `records` folder counts as a passing failure, and not as damage. With --control only the files in it are deleted.
"""

from logs_kit import *

isolate()
with Witnessed(workers=1) as cluster:
    cluster.start_all()
    for number in (1, 2):
        assert cluster.takes_a_write(10)
        records = cluster.witness(number) / "records"
        for path in records.iterdir():
            path.unlink()
        if not IS_CONTROL:
            shutil.rmtree(records)
        cluster.one_call()
        time.sleep(10)
    verdict(not cluster.takes_a_write(20), cluster.output("coordinator-1").splitlines()[-1])
