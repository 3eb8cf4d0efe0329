#!/usr/bin/env python3
"""Promised: an undo is durable once its position prints, and `skip` gives up only the undo that cannot be carried out.

Two files are undone one after the other, the newer first. Only the checkpoint that was kept for the older file is damaged.
The halt names the newer file's undo, which is sound, and says to skip it. The cluster then halts again, on the other. After
both skips, both files count again.

Cause: `blamed_on_undo` in crates/state/protocol/src/control/undos.rs blames the first undo that has not been declared,
whichever of them needs the checkpoint that has failed.

Right: after following each halt's advice, the newer file is not in the graph.
The control undoes the older file first.
"""

import re
import time

from operator_kit import Scene, main, need, until
from undo_kit import AFTER_SPAN, ROWS, with_damaged_undo_point


def play(scene: Scene, is_control: bool) -> tuple[bool, str]:
    up, _ = with_damaged_undo_point(scene)
    rows = (f"{15_000 + n},{17_000 + n},{AFTER_SPAN + 1000 + n}\n" for n in range(ROWS))
    (scene.root / "newer.csv").write_text("src,dst,time\n" + "".join(rows))
    up.run("import", "newer.csv", "--src", "src", "--dst", "dst", "--time", "time", "--wait")
    sources = dict(re.findall(r"(\w+\.csv).*(import:\w+)", up.run("imports", "list").stdout))
    for name in ("f.csv", "newer.csv") if is_control else ("newer.csv", "f.csv"):
        answer = up.api.ask(f"/v1/imports/{sources[name]}/undo", {})
        need(answer.status == 200, f"the undo of {name} got {answer}")
    skipped: list[int] = []
    while advice := until(lambda: re.search(rb"tidewater skip (\d+) --accept-loss", up.api.ask("/readyz").body), 8):
        skipped.append(int(advice[1]))
        up.run("skip", skipped[-1], "--accept-loss")
        time.sleep(2)
    need(skipped, "no undo halted the cluster")
    found = sum(15_000 <= src < 16_000 for src, _ in up.api.edges(up.api.get("/v1/log/end").json()["position"]))
    return found > 0, f"after skipping {skipped} as advised, {found} rows count of the file whose undo was sound"


main(play)
