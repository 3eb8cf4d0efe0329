#!/usr/bin/env python3
"""A coordinator that was replaced, and whose machine boots once more, silently takes its successor off the list of witnesses.

Of the coordinators A, B and C, C is lost, and D takes its place by the manual's steps. C's machine later comes up for a few
seconds with the settings that it always had. That makes A, B and C the witnesses again, for good, and nothing says so. From then
on the loss of A stops all writes, though B and D, two of the three that every running node lists, are sound.

With --control C stays off.
"""

from logs_kit import *

isolate()
with Witnessed() as cluster:
    cluster.start_all()
    assert cluster.takes_a_write(20)
    cluster.await_checkpoint()
    cluster.end("coordinator-2")
    old_settings = shutil.copy(cluster.settings, cluster.folder / "old.toml")

    cluster.listed = [0, 1, 3]
    cluster.configure()
    cluster.end()
    cluster.start_all()
    assert cluster.takes_a_write(30)
    say("D has taken C's place")

    if not IS_CONTROL:
        returned = cluster.spawn(
            "coordinator",
            "--config",
            old_settings,
            "--listen",
            f"127.0.0.1:{cluster.port + 4}",
            "--dir",
            cluster.witness(2),
            log="returned.log",
        )
        time.sleep(4)
        returned.terminate()
        returned.wait()
        say("C ran for four seconds")
    assert cluster.takes_a_write(30)
    time.sleep(5)
    say(f"the state is {cluster.status()['health']}")

    cluster.end("coordinator-0")
    is_taken = cluster.takes_a_write(45)
    verdict(
        not is_taken,
        "writes go on without A"
        if is_taken
        else f"45 s after the loss of A, with B and D running, a write gets {cluster.one_call()}",
    )
