#!/usr/bin/env python3
# It runs only with --all.
# Its outcome depends on timing.
"""`retire` says that a worker may be switched off while a pin needs it, if the worker was paused just after the pin was made.

No heartbeat has told the coordinator of the pin. With --control the worker is not paused.
"""

from by_hand import *

with ByHand(workers=3, engine='programs = ["fraud"]') as cluster:
    for number in (0, 1):
        cluster.coordinator(number, "--dir", cluster.folder / f"witness-{number}")
    for name in "abc":
        cluster.worker(name)
    cluster.gateway(0)
    cluster.await_running()
    status = cluster.status(cluster.must_write([f"a,{n},insert,{n},{n * 7 % 3000 + 1},1,\n" for n in range(6000)]))
    name: str = status["workers"][2]["name"]
    export: str = f"/v1/export/edges?pin={cluster.call('/v1/pins', method='POST')[1]['pin']}"
    if not IS_CONTROL:
        cluster.processes[name].send_signal(signal.SIGSTOP)
    retire = cluster.spawn("retire", name, "--url", cluster.url, log="retire.log")
    time.sleep(5)
    cluster.processes[name].send_signal(signal.SIGCONT)
    assert until(lambda: cluster.output("retire"), 60)
    time.sleep(3)
    assert cluster.call(export)[0] == 200
    if retire.poll() == 0:
        cluster.end(name)
    code: int = cluster.call(export)[0]
    verdict(
        code != 200,
        f"`retire` last said {cluster.output('retire').splitlines()[-1]!r}, and the pin's export then got {code}",
    )
