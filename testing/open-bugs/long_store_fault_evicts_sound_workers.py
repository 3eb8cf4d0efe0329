#!/usr/bin/env python3
"""Sound workers are left out as `no_store` once a server of the store has been failing them for two minutes.

Workers on two machines of five reach the store through that server. The coordinator suspects the store, but that only lengthens its patience.
"""

# Its outcome depends on timing.
from by_hand import *
from faulty_s3 import Endpoint, store_option

with ByHand(5, engine='programs = ["fraud"]') as cluster:
    sound = Endpoint(cluster.port + 10)
    failing = Endpoint(cluster.port + 11, sound.objects)
    cluster.store = store_option(sound)[1]
    cluster.configure(replicas=1)
    cluster.coordinator(0), cluster.gateway(0)
    for number in range(5):
        cluster.worker(f"worker-{number}", *store_option(failing if number >= 3 else sound))
    cluster.await_running(limit_s=180)
    failing.harm, began = lambda *_: time.sleep(60), time.monotonic()
    left_out = until(lambda: [name for name, why in (cluster.status() or {}).get("left_out", {}).items() if why == "no_store"], 300, 1)
    verdict(left_out, f"after {time.monotonic() - began:.0f} s, left out for the store: {left_out}")
