"""Sets the scene of an undo that cannot be carried out, because a bit has changed in the checkpoint that was kept for it."""

import itertools
import re
import time

from operator_kit import Scene, Up, calls, need, until

ROWS = 200
SPAN_BEGINS = int(time.time()) - 90_000
AFTER_SPAN = SPAN_BEGINS + 1000


def with_damaged_undo_point(scene: Scene) -> tuple[Up, int]:
    """A cluster that has imported f.csv and has trimmed its log since, and how many calls its stream has sent."""
    up = Up(scene).start("--trim-after", "1s", "--checkpoint-interval", "300ms")
    up.api.edges(up.api.write(calls("switch", 0, 100, time=SPAN_BEGINS - 1000)))
    time.sleep(2)
    rows = (f"{5000 + n},{7000 + n},{SPAN_BEGINS + n}\n" for n in range(ROWS))
    (scene.root / "f.csv").write_text("src,dst,time\n" + "".join(rows))
    up.run("import", "f.csv", "--src", "src", "--dst", "dst", "--time", "time", "--bulk")
    firsts = itertools.count(100, 100)

    def write_and_see_trim() -> bool:
        up.api.write(calls("switch", next(firsts), 100, time=AFTER_SPAN))
        return bool(up.api.ask("/v1/log?after=0&cutoff=1").status == 410)

    need(until(write_and_see_trim, 120, 0.25), "the log was not trimmed")
    bases = (up.dir / "data/store").glob("checkpoints/*/*.base-0")
    kept = min(bases, key=lambda path: int(path.name.partition(".")[0]))
    content = bytearray(kept.read_bytes())
    content[len(content) // 2] ^= 1
    kept.write_bytes(content)
    return up, next(firsts)


def halted_undo(up: Up) -> str:
    """The position that the halt's reason says to skip."""
    advice = until(lambda: re.search(rb"tidewater skip (\d+) --accept-loss", up.api.ask("/readyz").body), 60)
    return str(need(advice, "the undo did not halt the cluster")[1].decode())
