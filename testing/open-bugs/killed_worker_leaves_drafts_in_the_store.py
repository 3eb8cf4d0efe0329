#!/usr/bin/env python3
# It runs only with --all.
"""A worker that is killed while it saves to a store in a folder leaves its draft there for good, with the calls in it.

The draft is named `KEY#1`. No listing shows such a name, so the collector deletes the rest of that epoch's checkpoints and never this.
With --control the workers are killed while they save nothing.
"""

from by_hand import *

with ByHand(workers=1, engine='checkpoint_interval = "100ms"\nprograms = ["degrees"]') as cluster:
    numbers = iter(range(1 << 40))

    def write() -> None:
        rows = [f"switch,{seq},insert,{seq % 997},{seq % 9973 + 1000},1,\n" for _, seq in zip(range(200), numbers)]
        assert until(lambda: cluster.write(rows)[0] == 200, 30)

    def stored() -> set[str]:
        return {f"{folder}/{name}" for folder, _, names in os.walk(cluster.store / "checkpoints") for name in names}

    def drafts() -> set[str]:
        return {path for path in stored() if "#" in path}

    cluster.coordinator(0, "--dir", cluster.folder / "witness"), cluster.gateway(0), cluster.worker("a")
    cluster.await_running()
    for _ in range(1 if IS_CONTROL else 500):
        write()
        if IS_CONTROL:
            time.sleep(3)
        elif until(drafts, 0.3, 0):
            cluster.processes["a"].send_signal(signal.SIGSTOP)
            time.sleep(0.2)
            if drafts():
                break
            cluster.processes["a"].send_signal(signal.SIGCONT)
    cluster.end("a")
    assert bool(drafts()) != IS_CONTROL, "no kill came during a save"
    old = stored()
    finished = old - drafts()

    cluster.worker("a")
    assert until(lambda: write() or not finished & stored(), 90, 0.2), "the old epoch's checkpoints were not collected"
    is_gone = until(lambda: write() or not old & stored(), 20, 0.2)
    verdict(
        not is_gone,
        f"left of the old epoch, 20 s after its checkpoints were collected: {[Path(path).name for path in old & stored()]}",
    )
