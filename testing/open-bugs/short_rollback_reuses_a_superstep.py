#!/usr/bin/env python3
"""If the logs lose their last second and the leader loses its disk too, what that second served is lost unnoticed, and its superstep numbers can be used again.

The store's milestone is up to a second behind, so only the leader's disk knew. That breaks promises 1 and 4. With --control the disk is kept.
"""
# Its outcome depends on timing.
from by_hand import *

with ByHand(workers=1) as cluster:
    copy = cluster.folder / "copy"
    start = lambda: (cluster.coordinator(0), cluster.gateway(0), cluster.worker("worker-0"))
    stored = lambda: max((int(path.name.split("-")[-2]) for path in cluster.store.glob("milestones/*-0")), default=0)
    apply = lambda seq, number: cluster.status(cluster.must_write([f"switch,{seq},insert,{number},{number + 1},1,\n"]))

    # A machine that takes more than that second between two milestones tries again.
    for seq in range(0, 40, 2):
        start()
        cluster.await_running()
        assert until(lambda: cluster.write(["warm,0,unflag,1,,,\n"])[0] == 200, 60)
        kept = apply(seq, 10 * seq + 10)["superstep"]
        assert until(lambda: stored() >= kept, 60, 0.005)
        kept = stored()
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(cluster.log, copy)
        before = apply(seq + 1, 10 * seq + 20)
        cluster.end("worker-0"), cluster.end()
        if stored() == kept < before["superstep"]:
            break
    else:
        sys.exit(2)

    shutil.rmtree(cluster.log)
    copy.rename(cluster.log)
    IS_CONTROL or shutil.rmtree(cluster.folder / "disks")
    start()
    is_refused = lambda: cluster.processes["coordinator-0"].poll() is not None
    assert until(lambda: is_refused() or cluster.status(0, 0.5), 120)
    if is_refused():
        verdict(False, "the coordinator refuses these logs")
    after = cluster.status()
    verdict(after["edges"] < before["edges"], f"superstep {before['superstep']} had {before['edges']} edges at position {before['cutoff']}; "
                                              f"now superstep {after['superstep']} has {after['edges']} at position {after['cutoff']}")
