#!/usr/bin/env python3
# It runs only with --all.
"""With many sources and a short `trim_after`, `tidewater program on` halts a sound cluster, which blames its store.

A repair, or a new epoch that keeps the workers' graphs, starts the leader from a copy of its sequencer. That is renewed only
after 50 microseconds for each source, and the log may be trimmed past it meanwhile. The cluster then halts with "no checkpoint
can be read ... The store has lost objects ... restore a backup", though no checkpoint was tried and all are whole.
With --kill a worker is killed in place of the order. With --control there are only ten sources.
"""

from window_kit import *
import threading

SOURCES = 10 if IS_CONTROL else 900_000
ENGINE = 'programs = ["degrees", "fraud"]\ntrim_after = "1s"\ncheckpoint_interval = "1s"\nsources_per_token = 1000000'
draw = random.Random(1).randrange

with Scene(workers=4, engine=ENGINE) as cluster:
    cluster.begin("abcd")
    cluster.await_running()
    send(cluster, [f"s{n},1,insert,{draw(50)},{draw(50)},1,\n" for n in range(SOURCES)], 1_000)

    def keep_writing():
        """The expiries only fill the log, which is trimmed by files of 32 MiB."""
        expiries = "".join(f"old,{n},expire,{draw(1 << 64)},{draw(1 << 64)},,\n" for n in range(9_000))
        while True:
            cluster.write([expiries, *(f"new,{next(numbers)},insert,{draw(50)},{draw(50)},1,\n" for _ in range(900))])
            time.sleep(0.01)

    threading.Thread(target=keep_writing, daemon=True).start()
    assert cluster.run("program", "off", "fraud", "--url", cluster.url).returncode == 0
    assert until(lambda: cluster.now().get("epoch", 0) > 1, 30)
    files = lambda: sorted((cluster.log / "updates").glob("*.log"))
    newest = files()[-1]
    assert until(lambda: files()[0] > newest, 120 if IS_CONTROL else 42), "the log was not trimmed in time"
    if "--kill" in sys.argv:
        cluster.end(until(cluster.now, 20)["workers"][-1]["name"])
    else:
        cluster.spawn("program", "on", "fraud", "--url", cluster.url, log="order.log")

    halt = until(lambda: "halted" in (health := cluster.health()) and health, 10)
    is_fresh = cluster.shows_an_update(45)
    verdict(
        halt or not is_fresh,
        f"results {'are fresh' if is_fresh else 'had not come back 45 s later'}; the halt was: {halt or None}",
    )
