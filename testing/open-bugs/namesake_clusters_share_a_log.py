#!/usr/bin/env python3
"""Two clusters with one name, one log and a store folder each are not told apart, so what is written to one is in the other's graph.

The logs keep the name and the place on S3, but no folder's path, since machines may mount one folder under different paths. That breaks
promise 5. With --control the second has another name.
"""
from by_hand import *

with ByHand(workers=1) as production:
    production.coordinator(0), production.gateway(0), production.worker("worker-0")
    production.await_running()
    production.status(production.must_write(["switch,0,insert,1,2,1,\n"]))
    production.await_checkpoint()

    with ByHand(workers=1) as staging:
        staging.port, staging.log = production.port + 10, production.log
        staging.configure(replicas=1)
        if IS_CONTROL:
            staging.settings.write_text(staging.settings.read_text().replace('name = "repro"', 'name = "staging"'))
        gateway = staging.gateway(0)
        staging.coordinator(0), staging.worker("test-0")
        until(lambda: gateway.poll() is not None or staging.write(["tester,0,flag,100,,,\n"])[0] == 200, 60)

    position = production.must_write(["switch,1,insert,3,4,1,\n"])
    found = production.call(f"/v1/subscribers/100?min_cutoff={position}&wait_ms=60000", timeout=70)[0]
    assert found in (200, 404)
    verdict(found == 200, f"in production, a read of the number that only staging flagged gets {found}")
